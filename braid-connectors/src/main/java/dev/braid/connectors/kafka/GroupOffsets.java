package dev.braid.connectors.kafka;

import dev.braid.core.job.JobTopology;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** The offsets of a job's consumer groups, by source index. */
record GroupOffsets(AdminSession session, JobTopology job) {
  /** See {@link TopicAdministrator#commitGroupOffsets}. */
  void commitOffsets(
      int viewGroup, Map<Integer, Long> offsets, String metadata, boolean areViewsAligned)
      throws TopicException {
    Map<TopicPartition, Long> offsetsByPartition = new HashMap<>();
    (viewGroup != job.findPrimaryGroup() || areViewsAligned ? offsets : limitToAddedViews(offsets))
        .forEach(
            (sourceIndex, offset) -> offsetsByPartition.put(getPartition(sourceIndex), offset));
    session.commitOffsets(formatGroupId(viewGroup), offsetsByPartition, metadata);
  }

  /** Commits the current offsets of all groups again, without metadata. */
  void clearMetadata() throws TopicException {
    for (int viewGroup : job.listActiveGroups()) {
      Map<Integer, Long> offsets = new HashMap<>();
      readOffsets(viewGroup)
          .forEach((sourceIndex, committed) -> offsets.put(sourceIndex, committed.offset()));
      if (!offsets.isEmpty()) {
        commitOffsets(viewGroup, offsets, "", /* areViewsAligned= */ true);
      }
    }
  }

  Map<Integer, GroupOffset> readOffsets(int viewGroup) throws TopicException {
    Map<TopicPartition, GroupOffset> committed =
        session.readCommittedOffsets(formatGroupId(viewGroup));
    Map<Integer, GroupOffset> offsets = new HashMap<>();
    for (int sourceIndex = 0; sourceIndex < job.countSources(); sourceIndex++) {
      GroupOffset offset = committed.get(getPartition(sourceIndex));
      if (offset != null) {
        offsets.put(sourceIndex, offset);
      }
    }
    return offsets;
  }

  private Map<Integer, Long> limitToAddedViews(Map<Integer, Long> offsets) throws TopicException {
    Map<Integer, Long> lowestOffsets = new HashMap<>(offsets);
    for (int viewGroup : job.listActiveGroups().stream().skip(1).toList()) {
      Map<Integer, GroupOffset> committed = readOffsets(viewGroup);
      var startOffsets = job.getGroup(viewGroup).startOffsets();
      lowestOffsets.replaceAll(
          (sourceIndex, offset) ->
              Math.min(
                  offset,
                  committed
                      .getOrDefault(sourceIndex, new GroupOffset(startOffsets.get(sourceIndex), ""))
                      .offset()));
    }
    return lowestOffsets;
  }

  private String formatGroupId(int viewGroup) {
    return TopicAdministrator.formatGroupId(job, viewGroup);
  }

  private TopicPartition getPartition(int sourceIndex) {
    return new TopicPartition(
        job.getInputTopicName(sourceIndex), job.locateSource(sourceIndex).partition());
  }
}
