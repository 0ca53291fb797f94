package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Collections;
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
 * @param prematureDeletionOffsets for each partition, the {@link JobOffsets job offset} at which
 *     the first generation starts after Kafka last deleted rows of unexpired windows ahead of the
 *     topic's retention, or 0. It is empty before the first such deletion.
 * @param takeoverOffsets each partition's end, as a job offset, when this cluster last took the
 *     topic from another one, which may have written other rows. It is empty before a takeover.
 * @param comparedColumnCount the number of columns that every record of the topic has, if the view
 *     has gained others since, or else 0
 */
public record ResultTopic(
    String topicId,
    List<Long> startOffsets,
    int taskCount,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String ownerStorage,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> rewrittenOffsets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String clusterId,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String transactionalIdSuffix,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> prematureDeletionOffsets,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Long> takeoverOffsets,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int comparedColumnCount) {
  /** Creates a topic without an owner. */
  public ResultTopic(String topicId, List<Long> startOffsets, int taskCount) {
    this(topicId, startOffsets, taskCount, null, List.of(), null, null, List.of(), List.of(), 0);
  }

  public ResultTopic withOwnerStorage(String storage) {
    return new ResultTopic(
        topicId,
        startOffsets,
        taskCount,
        storage,
        rewrittenOffsets,
        clusterId,
        transactionalIdSuffix,
        prematureDeletionOffsets,
        takeoverOffsets,
        comparedColumnCount);
  }

  public ResultTopic withRewrittenOffsets(List<Long> logStartOffsets) {
    return new ResultTopic(
        topicId,
        startOffsets,
        taskCount,
        ownerStorage,
        logStartOffsets,
        clusterId,
        transactionalIdSuffix,
        prematureDeletionOffsets,
        takeoverOffsets,
        comparedColumnCount);
  }

  public ResultTopic withClusterId(@Nullable String id) {
    return new ResultTopic(
        topicId,
        startOffsets,
        taskCount,
        ownerStorage,
        rewrittenOffsets,
        id,
        transactionalIdSuffix,
        prematureDeletionOffsets,
        takeoverOffsets,
        comparedColumnCount);
  }

  public ResultTopic withTransactionalIdSuffix(@Nullable String suffix) {
    return new ResultTopic(
        topicId,
        startOffsets,
        taskCount,
        ownerStorage,
        rewrittenOffsets,
        clusterId,
        suffix,
        prematureDeletionOffsets,
        takeoverOffsets,
        comparedColumnCount);
  }

  /**
   * Records that {@code generation} of the sink follows a premature deletion in {@code partition}.
   */
  public ResultTopic withPrematureDeletion(int partition, int generation) {
    List<Long> offsets =
        new ArrayList<>(
            prematureDeletionOffsets.isEmpty()
                ? Collections.nCopies(startOffsets.size(), 0L)
                : prematureDeletionOffsets);
    offsets.set(partition, JobOffsets.fromKafkaOffset(generation, 0));
    return new ResultTopic(
        topicId,
        startOffsets,
        taskCount,
        ownerStorage,
        rewrittenOffsets,
        clusterId,
        transactionalIdSuffix,
        List.copyOf(offsets),
        takeoverOffsets,
        comparedColumnCount);
  }

  /**
   * Records a takeover at the Kafka offsets {@code endOffsets}, in {@code generation} of the sink.
   */
  public ResultTopic withTakeover(List<Long> endOffsets, int generation) {
    return new ResultTopic(
        topicId,
        startOffsets,
        taskCount,
        ownerStorage,
        rewrittenOffsets,
        clusterId,
        transactionalIdSuffix,
        prematureDeletionOffsets,
        endOffsets.stream().map(offset -> JobOffsets.fromKafkaOffset(generation, offset)).toList(),
        comparedColumnCount);
  }

  /** Records that the view, which has had {@code columnCount} columns, gains further ones. */
  public ResultTopic withAppendedColumns(int columnCount) {
    return new ResultTopic(
        topicId,
        startOffsets,
        taskCount,
        ownerStorage,
        rewrittenOffsets,
        clusterId,
        transactionalIdSuffix,
        prematureDeletionOffsets,
        takeoverOffsets,
        comparedColumnCount == 0 ? columnCount : comparedColumnCount);
  }

  /**
   * Returns whether another cluster may have written {@code partition} from {@code jobOffset} on.
   */
  public boolean hasTakeoverAfter(int partition, long jobOffset) {
    return partition < takeoverOffsets.size() && jobOffset < takeoverOffsets.get(partition);
  }

  /** Returns whether a premature deletion may have removed the rows before {@code jobOffset}. */
  public boolean hasPrematureDeletionAfter(int partition, long jobOffset) {
    return !prematureDeletionOffsets.isEmpty()
        && jobOffset < prematureDeletionOffsets.get(partition);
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
