package dev.braid.core.warmup;

/** Work whose only purpose is to have the JIT compile code before a recovery needs it. */
public interface WarmUp {
  /** Does a few milliseconds of work, and returns the time of the next call. */
  long step(long nowNanos);

  boolean isFinished();

  /** Releases all resources. No call follows. */
  void close();
}
