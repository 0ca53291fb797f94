package dev.braid.core.lease;

/** The lease of one worker session. All methods are safe to call from any thread. */
public interface Lease {
  /** Reads the clocks and returns whether the lease holds now (R5). */
  boolean isValid();

  /** Returns whether a majority has granted a heartbeat that was sent after {@code nanos} (R11). */
  boolean isGrantedAfter(long nanos);

  /**
   * Returns the worker's wall time, or the coordinators' if a majority of their clocks cannot have
   * reached it. So no single clock puts it into the future, and it falls with those clocks. It is
   * zero unless a majority has granted recently. It bounds {@code complete_through} and expiry
   * (R13).
   */
  long getConfirmedWallMillis();

  /**
   * Returns the worker's wall time, or the coordinators' if a majority of their clocks may have
   * passed it. So no single clock puts it into the past. A retention counts from it (R17).
   */
  long getLatestWallMillis();
}
