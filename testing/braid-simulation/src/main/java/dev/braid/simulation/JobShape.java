package dev.braid.simulation;

import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.JobPlan;
import dev.braid.simulation.workload.WindowShape;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The job of a run and its topics.
 *
 * @param sinkCount the number of sinks, which take the views in turn
 * @param sumCount the number of sums in a row, each of which identifies 31 events
 * @param hasAllAggregates whether the views also have one aggregate of every other kind
 * @param window null if the views have no windows
 * @param startOffset the first offset of each initial input partition and result partition
 */
public record JobShape(
    int viewCount,
    int sinkCount,
    int sumCount,
    boolean hasAllAggregates,
    @Nullable WindowShape window,
    int partitionCount,
    int startOffset,
    Parallelism parallelism,
    HotKeyPolicy hotKeyPolicy,
    int resultPartitionCount,
    int sinkTaskCount) {

  public JobSubmission createSubmission(JobPlan plan) {
    return createSubmission("job", plan);
  }

  JobSubmission createSubmission(String name, JobPlan plan) {
    InputTopic input = new InputTopic("events-id", listStartOffsets(partitionCount));
    List<ResultTopic> results =
        plan.sinks().stream()
            .map(
                sink ->
                    new ResultTopic(
                        name + "-" + sink.topic() + "-id",
                        listStartOffsets(resultPartitionCount),
                        sinkTaskCount))
            .toList();
    return new JobSubmission(name, plan, parallelism, hotKeyPolicy, input, results);
  }

  private List<Long> listStartOffsets(int count) {
    return Collections.nCopies(count, (long) startOffset);
  }
}
