package dev.braid.server.api;

import dev.braid.connectors.kafka.LiveRowOffsets;
import dev.braid.core.placement.TopicRetention;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Chooses the {@code retention.ms} with which a result topic keeps the rows of all unexpired
 * windows. An extension is a power of two in milliseconds, which tells it from an operator's
 * change.
 */
final class RetentionPlanner {
  /** About 2 minutes, which cover several checks. */
  private static final long MIN_EXTENSION_MILLIS = 1L << 17;

  /** An outage of all coordinators may last a quarter of a row's age, up to this time. */
  private static final long MAX_MARGIN_MILLIS = TimeUnit.DAYS.toMillis(1);

  private static final long MAX_SAMPLE_AGE_MILLIS = TimeUnit.HOURS.toMillis(1);

  /**
   * The maximum age of a sample whose live offsets have moved. It is below the interval of the
   * checks, and keeps all coordinators from storing a sample in the same interval.
   */
  private static final long MAX_STALE_SAMPLE_AGE_MILLIS = TimeUnit.SECONDS.toMillis(20);

  /** Above the duration of an ordinary recovery, and below {@link #MIN_EXTENSION_MILLIS}. */
  private static final long OWNER_TIMEOUT_MILLIS = 25_000;

  private RetentionPlanner() {}

  /**
   * Returns the write time to assume for the oldest live row after {@code silentMillis} without the
   * report of an owner: none during a recovery, and then 0, because any row may be live.
   */
  static Optional<Long> assumeOldestLiveRowMillis(long silentMillis) {
    return silentMillis < OWNER_TIMEOUT_MILLIS ? Optional.empty() : Optional.of(0L);
  }

  /** Returns {@code currentMillis} without the extension that it may include. */
  static long findConfiguredMillis(TopicRetention stored, long currentMillis) {
    long extensionMillis = currentMillis - stored.configuredMillis();
    boolean isExtended =
        stored.configuredMillis() > 0
            && Long.bitCount(extensionMillis) == 1
            && extensionMillis >= MIN_EXTENSION_MILLIS;
    return isExtended ? stored.configuredMillis() : currentMillis;
  }

  /**
   * Returns the retention for a topic whose oldest row of an unexpired window has {@code
   * rowAgeMillis}.
   */
  static long computeRetentionMillis(long configuredMillis, long rowAgeMillis) {
    long marginMillis = MIN_EXTENSION_MILLIS + Math.min(MAX_MARGIN_MILLIS, rowAgeMillis / 4);
    long missingMillis = rowAgeMillis + marginMillis - configuredMillis;
    if (missingMillis <= 0) {
      return configuredMillis;
    }
    return configuredMillis + Math.max(MIN_EXTENSION_MILLIS, 2 * Long.highestOneBit(missingMillis));
  }

  /**
   * Returns {@code stored} with {@code sample}, if its own is old or would mistake a checked
   * deletion for a premature one.
   */
  static TopicRetention updateSample(TopicRetention stored, LiveRowOffsets sample) {
    long maxAgeMillis =
        sample.liveOffsets().equals(stored.liveOffsets())
            ? MAX_SAMPLE_AGE_MILLIS
            : MAX_STALE_SAMPLE_AGE_MILLIS;
    boolean isUsable =
        sample.canCompareWith(LiveRowOffsets.ofStoredSample(stored))
            && sample.liveFromMillis() - stored.liveFromMillis()
                < Math.min(maxAgeMillis, sample.retentionMillis() / 4)
            && IntStream.range(
                    0, Math.min(stored.liveOffsets().size(), sample.logStartOffsets().size()))
                .allMatch(
                    partition ->
                        sample.logStartOffsets().get(partition)
                            <= stored.liveOffsets().get(partition));
    return isUsable
        ? stored
        : new TopicRetention(
            stored.topicId(),
            stored.configuredMillis(),
            sample.retentionMillis(),
            sample.liveFromMillis(),
            sample.liveOffsets());
  }
}
