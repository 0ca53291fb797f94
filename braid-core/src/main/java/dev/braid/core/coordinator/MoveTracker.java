package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.report.PreloadTable;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.LoadTable;
import dev.braid.core.placement.Rebalancer;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Takes each planned move through its phases, independently of the others. The phases are in the
 * state, so any coordinator can continue. Only their timeouts are in memory.
 */
final class MoveTracker {
  /** A move that has not begun its handover after this time is cancelled, and planned again. */
  private static final long PRELOAD_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A longer preload no longer delays the rebalancing of other jobs. */
  private static final long SLOW_PRELOAD_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A preloaded move whose target is still contended after this time is cancelled. */
  private static final long CONTENDED_TARGET_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long HANDOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long IMPAIRED_HANDOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Move(Successor successor, long phaseStartNanos) {}

  private final Clock clock;
  private final FailureDetector detector;
  private final PreloadTable preloads;
  private final LoadTable loads;
  private final Map<Long, Move> moves = new TreeMap<>();

  MoveTracker(Clock clock, FailureDetector detector, PreloadTable preloads, LoadTable loads) {
    this.clock = clock;
    this.detector = detector;
    this.preloads = preloads;
    this.loads = loads;
  }

  void handleStateChange(ClusterState current, StateChange change) {
    moves.keySet().removeIf(key -> current.findPlacement(key) == null);
    for (TaskPlacement task : change.tasks()) {
      Move previous = moves.remove(task.getKey());
      Successor successor = task.successor();
      if (successor != null && task.isMoving() && task.isAssigned()) {
        moves.put(
            task.getKey(),
            previous != null && previous.successor().equals(successor)
                ? previous
                : new Move(successor, clock.getNanos()));
      }
    }
  }

  /** Returns the moving tasks of running jobs, each before those that depend on it. */
  List<TaskPlacement> listMovingTasks(ClusterState state) {
    return moves.keySet().stream()
        .map(key -> Objects.requireNonNull(state.findPlacement(key)))
        .filter(task -> Objects.requireNonNull(state.findJob(task.jobId())).isRunning())
        .sorted(Comparator.comparing(task -> task.task().kind()))
        .toList();
  }

  /** {@code task} is one of {@link #listMovingTasks}. */
  boolean hasSlowPreload(TaskPlacement task) {
    Move move = Objects.requireNonNull(moves.get(task.getKey()));
    return !task.isHandingOver() && clock.getNanos() - move.phaseStartNanos() >= SLOW_PRELOAD_NANOS;
  }

  /** Adds the next phase of each move that is ready for it to {@code draft}. */
  void advanceMoves(
      StateDraft draft,
      TaskDependencies dependencies,
      Set<Integer> impairedSessionIds,
      List<WorkerSession> candidates) {
    for (TaskPlacement task : listMovingTasks(draft.getState())) {
      Move move = Objects.requireNonNull(moves.get(task.getKey()));
      Successor successor = move.successor();
      long phaseNanos = clock.getNanos() - move.phaseStartNanos();
      boolean isUrgent = impairedSessionIds.contains(task.session());
      if (task.isHandingOver()) {
        // A worker could not time this out itself: only a write shows that the store is up.
        if (!task.isForcedToStop()
            && phaseNanos
                >= (isUrgent ? IMPAIRED_HANDOVER_TIMEOUT_NANOS : HANDOVER_TIMEOUT_NANOS)) {
          draft.putTask(task.withSuccessor(successor.withPhase(Successor.Phase.FORCED_STOP)));
        }
      } else if (phaseNanos >= PRELOAD_TIMEOUT_NANOS
          || impairedSessionIds.contains(successor.session())
          || hasExcludedTarget(task, candidates)) {
        draft.putTask(task.withSuccessor(null));
      } else if (!isUrgent && isAwaitingTargetCpu(task, draft.getState())) {
        if (preloads.isPreloaded(task) && phaseNanos >= CONTENDED_TARGET_TIMEOUT_NANOS) {
          draft.putTask(task.withSuccessor(null));
        }
      } else if (detector.isHealthy(successor.session())
          && (isUrgent
              ? dependencies.canLeaveImpairedWorker(task)
              : (preloads.isPreloaded(task) || dependencies.hasFailed(task))
                  && dependencies.canHandOver(task))) {
        dependencies.recordHandover(task);
        draft.putTask(task.withSuccessor(successor.withPhase(Successor.Phase.HANDOVER)));
      }
    }
  }

  /** In a large cluster, a task that may stay where it is does not stop for a contended target. */
  private boolean isAwaitingTargetCpu(TaskPlacement task, ClusterState state) {
    WorkerSession origin = state.findSession(task.session());
    return loads.isContended(task.getSuccessorSession())
        && task.getSuccessorSession() != task.session()
        && origin != null
        && !origin.isDraining()
        && Rebalancer.isPaced(state);
  }

  /** A target that is heard but may get no tasks is cut off, and may never end its preload. */
  private boolean hasExcludedTarget(TaskPlacement task, List<WorkerSession> candidates) {
    int targetId = task.getSuccessorSession();
    return targetId != task.session()
        && (detector.isHealthy(targetId) || detector.isHealthyAtPeer(targetId))
        && candidates.stream().noneMatch(candidate -> candidate.id() == targetId);
  }
}
