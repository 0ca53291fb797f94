package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.WorkerSession;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which tasks get their first epoch. Every worker receives every placement, on
 * the connection that carries its grants. Recoveries are not limited.
 */
final class StartPacer {
  /** Tasks times workers in one change, and so 2,000 tasks at 2,000 workers. */
  private static final int MAX_DELIVERIES_PER_CHANGE = 4_000_000;

  /** 40,000 tasks on 2,000 workers wait for 8 s in all. */
  private static final long NANOS_PER_DELIVERY = 100;

  /** A smaller change is sent before the next one can be stored. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Clock clock;
  private final ControlSettings settings;
  private final FailureDetector detector;
  private long nextStartNanos = Long.MIN_VALUE;
  private long lapseStartNanos = Clock.NEVER;

  StartPacer(Clock clock, ControlSettings settings, FailureDetector detector) {
    this.clock = clock;
    this.settings = settings;
    this.detector = detector;
  }

  void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {
    long startedTaskCount =
        change.tasks().stream()
            .filter(task -> task.epoch() == 1)
            .map(task -> previous.findPlacement(task.getKey()))
            .filter(earlier -> earlier == null || earlier.epoch() == 0)
            .count();
    long delayNanos = startedTaskCount * current.getSessions().size() * NANOS_PER_DELIVERY;
    if (!change.isSnapshot() && delayNanos >= MIN_DELAY_NANOS) {
      nextStartNanos = clock.getNanos() + delayNanos;
      lapseStartNanos = Clock.NEVER;
    }
  }

  /** Returns how many tasks may get their first epoch now. */
  int computeStartLimit(ClusterState state) {
    return clock.getNanos() < nextStartNanos || isWaitingForLeases(state)
        ? 0
        : MAX_DELIVERIES_PER_CHANGE / Math.max(1, state.getSessions().size());
  }

  /** Returns whether the last {@link #computeStartLimit} has found that many leases have lapsed. */
  boolean hasManyLapses() {
    return lapseStartNanos != Clock.NEVER;
  }

  /** While many leases have lapsed, the few other workers would get all tasks, and keep them. */
  private boolean isWaitingForLeases(ClusterState state) {
    long lapsedCount =
        state.listActiveSessions().stream()
            .map(WorkerSession::id)
            .filter(id -> detector.hasHadLease(id) && !detector.isHealthy(id))
            .count();
    if (lapsedCount <= 1 + state.getSessions().size() / 4) {
      lapseStartNanos = Clock.NEVER;
      return false;
    }
    lapseStartNanos = Math.min(lapseStartNanos, clock.getNanos());
    return clock.getNanos() - lapseStartNanos < settings.joinSettleNanos();
  }
}
