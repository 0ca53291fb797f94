package dev.braid.core.worker;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.WorkerSession;
import java.util.concurrent.TimeUnit;

/** Decides when a worker's process may exit, and with which outcome. */
final class WorkerShutdown {
  /** An exit waits this long for a lease, which outlasts the restart of a coordinator. */
  private static final long LEASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A worker without tasks waits this long for the coordinators to store its drain. */
  private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Clock clock;
  private long exitNanos = Clock.NEVER;
  private long lastLeaseNanos;

  WorkerShutdown(Clock clock) {
    this.clock = clock;
  }

  boolean isExiting() {
    return exitNanos != Clock.NEVER;
  }

  /** Begins or continues the exit of a worker that runs {@code taskCount} tasks. */
  ExitProgress prepareExit(ClusterState state, int sessionId, int taskCount, boolean hasLease) {
    long nowNanos = clock.getNanos();
    lastLeaseNanos = hasLease || !isExiting() ? nowNanos : lastLeaseNanos;
    exitNanos = Math.min(exitNanos, nowNanos);
    WorkerSession session = state.findSession(sessionId);
    boolean isDraining = session != null && session.isDraining();
    if (taskCount == 0) {
      boolean hasStoreTimeout = nowNanos - exitNanos >= STORE_TIMEOUT_NANOS;
      return new ExitProgress(0, isDraining || !hasLease || hasStoreTimeout, null);
    }
    if (!hasLease || !state.canPlaceTasks()) {
      StopOutcome outcome = StopOutcome.ofCluster(state);
      return outcome == StopOutcome.PENDING
          ? new ExitProgress(
              taskCount,
              nowNanos - lastLeaseNanos >= LEASE_TIMEOUT_NANOS,
              StopOutcome.INCOMPLETE_CHECKPOINTS)
          : new ExitProgress(taskCount, true, outcome);
    }
    boolean willBeRecovered =
        isDraining && state.getJobs().stream().allMatch(job -> job.getDefinition().stop() == null);
    return new ExitProgress(
        taskCount, false, willBeRecovered ? null : StopOutcome.INCOMPLETE_CHECKPOINTS);
  }
}
