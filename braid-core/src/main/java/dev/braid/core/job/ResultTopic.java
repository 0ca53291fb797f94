package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A sink's topic as it was when the job was submitted. Partition {@code p} belongs to the sink task
 * with index {@code p % taskCount}.
 *
 * @param topicId Kafka's id of the topic, which changes if the topic is recreated
 * @param startOffsets each partition's end offset before the job's first row
 * @param ownerStorage the URI of the store whose cluster may write the topic. It is null in a job
 *     of an earlier release until this release has run it.
 */
public record ResultTopic(
    String topicId,
    List<Long> startOffsets,
    int taskCount,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String ownerStorage) {
  /** Creates a topic without an owner. */
  public ResultTopic(String topicId, List<Long> startOffsets, int taskCount) {
    this(topicId, startOffsets, taskCount, null);
  }

  public ResultTopic withOwnerStorage(String storage) {
    return new ResultTopic(topicId, startOffsets, taskCount, storage);
  }

  /** Returns whether the store at {@code storage} is a copy of the one that owns this topic. */
  public boolean hasOtherOwner(String storage) {
    return ownerStorage != null && !ownerStorage.equals(storage);
  }

  /** Returns the partitions that a sink task owns, in ascending order. */
  public int[] listPartitions(int taskIndex) {
    return IntStream.iterate(
            taskIndex,
            partition -> partition < startOffsets.size(),
            partition -> partition + taskCount)
        .toArray();
  }
}
