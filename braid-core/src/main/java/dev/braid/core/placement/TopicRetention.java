package dev.braid.core.placement;

import java.util.List;

/**
 * What the coordinators remember about the retention of one result topic of a view with expiring
 * windows.
 *
 * @param configuredMillis the topic's {@code retention.ms} before Braid last extended it, or 0
 * @param sampledMillis its {@code retention.ms} when {@code liveOffsets} were sampled
 * @param liveOffsets each partition's first offset with a timestamp from {@code liveFromMillis} on.
 *     It is empty before the first sample.
 */
public record TopicRetention(
    String topicId,
    long configuredMillis,
    long sampledMillis,
    long liveFromMillis,
    List<Long> liveOffsets) {
  public TopicRetention withConfiguredMillis(long millis) {
    return new TopicRetention(topicId, millis, sampledMillis, liveFromMillis, liveOffsets);
  }
}
