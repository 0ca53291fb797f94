package dev.braid.connectors.kafka;

import dev.braid.core.plan.SourcePlan;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;

/** Resolves a source's {@code start_from} to one offset for each partition. */
final class StartOffsets {
  private StartOffsets() {}

  static List<Long> resolveOffsets(AdminSession session, TopicDescription topic, long startMillis)
      throws TopicException {
    if (startMillis == SourcePlan.EARLIEST || startMillis == SourcePlan.STATED_EARLIEST) {
      return session.listOffsets(topic, OffsetSpec.earliest());
    }
    if (startMillis == SourcePlan.LATEST) {
      // The last stable offset precedes the open transactions, whose events are acknowledged later.
      return session.listOffsets(topic, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
    }
    Instant startTime = Instant.ofEpochMilli(startMillis);
    if (startTime.isAfter(Instant.now())) {
      throw TopicException.ofRefusal("start_from " + startTime + " is in the future");
    }
    // READ_COMMITTED would hide a match in or after an open transaction. The end offsets are read
    // first, so that without a match all records before them are earlier than startMillis.
    List<Long> offsets =
        new ArrayList<>(
            session.listOffsets(topic, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED));
    List<Long> foundOffsets =
        session.listOffsets(
            topic, OffsetSpec.forTimestamp(startMillis), IsolationLevel.READ_UNCOMMITTED);
    List<Long> earliestOffsets = session.listOffsets(topic, OffsetSpec.earliest());
    for (int partition = 0; partition < offsets.size(); partition++) {
      long foundOffset = foundOffsets.get(partition);
      long earliestOffset = earliestOffsets.get(partition);
      long startOffset = foundOffset < 0 ? offsets.get(partition) : foundOffset;
      if (earliestOffset > 0 && startOffset <= earliestOffset) {
        throw TopicException.ofRefusal(
            ("start_from %s is not after the oldest record of partition %d of topic '%s', whose offsets"
                    + " before %d were deleted; use %s or 'earliest'")
                .formatted(
                    startTime,
                    partition,
                    topic.name(),
                    earliestOffset,
                    foundOffset < 0 ? "'latest'" : "a later time"));
      }
      offsets.set(partition, startOffset);
    }
    return List.copyOf(offsets);
  }
}
