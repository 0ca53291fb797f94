package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input topic as the job's metadata records it (R1).
 *
 * @param topicId Kafka's id of the topic, which changes if the topic is recreated
 * @param startOffsets the first offset that the job covers in each partition
 * @param groupOwnerStorage the URI of the store whose cluster commits offsets to the job's consumer
 *     group. It is null in a job of an earlier release until this release has run it.
 */
public record InputTopic(
    String topicId,
    List<Long> startOffsets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String groupOwnerStorage) {
  /** Creates a topic whose consumer group has no owner. */
  public InputTopic(String topicId, List<Long> startOffsets) {
    this(topicId, startOffsets, null);
  }

  /** Returns whether the store at {@code storage} is a copy of the one that owns the group. */
  public boolean hasOtherGroupOwner(String storage) {
    return groupOwnerStorage != null && !groupOwnerStorage.equals(storage);
  }
}
