package dev.braid.simulation.workload;

import dev.braid.base.runtime.Clock;

/** One valid record of the input topic. Its times are true times, or {@link Clock#NEVER}. */
public final class InputEvent {
  private final int partition;
  private final long offset;
  private long acknowledgedNanos = Clock.NEVER;
  private long readableNanos = Clock.NEVER;

  InputEvent(int partition, long offset) {
    this.partition = partition;
    this.offset = offset;
  }

  public int getPartition() {
    return partition;
  }

  public long getOffset() {
    return offset;
  }

  /** Returns when the record was appended or, if it has a transaction, when that committed. */
  public long getAcknowledgedNanos() {
    return acknowledgedNanos;
  }

  public boolean isAcknowledged() {
    return acknowledgedNanos != Clock.NEVER;
  }

  /** Returns when the record was acknowledged and no open transaction lay before it. */
  public long getReadableNanos() {
    return readableNanos;
  }

  void markAcknowledged(long nanos) {
    acknowledgedNanos = nanos;
  }

  void markReadable(long nanos) {
    readableNanos = nanos;
  }

  @Override
  public String toString() {
    return "partition " + partition + " offset " + offset;
  }
}
