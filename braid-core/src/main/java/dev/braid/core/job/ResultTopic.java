package dev.braid.core.job;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A sink's topic as it was when the job was submitted. Partition {@code p} belongs to the sink task
 * with index {@code p % taskCount}.
 *
 * @param topicId Kafka's id of the topic, which changes if the topic is recreated
 * @param startOffsets each partition's end offset before the job's first row
 */
public record ResultTopic(String topicId, List<Long> startOffsets, int taskCount) {
  /** Returns the partitions that a sink task owns, in ascending order. */
  public int[] listPartitions(int taskIndex) {
    return IntStream.iterate(
            taskIndex,
            partition -> partition < startOffsets.size(),
            partition -> partition + taskCount)
        .toArray();
  }
}
