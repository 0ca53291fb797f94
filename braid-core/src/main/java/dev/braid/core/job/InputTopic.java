package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The input topic as the job's metadata records it (R1).
 *
 * @param topicId Kafka's id of the topic, which changes if the topic is recreated
 * @param startOffsets the first offset that the job covers in each partition
 * @param groupOwnerStorage the URI of the store whose cluster commits offsets to the job's consumer
 *     group. It is null in a job of an earlier release until this release has run it.
 * @param clusterId the id of the topic's Kafka cluster. It is null in a job of an earlier release
 *     until this release has run it.
 * @param formerTopicIds the ids of the topics that the job has read before repairs replaced them
 */
public record InputTopic(
    String topicId,
    List<Long> startOffsets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String groupOwnerStorage,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String clusterId,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> formerTopicIds) {
  /** Creates a topic whose consumer group has no owner. */
  public InputTopic(String topicId, List<Long> startOffsets) {
    this(topicId, startOffsets, null, null, List.of());
  }

  public InputTopic withClusterId(String id) {
    return new InputTopic(topicId, startOffsets, groupOwnerStorage, id, formerTopicIds);
  }

  public InputTopic withStartOffsets(List<Long> offsets) {
    return new InputTopic(topicId, offsets, groupOwnerStorage, clusterId, formerTopicIds);
  }

  InputTopic withGroupOwnerStorage(String storage) {
    return new InputTopic(topicId, startOffsets, storage, clusterId, formerTopicIds);
  }

  /**
   * Returns the topic that replaces this one.
   *
   * @throws IllegalArgumentException if the job has read the topic with {@code id} before
   */
  InputTopic withTopicId(String id) {
    if (id.equals(topicId)) {
      return this;
    }
    if (formerTopicIds.contains(id)) {
      throw new IllegalArgumentException(
          "the job has left the input topic with the id %s in an earlier repair, and would count its events twice; it now reads the one with the id %s"
              .formatted(id, topicId));
    }
    return new InputTopic(
        id,
        startOffsets,
        groupOwnerStorage,
        clusterId,
        Stream.concat(formerTopicIds.stream(), Stream.of(topicId)).toList());
  }

  /** Returns whether the store at {@code storage} is a copy of the one that owns the group. */
  public boolean hasOtherGroupOwner(String storage) {
    return groupOwnerStorage != null && !groupOwnerStorage.equals(storage);
  }
}
