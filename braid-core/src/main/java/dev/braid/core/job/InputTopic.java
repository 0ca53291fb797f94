package dev.braid.core.job;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.braid.core.plan.SourcePlan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input topics as the job's metadata records them (R1).
 *
 * @param topicId Kafka's id of each topic, joined like the names in {@link SourcePlan#topic}. An id
 *     changes if its topic is recreated.
 * @param startOffsets by source index, the first offset that the job covers
 * @param groupOwnerStorage the URI of the store whose cluster commits offsets to the job's consumer
 *     group. It is null in a job of an earlier release until this release has run it.
 * @param clusterId the id of the topics' Kafka cluster. It is null in a job of an earlier release
 *     until this release has run it.
 * @param formerTopicIds the ids of the topics that the job has read before repairs replaced them
 * @param ranges see {@link SourceLayout#listStoredRanges}
 */
public record InputTopic(
    String topicId,
    List<Long> startOffsets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String groupOwnerStorage,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String clusterId,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> formerTopicIds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<SourceLayout.Range> ranges) {
  public InputTopic {
    if (!ranges.isEmpty() && new SourceLayout(ranges).countSources() != startOffsets.size()) {
      throw new IllegalArgumentException(
          "ranges is %s, but startOffsets has %d elements".formatted(ranges, startOffsets.size()));
    }
  }

  /** Creates a single topic whose consumer group has no owner. */
  public InputTopic(String topicId, List<Long> startOffsets) {
    this(topicId, startOffsets, null, null, List.of(), List.of());
  }

  public List<String> listTopicIds() {
    return SourcePlan.splitTopics(topicId);
  }

  public SourceLayout createLayout() {
    return SourceLayout.ofStoredRanges(ranges, startOffsets.size());
  }

  /** Returns whether the topic at {@code topicIndex} has another id in {@code otherTopicId}. */
  public boolean isReplaced(int topicIndex, String otherTopicId) {
    return !listTopicIds()
        .get(topicIndex)
        .equals(SourcePlan.splitTopics(otherTopicId).get(topicIndex));
  }

  /** Returns the topics in the order of {@code layout}. Added partitions start at offset 0. */
  public InputTopic withLayout(SourceLayout layout) {
    return new InputTopic(
        topicId,
        layout.arrangeValues(createLayout(), startOffsets, 0L),
        groupOwnerStorage,
        clusterId,
        formerTopicIds,
        layout.listStoredRanges());
  }

  public InputTopic withClusterId(String id) {
    return new InputTopic(topicId, startOffsets, groupOwnerStorage, id, formerTopicIds, ranges);
  }

  public InputTopic withStartOffsets(List<Long> offsets) {
    return new InputTopic(topicId, offsets, groupOwnerStorage, clusterId, formerTopicIds, ranges);
  }

  InputTopic withGroupOwnerStorage(String storage) {
    return new InputTopic(topicId, startOffsets, storage, clusterId, formerTopicIds, ranges);
  }

  /**
   * Returns the topics that replace these.
   *
   * @throws IllegalArgumentException if the job has left a topic of {@code newTopicId} before
   */
  InputTopic withTopicId(String newTopicId) {
    if (newTopicId.equals(topicId)) {
      return this;
    }
    List<String> newIds = SourcePlan.splitTopics(newTopicId);
    List<String> formerIds = new ArrayList<>(formerTopicIds);
    for (int index = 0; index < newIds.size(); index++) {
      String storedId = listTopicIds().get(index);
      if (formerTopicIds.contains(newIds.get(index))) {
        throw new IllegalArgumentException(
            "the job has left the input topic with the id %s in an earlier repair, and would count its events twice; it now reads the one with the id %s"
                .formatted(newIds.get(index), storedId));
      }
      if (isReplaced(index, newTopicId)) {
        formerIds.add(storedId);
      }
    }
    return new InputTopic(
        newTopicId, startOffsets, groupOwnerStorage, clusterId, List.copyOf(formerIds), ranges);
  }

  /** Returns whether the store at {@code storage} is a copy of the one that owns the group. */
  public boolean hasOtherGroupOwner(String storage) {
    return groupOwnerStorage != null && !groupOwnerStorage.equals(storage);
  }
}
