package dev.braid.base.runtime;

/** The two clocks of a process. Implementations are safe to call from any thread. */
public interface Clock {
  /** A deadline that never arrives. */
  long NEVER = Long.MAX_VALUE;

  /**
   * Returns the monotonic time. Its origin is the start of the process, so values are never
   * negative and can be compared with {@code <}.
   */
  long getNanos();

  /** Returns the wall-clock time in milliseconds since 1970. It may jump in either direction. */
  long getWallMillis();

  /**
   * Restarts the calling thread's timeout for a hang, during a long computation that is bounded.
   */
  default void reportProgress() {}
}
