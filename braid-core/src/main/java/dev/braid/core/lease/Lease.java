package dev.braid.core.lease;

/** The lease of one worker session. All methods are safe to call from any thread. */
public interface Lease {
  /** Reads the clocks and returns whether the lease holds now (R5). */
  boolean isValid();

  /** Returns whether a majority has granted a heartbeat that was sent after {@code nanos} (R11). */
  boolean isGrantedAfter(long nanos);

  /**
   * Returns the worker's wall time, or the coordinators' if a majority of their clocks cannot have
   * reached it. So no single clock puts it into the future. A coordinator's clock that is set back
   * does not lower it. It is zero until a majority has granted.
   */
  long getConfirmedWallMillis();

  /**
   * Returns a time that the current wall clocks of the worker and of a majority of the coordinators
   * have reached, or zero (R13). Unlike {@link #getConfirmedWallMillis}, it falls with those
   * clocks.
   */
  long getExpiryLimitMillis();
}
