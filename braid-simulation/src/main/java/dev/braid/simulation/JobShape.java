package dev.braid.simulation;

import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.JobPlan;
import java.util.Collections;
import java.util.List;

/**
 * The job of a run and its topics.
 *
 * @param sinkCount the number of views, from the first, that have a sink
 * @param sumCount the number of sums in a row, each of which identifies 31 events
 * @param startOffset the first offset of each initial input partition and result partition
 */
public record JobShape(
    int viewCount,
    int sinkCount,
    int sumCount,
    int partitionCount,
    int startOffset,
    Parallelism parallelism,
    HotKeyPolicy hotKeyPolicy,
    int resultPartitionCount,
    int sinkTaskCount) {

  JobSubmission createSubmission(JobPlan plan) {
    InputTopic input = new InputTopic("events-id", listStartOffsets(partitionCount));
    ResultTopic results =
        new ResultTopic("results-id", listStartOffsets(resultPartitionCount), sinkTaskCount);
    return new JobSubmission(
        "job", plan, parallelism, hotKeyPolicy, input, Collections.nCopies(sinkCount, results));
  }

  private List<Long> listStartOffsets(int count) {
    return Collections.nCopies(count, (long) startOffset);
  }
}
