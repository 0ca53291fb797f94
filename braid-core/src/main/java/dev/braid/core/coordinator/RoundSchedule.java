package dev.braid.core.coordinator;

import java.util.concurrent.TimeUnit;

/**
 * When a coordinator plans. A round reads all sessions and a write goes to all workers, so the
 * share of time that they take is bounded by delays that grow with the number of sessions.
 */
final class RoundSchedule {
  /** Rounds start at least 20 ms apart at 2,000 workers. */
  private static final long SPACING_PER_SESSION_NANOS = 10_000;

  /** A shorter spacing would cost more in wake-ups than it saves in rounds. */
  private static final long MIN_SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** At 2,000 workers, deferrable work waits for the next tick. */
  private static final long DEFERRAL_PER_SESSION_NANOS = 75_000;

  private final long tickIntervalNanos;
  private long nextTickNanos;
  private long requestedNanos;
  private long earliestNanos;

  RoundSchedule(long tickIntervalNanos) {
    this.tickIntervalNanos = tickIntervalNanos;
  }

  long getNextRoundNanos() {
    return Math.max(requestedNanos, earliestNanos);
  }

  void requestRound() {
    requestedNanos = 0;
  }

  void requestRoundAt(long deadlineNanos) {
    requestedNanos = Math.min(requestedNanos, deadlineNanos);
  }

  /** Requests a round for work that no recovery waits for. */
  void requestDeferredRound(long nowNanos, int sessionCount) {
    requestRoundAt(nowNanos + sessionCount * DEFERRAL_PER_SESSION_NANOS);
  }

  /** Consumes the earlier requests, and returns whether the round is a tick. */
  boolean startRound(long nowNanos, int sessionCount) {
    boolean isTick = nowNanos >= nextTickNanos;
    if (isTick) {
      nextTickNanos = nowNanos + tickIntervalNanos;
    }
    requestedNanos = nextTickNanos;
    long spacingNanos = sessionCount * SPACING_PER_SESSION_NANOS;
    earliestNanos = spacingNanos < MIN_SPACING_NANOS ? 0 : nowNanos + spacingNanos;
    return isTick;
  }
}
