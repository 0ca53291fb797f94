package dev.braid.core.worker;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage.ShutdownNotice;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.host.StopProgress;
import dev.braid.core.lease.Lease;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.WorkerSession;
import java.util.concurrent.TimeUnit;

/** What a worker knows of the cluster's shutdown, and when its own process may exit. */
final class WorkerShutdown {
  /** The tasks continue once a lease is granted this long after the last notice. */
  private static final long NOTICE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** An exit waits this long for a lease, which outlasts the restart of a coordinator. */
  private static final long LEASE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A worker without tasks waits this long for the coordinators to store its drain. */
  private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Clock clock;
  private long requestId = StopProgress.NO_REQUEST;
  private StopOutcome outcome = StopOutcome.PENDING;
  private long noticeNanos;
  private long exitNanos = Clock.NEVER;
  private long lastLeaseNanos;

  WorkerShutdown(Clock clock) {
    this.clock = clock;
  }

  long getRequestId() {
    return requestId;
  }

  /** Returns whether a new epoch, which could publish more rows, would make the outcome false. */
  boolean forbidsNewEpochs() {
    return outcome != StopOutcome.PENDING;
  }

  boolean isExiting() {
    return exitNanos != Clock.NEVER;
  }

  /** Returns whether the tasks' assignments change. */
  boolean recordNotice(ShutdownNotice notice) {
    boolean isNewRequest = notice.requestId() > requestId;
    if (notice.outcome().compareTo(outcome) > 0
        || (isNewRequest && outcome != StopOutcome.COMPLETE)) {
      outcome = notice.outcome();
    }
    requestId = Math.max(requestId, notice.requestId());
    noticeNanos = clock.getNanos();
    return isNewRequest;
  }

  /** Ends a shutdown that the coordinators have abandoned, and returns whether there was one. */
  boolean removeExpiredNotice(Lease lease) {
    if (requestId == StopProgress.NO_REQUEST
        || !lease.isGrantedAfter(noticeNanos + NOTICE_LIFETIME_NANOS)) {
      return false;
    }
    requestId = StopProgress.NO_REQUEST;
    outcome = StopOutcome.PENDING;
    return true;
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
      return outcome == StopOutcome.PENDING
          ? new ExitProgress(
              taskCount,
              nowNanos - lastLeaseNanos >= LEASE_TIMEOUT_NANOS,
              StopOutcome.INCOMPLETE_CHECKPOINTS)
          : new ExitProgress(taskCount, true, outcome.includeCancelledJobs(state));
    }
    boolean willBeRecovered = requestId == StopProgress.NO_REQUEST && isDraining;
    return new ExitProgress(
        taskCount, false, willBeRecovered ? null : StopOutcome.INCOMPLETE_CHECKPOINTS);
  }
}
