package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.placement.StateDraft;
import java.util.concurrent.TimeUnit;

/**
 * Keeps coordinators from racing for the same write, without electing one. All see the same work.
 * The one with rank 0 stores it at once, and the others only after it has stayed undone. None
 * starts a write while a slow store is still working on a peer's.
 */
final class WriteScheduler {
  private static final int DELAY_HEARTBEAT_COUNT = 2;

  /** A backup also writes while others make progress, in case only it can see the work. */
  private static final int MAX_DEFERRAL_COUNT = 3;

  private static final long MAX_PLANNING_GAP_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final Clock clock;
  private final long delayPerRankNanos;
  private long lastCheckNanos;
  private long peerWriteNanos;
  private long deferredVersion;
  private int deferralCount;

  WriteScheduler(Clock clock, ControlSettings settings) {
    this.clock = clock;
    delayPerRankNanos = DELAY_HEARTBEAT_COUNT * settings.heartbeatIntervalNanos();
  }

  boolean isPlanningDue(int rank, boolean isPeerWritingSlowly) {
    long nowNanos = clock.getNanos();
    if (isPeerWritingSlowly) {
      peerWriteNanos = nowNanos;
      return false;
    }
    // Between a peer's slow writes, a backup plans only to bound the wait of what it alone sees.
    long waitStartNanos =
        nowNanos - lastCheckNanos >= MAX_PLANNING_GAP_NANOS
            ? lastCheckNanos
            : Math.max(lastCheckNanos, peerWriteNanos);
    return nowNanos - waitStartNanos >= rank * delayPerRankNanos;
  }

  /** Returns whether to store {@code draft}, which was planned from {@code stateVersion}. */
  boolean shouldWrite(int rank, StateDraft draft, long stateVersion) {
    lastCheckNanos = clock.getNanos();
    boolean isOverdue =
        deferralCount >= MAX_DEFERRAL_COUNT
            || (deferralCount > 0 && stateVersion == deferredVersion);
    if (draft.isEmpty() || rank == 0 || isOverdue) {
      deferralCount = 0;
      return !draft.isEmpty();
    }
    deferralCount++;
    deferredVersion = stateVersion;
    return false;
  }
}
