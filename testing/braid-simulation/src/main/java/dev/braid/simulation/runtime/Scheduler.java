package dev.braid.simulation.runtime;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The discrete-event queue. Its time is the true time, which no simulated process can read. */
public final class Scheduler {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000_000;
  public static final long SECOND = 1_000_000_000;

  private record Event(long timeNanos, long sequence, Runnable action)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long scheduledCount;

  public long getNanos() {
    return nowNanos;
  }

  public void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), scheduledCount++, action));
  }

  /** Runs the events of the next {@code durationNanos}. An event may call this method too. */
  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Runs events until {@code condition} holds, and returns false if the timeout expires first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNanos) {
    long deadlineNanos = nowNanos + timeoutNanos;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeNanos() > deadlineNanos) {
        nowNanos = Math.max(nowNanos, deadlineNanos);
        return false;
      }
      events.remove();
      nowNanos = event.timeNanos();
      event.action().run();
    }
    return true;
  }
}
