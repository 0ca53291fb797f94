package dev.braid.core.coordinator;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;

/** Runs events in the order of their simulated time. */
final class TestScheduler {
  private record Event(long nanos, long sequence, Runnable action) {}

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private long nanos;
  private long sequence;

  static long toNanos(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }

  long getNanos() {
    return nanos;
  }

  void scheduleEvent(long delayNanos, Runnable action) {
    events.add(new Event(nanos + delayNanos, sequence++, action));
  }

  /**
   * Runs the next event, or advances to {@code limitNanos} and returns false if that is earlier.
   */
  boolean runNextEvent(long limitNanos) {
    if (events.isEmpty() || events.element().nanos() > limitNanos) {
      nanos = limitNanos;
      return false;
    }
    Event event = events.remove();
    nanos = event.nanos();
    event.action().run();
    return true;
  }
}
