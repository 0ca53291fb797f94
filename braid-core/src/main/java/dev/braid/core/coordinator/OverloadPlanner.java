package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.LoadTable;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.TaskPlacer;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Chooses the moves that relieve workers which have been overloaded for a while. */
final class OverloadPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(OverloadPlanner.class);

  /** An overload must last this long. A worker that has given up tasks waits as long again. */
  private static final long OVERLOAD_DURATION_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A task whose load was predicted wrongly moves on no sooner than this. */
  private static final long TASK_COOL_DOWN_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final int MAX_MOVES_PER_WORKER = 4;

  /** Each attempt reads all placements, so this bounds the time of a round. */
  private static final int MAX_WORKERS_PER_ROUND = 4;

  /**
   * Within one cool-down, at most one task in this many moves, but at least {@link #MIN_BUDGET}.
   */
  private static final int TASKS_PER_MOVE = 400;

  private static final int MIN_BUDGET = 32;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Clock clock;
  private final LoadTable loads;
  private final Map<Integer, Long> nextAttemptNanosBySession = new HashMap<>();
  private final Map<Long, Long> coolDownEndNanosByTask = new HashMap<>();

  OverloadPlanner(Clock clock, LoadTable loads) {
    this.clock = clock;
    this.loads = loads;
  }

  /** Returns the next epochs of at most {@code maxTaskCount} tasks that match {@code canMove}. */
  List<TaskPlacement> selectMoves(
      ClusterState state,
      List<WorkerSession> candidates,
      Predicate<TaskPlacement> canMove,
      int maxTaskCount) {
    long nowNanos = clock.getNanos();
    nextAttemptNanosBySession.keySet().removeIf(sessionId -> !state.isSessionActive(sessionId));
    coolDownEndNanosByTask.values().removeIf(endNanos -> endNanos <= nowNanos);
    List<WorkerSession> overloaded =
        candidates.stream()
            .filter(session -> loads.measureOverloadNanos(session.id()) >= OVERLOAD_DURATION_NANOS)
            .filter(session -> getNextAttemptNanos(session) <= nowNanos)
            .sorted(Comparator.comparingLong(this::getNextAttemptNanos))
            .limit(MAX_WORKERS_PER_ROUND)
            .toList();
    long taskCount =
        state.getJobs().stream().mapToLong(job -> job.getTopology().countTasks()).sum();
    int budget = (int) Math.max(MIN_BUDGET, taskCount / TASKS_PER_MOVE);
    int moveLimit = Math.min(maxTaskCount, budget - coolDownEndNanosByTask.size());
    if (overloaded.isEmpty() || moveLimit <= 0) {
      return List.of();
    }
    TaskPlacer placer = new TaskPlacer(state, candidates, loads);
    List<TaskPlacement> nextEpochs = new ArrayList<>();
    for (WorkerSession session : overloaded) {
      List<TaskPlacement> moves =
          placer.relieveWorker(
              session.id(),
              canMove.and(task -> !coolDownEndNanosByTask.containsKey(task.getKey())),
              Math.min(MAX_MOVES_PER_WORKER, moveLimit - nextEpochs.size()));
      nextAttemptNanosBySession.put(
          session.id(), nowNanos + (moves.isEmpty() ? RETRY_DELAY_NANOS : OVERLOAD_DURATION_NANOS));
      for (TaskPlacement move : moves) {
        coolDownEndNanosByTask.put(move.getKey(), nowNanos + TASK_COOL_DOWN_NANOS);
        logMove(state, session, move);
      }
      nextEpochs.addAll(moves);
    }
    return nextEpochs;
  }

  private long getNextAttemptNanos(WorkerSession session) {
    return nextAttemptNanosBySession.getOrDefault(session.id(), Long.MIN_VALUE);
  }

  private void logMove(ClusterState state, WorkerSession origin, TaskPlacement nextEpoch) {
    JobTopology job = Objects.requireNonNull(state.findJob(nextEpoch.jobId())).getTopology();
    LOG.info(
        "Task {}/{} is to move to {}, because {} has been overloaded for {} s",
        job.name(),
        job.getTaskName(nextEpoch.task()),
        Objects.requireNonNull(state.findSession(nextEpoch.session())).getNode().id(),
        origin.getNode().id(),
        TimeUnit.NANOSECONDS.toSeconds(loads.measureOverloadNanos(origin.id())));
  }
}
