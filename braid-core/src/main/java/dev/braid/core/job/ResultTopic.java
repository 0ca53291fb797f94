package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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
 * @param rewrittenOffsets each partition's log start offset when the sink was last rebuilt because
 *     Kafka had deleted records. It is empty before the first such rebuild.
 * @param clusterId the id of the topic's Kafka cluster. It is null in a job of an earlier release
 *     until this release has run it.
 * @param transactionalIdSuffix distinguishes an added sink's producers from those of a sink that a
 *     copy of the store has added under the same name. Earlier releases stored none.
 */
public record ResultTopic(
    String topicId,
    List<Long> startOffsets,
    int taskCount,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String ownerStorage,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> rewrittenOffsets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String clusterId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String transactionalIdSuffix) {
  /** Creates a topic without an owner. */
  public ResultTopic(String topicId, List<Long> startOffsets, int taskCount) {
    this(topicId, startOffsets, taskCount, null, List.of(), null, null);
  }

  public ResultTopic withOwnerStorage(String storage) {
    return new ResultTopic(
        topicId,
        startOffsets,
        taskCount,
        storage,
        rewrittenOffsets,
        clusterId,
        transactionalIdSuffix);
  }

  public ResultTopic withRewrittenOffsets(List<Long> logStartOffsets) {
    return new ResultTopic(
        topicId,
        startOffsets,
        taskCount,
        ownerStorage,
        logStartOffsets,
        clusterId,
        transactionalIdSuffix);
  }

  public ResultTopic withClusterId(@Nullable String id) {
    return new ResultTopic(
        topicId,
        startOffsets,
        taskCount,
        ownerStorage,
        rewrittenOffsets,
        id,
        transactionalIdSuffix);
  }

  public ResultTopic withTransactionalIdSuffix(@Nullable String suffix) {
    return new ResultTopic(
        topicId, startOffsets, taskCount, ownerStorage, rewrittenOffsets, clusterId, suffix);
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
