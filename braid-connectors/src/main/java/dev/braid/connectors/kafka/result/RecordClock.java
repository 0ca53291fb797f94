package dev.braid.connectors.kafka.result;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidTimestampException;

/**
 * The timestamps of a writer's records. Kafka refuses those that are far from a broker's time, so
 * each refusal switches between the worker's wall clock and the time of the latest commit marker.
 * Kafka accepts old timestamps and deletes their records early, so the marker's time is the first
 * choice while the wall clock is far behind it.
 */
final class RecordClock {
  private static final long MAX_WALL_CLOCK_LAG_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private final LongSupplier wallMillis;
  private boolean usesSecondChoice;

  /** The broker's time minus the monotonic time. */
  private OptionalLong brokerOffsetMillis = OptionalLong.empty();

  RecordClock(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

  long getMillis() {
    long workerMillis = wallMillis.getAsLong();
    if (brokerOffsetMillis.isEmpty()) {
      return workerMillis;
    }
    long brokerMillis = getMonotonicMillis() + brokerOffsetMillis.getAsLong();
    boolean isBehind = brokerMillis - workerMillis > MAX_WALL_CLOCK_LAG_MILLIS;
    return isBehind != usesSecondChoice ? brokerMillis : workerMillis;
  }

  boolean hasBrokerTime() {
    return brokerOffsetMillis.isPresent();
  }

  /**
   * Takes the broker's time from the start of a transaction, and throws if its records' {@code
   * timestampMillis} is far behind that.
   */
  void checkTimestamp(long timestampMillis, long transactionStartMillis) {
    recordMarker(transactionStartMillis);
    if (transactionStartMillis - timestampMillis > MAX_WALL_CLOCK_LAG_MILLIS) {
      throw new KafkaException(
          "The worker's clock is %d ms behind that of Kafka, whose time the rows will get"
              .formatted(transactionStartMillis - timestampMillis));
    }
  }

  void recordMarker(long timestampMillis) {
    brokerOffsetMillis = OptionalLong.of(timestampMillis - getMonotonicMillis());
  }

  void recordFailure(Exception failure) {
    usesSecondChoice ^= failure instanceof InvalidTimestampException;
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
