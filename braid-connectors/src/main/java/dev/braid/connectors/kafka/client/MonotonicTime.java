package dev.braid.connectors.kafka.client;

import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.utils.Time;

/**
 * The time for Kafka's network client, which measures timeouts and back-offs with {@link
 * #milliseconds}. With {@link Time#SYSTEM}, setting the wall clock ahead fails every request in
 * flight, and setting it back suspends timeouts and reconnections for as long as the step.
 */
final class MonotonicTime implements Time {
  static final MonotonicTime INSTANCE = new MonotonicTime();

  private final long originNanos = System.nanoTime();

  /** Returns the time since this object's creation. It is never negative. */
  @Override
  public long milliseconds() {
    return TimeUnit.NANOSECONDS.toMillis(nanoseconds() - originNanos);
  }

  @Override
  public long nanoseconds() {
    return System.nanoTime();
  }

  @Override
  public void sleep(long millis) {
    Time.SYSTEM.sleep(millis);
  }
}
