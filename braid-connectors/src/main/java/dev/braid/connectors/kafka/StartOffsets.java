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
    // The last stable offset precedes the open transactions, whose events are acknowledged later.
    List<Long> offsets =
        new ArrayList<>(
            session.listOffsets(topic, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED));
    if (startMillis == SourcePlan.LATEST) {
      return List.copyOf(offsets);
    }
    Instant startTime = Instant.ofEpochMilli(startMillis);
    if (startTime.isAfter(Instant.now())) {
      throw TopicException.ofRefusal("start_from " + startTime + " is in the future");
    }
    List<Long> foundOffsets =
        session.listOffsets(
            topic, OffsetSpec.forTimestamp(startMillis), IsolationLevel.READ_COMMITTED);
    List<Long> earliestOffsets = session.listOffsets(topic, OffsetSpec.earliest());
    for (int partition = 0; partition < offsets.size(); partition++) {
      long foundOffset = foundOffsets.get(partition);
      long earliestOffset = earliestOffsets.get(partition);
      if (foundOffset < 0) {
        continue;
      }
      if (earliestOffset > 0 && foundOffset <= earliestOffset) {
        throw TopicException.ofRefusal(
            ("start_from %s is not after the oldest record of partition %d of topic '%s', whose offsets"
                    + " before %d were deleted; use a later time or 'earliest'")
                .formatted(startTime, partition, topic.name(), earliestOffset));
      }
      offsets.set(partition, foundOffset);
    }
    return List.copyOf(offsets);
  }
}
