package dev.braid.benchmarks.probe;

import dev.braid.cli.load.Event;

/** One event that is timed. All times are values of {@link System#nanoTime}. */
public final class Probe {
  private final Event event;
  private final int partition;
  private final long dueNanos;
  private volatile long acknowledgedNanos;

  public Probe(Event event, int partition, long dueNanos) {
    this.event = event;
    this.partition = partition;
    this.dueNanos = dueNanos;
  }

  public Event getEvent() {
    return event;
  }

  public int getPartition() {
    return partition;
  }

  /** Returns the time at which the fixed rate asks for the probe. */
  public long getDueNanos() {
    return dueNanos;
  }

  public long getAcknowledgedNanos() {
    return acknowledgedNanos;
  }

  public void recordAcknowledgement(long nowNanos) {
    acknowledgedNanos = nowNanos;
  }
}
