package dev.braid.core.coordinator;

import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.WorkerSession;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Marks a worker as draining. The result is the number of tasks that it still has. */
final class DrainOperation implements Operation<Integer> {
  private final String workerId;
  private final boolean mayBegin;
  private final FailureDetector detector;

  DrainOperation(String workerId, boolean mayBegin, FailureDetector detector) {
    this.workerId = workerId;
    this.mayBegin = mayBegin;
    this.detector = detector;
  }

  @Override
  public String getDescription() {
    return "draining worker " + workerId;
  }

  @Override
  public @Nullable Integer evaluateState(ClusterState state, StateDraft draft) {
    List<WorkerSession> sessions = state.listActiveSessions();
    WorkerSession session =
        sessions.stream()
            .filter(candidate -> candidate.getNode().id().equals(workerId))
            .findAny()
            .orElseThrow(
                () ->
                    new OperationException(
                        Reason.NOT_FOUND, "worker " + workerId + " is not in the cluster"));
    int taskCount = state.countTasksBySession().getOrDefault(session.id(), 0);
    if (session.isDraining() && (taskCount == 0 || state.canPlaceTasks())) {
      return taskCount;
    }
    if (!session.isDraining() && !mayBegin) {
      throw new OperationException(
          Reason.CONFLICT, "worker " + workerId + " is not draining; it may have restarted");
    }
    // In a rolling upgrade, the workers of the earlier release have sessions but no leases.
    if (sessions.stream().noneMatch(other -> other.id() != session.id() && canTakeTasks(other))) {
      if (!detector.hasObservedAllWorkers()) {
        return null;
      }
      throw new OperationException(
          Reason.CONFLICT,
          "worker " + workerId + " cannot be drained: no other worker takes tasks");
    }
    draft.drainSession(session);
    return null;
  }

  private boolean canTakeTasks(WorkerSession session) {
    return !session.isDraining() && detector.hasSentHeartbeat(session.id());
  }
}
