package dev.braid.core.origin;

import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.state.format.Manifest;
import java.util.List;
import java.util.stream.IntStream;

/** The input that a job needs from Kafka to start from a set of checkpoints. */
public final class NeededOffsets {
  private final JobTopology job;
  private final BaseSummary summary;

  public NeededOffsets(JobTopology job) {
    this.job = job;
    summary = new BaseSummary(job.withOrigin(JobOrigin.ofImport(List.of())));
  }

  /** Takes the checkpoint of {@code task}. Each task but the sinks needs one. */
  public void recordCheckpoint(TaskId task, Manifest checkpoint) {
    summary.recordBase(task, checkpoint);
  }

  /** Returns by source index the first Kafka offset that any group of views needs. */
  public List<Long> listOffsets() {
    return IntStream.range(0, job.countSources())
        .mapToObj(
            index ->
                job.listActiveGroups().stream()
                    .mapToLong(
                        group ->
                            JobOffsets.toKafkaOffset(
                                summary.findFirstNeededOffset(TaskId.ofSource(group, index))))
                    .min()
                    .orElseThrow())
        .toList();
  }
}
