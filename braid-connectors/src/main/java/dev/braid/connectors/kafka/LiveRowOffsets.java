package dev.braid.connectors.kafka;

import dev.braid.core.placement.TopicRetention;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/**
 * Where a result topic has the rows of unexpired windows at one time. Two samples reveal a
 * <em>premature deletion</em>: one of such rows that the topic's retention does not explain.
 *
 * @param retentionMillis the topic's retention, or {@link Long#MAX_VALUE} if it is unlimited
 * @param liveOffsets each partition's first offset with a timestamp from {@code liveFromMillis} on
 */
public record LiveRowOffsets(
    List<Long> logStartOffsets,
    long timeMillis,
    long retentionMillis,
    long liveFromMillis,
    List<Long> liveOffsets) {
  /**
   * Rows in the last such fraction of the retention are left out, so that a sample stays valid that
   * long.
   */
  private static final int VALIDITY_DIVISOR = 10;

  static LiveRowOffsets requestOffsets(
      AdminSession session, TopicDescription topic, long liveFromMillis) throws TopicException {
    Optional<Long> retentionMillis =
        new CleanupSettings(null, session.describeConfig()).findRetentionMillis();
    List<Long> logStartOffsets = session.listOffsets(topic, OffsetSpec.earliest());
    List<Long> endOffsets = session.listOffsets(topic, OffsetSpec.latest());
    long nowMillis = System.currentTimeMillis();
    // Kafka reserves negative timestamps for other lookups.
    long fromMillis =
        Math.max(
            Math.max(0, liveFromMillis),
            retentionMillis
                .map(millis -> nowMillis - millis + millis / VALIDITY_DIVISOR)
                .orElse(0L));
    List<Long> offsets = session.listOffsets(topic, OffsetSpec.forTimestamp(fromMillis));
    return new LiveRowOffsets(
        logStartOffsets,
        nowMillis,
        retentionMillis.orElse(Long.MAX_VALUE),
        fromMillis,
        IntStream.range(0, offsets.size())
            .mapToObj(
                partition -> (offsets.get(partition) < 0 ? endOffsets : offsets).get(partition))
            .toList());
  }

  /**
   * Returns a substitute for a missing sample, with live rows of unknown age from {@code offsets}
   * on.
   */
  public static LiveRowOffsets ofUnknownAge(List<Long> offsets) {
    return new LiveRowOffsets(offsets, 0, Long.MAX_VALUE, 0, offsets);
  }

  /** Returns the sample in {@code stored}, which can serve only as the earlier one. */
  public static LiveRowOffsets ofStoredSample(TopicRetention stored) {
    return new LiveRowOffsets(
        stored.liveOffsets(),
        0,
        stored.sampledMillis(),
        stored.liveFromMillis(),
        stored.liveOffsets());
  }

  /**
   * Returns the partitions with a premature deletion since {@code earlier}, beyond {@code
   * checkedOffsets}.
   */
  public List<Integer> listPrematureDeletions(LiveRowOffsets earlier, List<Long> checkedOffsets) {
    if (!canCompareWith(earlier)) {
      return List.of();
    }
    return IntStream.range(0, checkedOffsets.size())
        .filter(
            partition ->
                logStartOffsets.get(partition)
                    > Math.max(earlier.liveOffsets.get(partition), checkedOffsets.get(partition)))
        .boxed()
        .toList();
  }

  /** Returns whether neither sample's retention has reached the live rows of {@code earlier}. */
  public boolean canCompareWith(LiveRowOffsets earlier) {
    return !earlier.liveOffsets.isEmpty()
        && earlier.liveFromMillis > timeMillis - Math.min(retentionMillis, earlier.retentionMillis);
  }
}
