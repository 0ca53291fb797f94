package dev.braid.core.lease;

/** The lease of one worker session. Both methods are safe to call from any thread. */
public interface Lease {
  /** Reads the clocks and returns whether the lease holds now (R5). */
  boolean isValid();

  /** Returns whether a majority has granted a heartbeat that was sent after {@code nanos} (R11). */
  boolean isGrantedAfter(long nanos);
}
