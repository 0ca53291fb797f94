package dev.braid.connectors.kafka.result;

import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.InvalidTimestampException;

/**
 * The timestamps of a writer's records. Kafka refuses those that are far from a broker's time, so
 * each refusal switches between the worker's wall clock and the time of the latest commit marker.
 */
final class RecordClock {
  private final LongSupplier wallMillis;
  private boolean usesBrokerTime;

  /** The broker's time minus the monotonic time. */
  private OptionalLong brokerOffsetMillis = OptionalLong.empty();

  RecordClock(LongSupplier wallMillis) {
    this.wallMillis = wallMillis;
  }

  long getMillis() {
    return usesBrokerTime && brokerOffsetMillis.isPresent()
        ? getMonotonicMillis() + brokerOffsetMillis.getAsLong()
        : wallMillis.getAsLong();
  }

  void recordMarker(long timestampMillis) {
    brokerOffsetMillis = OptionalLong.of(timestampMillis - getMonotonicMillis());
  }

  void recordFailure(Exception failure) {
    usesBrokerTime ^= failure instanceof InvalidTimestampException;
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
