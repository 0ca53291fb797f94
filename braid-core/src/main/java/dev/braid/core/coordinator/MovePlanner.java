package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.report.PreloadTable;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.LoadTable;
import dev.braid.core.placement.Rebalancer;
import dev.braid.core.placement.StandbyPlacer;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.TaskPlacer;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Plans moves off impaired, draining and overloaded workers and onto new ones, and standbys. A move
 * has three writes: its successor, the request to hand over from {@link MoveTracker}, and the next
 * epoch, which {@link TaskPlanner} stores after the predecessor has stopped.
 */
final class MovePlanner {
  private static final int MAX_MOVES_PER_WORKER = 8;
  private static final int MAX_DRAIN_MOVES = 64;
  private static final int MAX_REBALANCE_MOVES = 16;
  private static final int MAX_REBALANCE_TARGETS = 8;
  private static final int MAX_URGENT_MOVES_PER_CHANGE = 256;
  private static final int MAX_STANDBYS_PER_CHANGE = 256;

  /** While workers keep failing, a replacement waits for this part of the rebalancing delay. */
  private static final int CHURN_DELAY_DIVISOR = 6;

  /** Until the whole delay, it takes only from workers with over this many times their share. */
  private static final double CHURN_DONOR_FACTOR = 1.25;

  /** See {@link Rebalancer#isPaced}. All targets get their batches in one write. */
  private static final long PACED_BATCH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A task that has moved to one replacement does not move on to the next for this long. */
  private static final long PACED_COOL_DOWN_NANOS = TimeUnit.MINUTES.toNanos(10);

  /**
   * A longer gap between two rounds means that a write was slow, or that another coordinator has
   * planned. A moving task is down for one write, so paced rebalancing then waits for the delay.
   */
  private static final long MAX_ROUND_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Planning reads all placements, so while nothing changes it pauses: for 1 s at 40,000 tasks. */
  private static final long IDLE_NANOS_PER_TASK = 25_000;

  private final Clock clock;
  private final CoordinatorSettings settings;
  private final FailureDetector detector;
  private final ReportTable reports;
  private final LoadTable loads;
  private final IntPredicate isExiting;
  private final MoveTracker moves;
  private final AddedSinkPlanner addedSinks;
  private final OverloadPlanner overloads;
  private final SlowSourcePlanner slowSources;
  private final long delayNanos;
  private final SettlingTimer membershipTimer;
  private final SettlingTimer revocationTimer;

  /** By task key, the id of the worker that the task has lost last. */
  private final Map<Long, String> formerWorkerIds = new HashMap<>();

  /** By worker id, when a session was last revoked that had not lasted for the delay. */
  private final Map<String, Long> earlyLossNanosByWorkerId = new HashMap<>();

  private final Map<Long, Long> coolDownEndNanosByTask = new HashMap<>();
  private Set<Integer> impairedSessionIds = Set.of();
  private Set<Integer> storeCutSessionIds = Set.of();
  private long lastRevocationNanos = Clock.NEVER;
  private boolean hasChurn;
  private long nextPlanningNanos;
  private long lastRoundNanos;
  private long suspensionEndNanos = Long.MIN_VALUE;
  private long nextBatchNanos = Long.MIN_VALUE;
  private int rebalanceRoundCount;

  /**
   * What one round of planning works on. {@code activeMoves} are those that wait for no held or
   * failed task. The jobs in {@code slowJobIds} have a slow preload, as in an outage of their
   * Kafka.
   */
  private record Round(
      StateDraft draft,
      ClusterState state,
      List<WorkerSession> candidates,
      TaskDependencies dependencies,
      List<TaskPlacement> activeMoves,
      Set<Integer> slowJobIds) {
    Round omitSlowJobs() {
      return new Round(
          draft,
          state,
          candidates,
          dependencies,
          activeMoves.stream().filter(task -> !slowJobIds.contains(task.jobId())).toList(),
          slowJobIds);
    }

    /** A cancellation would have to wait for the moved task's restore and final checkpoint. */
    boolean canRebalance(TaskPlacement task) {
      return !task.isMoving()
          && Objects.requireNonNull(state.findJob(task.jobId())).isReadingInput()
          && dependencies.canRestart(task);
    }

    void startMoves(List<TaskPlacement> nextEpochs, Successor.Phase phase) {
      for (TaskPlacement next : nextEpochs) {
        TaskPlacement current = Objects.requireNonNull(state.findPlacement(next.getKey()));
        draft.putTask(current.withSuccessor(new Successor(next.session(), next.loop(), phase)));
      }
    }

    int countFreeSlots(int maxMoveCount) {
      return Math.max(0, maxMoveCount - activeMoves.size() - draft.countTaskUpdates());
    }
  }

  MovePlanner(
      Clock clock,
      CoordinatorSettings settings,
      FailureDetector detector,
      ReportTable reports,
      PreloadTable preloads,
      LoadTable loads,
      IntFunction<@Nullable SessionHealth> findHealth,
      IntPredicate isExiting) {
    this.clock = clock;
    this.settings = settings;
    this.detector = detector;
    this.reports = reports;
    this.loads = loads;
    this.isExiting = isExiting;
    moves = new MoveTracker(clock, detector, preloads, loads);
    addedSinks = new AddedSinkPlanner(reports);
    overloads = new OverloadPlanner(clock, loads);
    slowSources = new SlowSourcePlanner(clock, reports, loads, findHealth);
    delayNanos = TimeUnit.MILLISECONDS.toNanos(settings.rebalanceDelayMillis());
    membershipTimer = new SettlingTimer(clock, delayNanos);
    revocationTimer = new SettlingTimer(clock, delayNanos);
  }

  void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {
    boolean hasRevocation =
        previous.getSessions().stream()
            .anyMatch(session -> !session.isRevoked() && !current.isSessionActive(session.id()));
    if (hasRevocation) {
      recordChurn(previous, current);
      revocationTimer.recordEvent();
      slowSources.handleRevocation();
      recordFormerWorkers(previous, current, change);
    }
    if (hasRevocation
        || current.getHeader().lastSessionId() > previous.getHeader().lastSessionId()) {
      membershipTimer.recordEvent();
    }
    moves.handleStateChange(current, change);
    nextPlanningNanos = 0;
  }

  /**
   * Adds what is due to {@code draft}.
   *
   * @param listCandidates returns who may get tasks
   * @param newImpairedSessionIds the workers whose tasks are to leave at once, all together and
   *     without a preload
   * @param newStoreCutSessionIds the workers of which only the recovering tasks are to leave
   */
  void editDraft(
      StateDraft draft,
      Function<ClusterState, List<WorkerSession>> listCandidates,
      Set<Integer> newImpairedSessionIds,
      Set<Integer> newStoreCutSessionIds) {
    if (clock.getNanos() - lastRoundNanos > MAX_ROUND_GAP_NANOS) {
      suspensionEndNanos = clock.getNanos() + delayNanos;
    }
    lastRoundNanos = clock.getNanos();
    if (!draft.isEmpty() || !detector.hasObservedAllWorkers()) {
      // Recoveries and operations come first, and their writes stay small.
      return;
    }
    if (!impairedSessionIds.equals(newImpairedSessionIds)) {
      impairedSessionIds = new TreeSet<>(newImpairedSessionIds);
      nextPlanningNanos = 0;
    }
    storeCutSessionIds = newStoreCutSessionIds;
    ClusterState state = draft.getState();
    List<JobState> jobs = state.getJobs().stream().filter(JobState::isRunning).toList();
    TaskDependencies dependencies = new TaskDependencies(state, detector, reports, isExiting);
    List<WorkerSession> candidates =
        listCandidates.apply(state).stream()
            .filter(session -> !impairedSessionIds.contains(session.id()))
            .toList();
    moves.advanceMoves(draft, dependencies, impairedSessionIds, candidates);
    if (draft.isEmpty() && settings.hasRebalancing()) {
      slowSources.editDraft(draft, candidates, dependencies);
    }
    if (draft.isEmpty()) {
      addedSinks.planHandovers(draft, jobs, dependencies);
    }
    if (!draft.isEmpty() || clock.getNanos() < nextPlanningNanos) {
      return;
    }

    if (!candidates.isEmpty()) {
      List<TaskPlacement> activeMoves =
          moves.listMovingTasks(state).stream()
              .filter(task -> !dependencies.isBlocked(task) || dependencies.canHandOver(task))
              .toList();
      Set<Integer> slowJobIds =
          activeMoves.stream()
              .filter(moves::hasSlowPreload)
              .map(TaskPlacement::jobId)
              .collect(Collectors.toSet());
      planMoves(new Round(draft, state, candidates, dependencies, activeMoves, slowJobIds), jobs);
    }
    if (draft.isEmpty()) {
      long taskCount = jobs.stream().mapToLong(job -> job.getTopology().countTasks()).sum();
      nextPlanningNanos = clock.getNanos() + taskCount * IDLE_NANOS_PER_TASK;
    }
  }

  /** Revocations that follow each other within the short delay are one fault. */
  private void recordChurn(ClusterState previous, ClusterState current) {
    long nowNanos = clock.getNanos();
    long gapNanos =
        lastRevocationNanos == Clock.NEVER ? delayNanos : nowNanos - lastRevocationNanos;
    hasChurn = gapNanos < delayNanos && (hasChurn || gapNanos >= delayNanos / CHURN_DELAY_DIVISOR);
    lastRevocationNanos = nowNanos;
    earlyLossNanosByWorkerId.values().removeIf(lossNanos -> nowNanos - lossNanos > delayNanos);
    previous.listActiveSessions().stream()
        .filter(session -> !current.isSessionActive(session.id()))
        .filter(session -> detector.measureMembershipNanos(session.id()) < delayNanos)
        .forEach(session -> earlyLossNanosByWorkerId.put(session.getNode().id(), nowNanos));
  }

  private void recordFormerWorkers(
      ClusterState previous, ClusterState current, StateChange change) {
    formerWorkerIds.keySet().removeIf(key -> current.findPlacement(key) == null);
    for (TaskPlacement task : change.tasks()) {
      TaskPlacement earlier = previous.findPlacement(task.getKey());
      WorkerSession session = earlier == null ? null : previous.findSession(earlier.session());
      if (session != null && !current.isSessionActive(session.id())) {
        formerWorkerIds.put(task.getKey(), session.getNode().id());
      }
    }
  }

  private void planMoves(Round round, List<JobState> jobs) {
    StateDraft draft = round.draft();
    planUrgentMoves(round);
    if (draft.isEmpty()) {
      planDrains(round, jobs);
    }
    planLoadMoves(round, round::canRebalance);
    if (!round.slowJobIds().isEmpty() && round.slowJobIds().size() < jobs.size()) {
      planLoadMoves(
          round.omitSlowJobs(),
          task -> !round.slowJobIds().contains(task.jobId()) && round.canRebalance(task));
    }
    if (draft.isEmpty() && round.activeMoves().isEmpty()) {
      planStandbys(draft, round.state(), round.candidates(), jobs);
    }
  }

  private void planLoadMoves(Round round, Predicate<TaskPlacement> canMove) {
    int slotCount = round.countFreeSlots(MAX_REBALANCE_MOVES);
    if (round.draft().isEmpty() && settings.hasRebalancing() && slotCount > 0) {
      round.startMoves(
          overloads.selectMoves(round.state(), round.candidates(), canMove, slotCount),
          Successor.Phase.PRELOAD);
      if (!round.draft().isEmpty()) {
        return;
      }
      long shortDelayNanos = delayNanos / CHURN_DELAY_DIVISOR;
      long quietNanos = clock.getNanos() - lastRevocationNanos;
      if (hasChurn && quietNanos < delayNanos && Rebalancer.isPaced(round.state())) {
        // The next lost tasks fill the replacements, and so no healthy task has to stop.
        if (quietNanos >= shortDelayNanos) {
          planRebalancing(round, canMove, delayNanos, CHURN_DONOR_FACTOR);
        }
      } else if (membershipTimer.isSettled()) {
        planRebalancing(round, canMove, delayNanos, /* donorFactor= */ 1);
      } else if (hasChurn && quietNanos >= shortDelayNanos) {
        planRebalancing(round, canMove, delayNanos, /* donorFactor= */ 1);
        if (round.draft().isEmpty()) {
          planRebalancing(round, canMove, shortDelayNanos, CHURN_DONOR_FACTOR);
        }
      }
    }
  }

  private void planUrgentMoves(Round round) {
    if (!impairedSessionIds.isEmpty()) {
      round.startMoves(
          new TaskPlacer(round.state(), round.candidates(), loads)
              .moveTasks(
                  task ->
                      impairedSessionIds.contains(task.session())
                          && !task.isMoving()
                          && round.dependencies().canLeaveImpairedWorker(task),
                  MAX_URGENT_MOVES_PER_CHANGE),
          Successor.Phase.HANDOVER);
    }
    if (!storeCutSessionIds.isEmpty() && round.draft().isEmpty()) {
      // Such a task has nothing to hand over, and could store no checkpoint.
      round.startMoves(
          new TaskPlacer(round.state(), round.candidates(), loads)
              .moveTasks(
                  task ->
                      storeCutSessionIds.contains(task.session())
                          && !task.isMoving()
                          && round.dependencies().isRecoveringState(task),
                  MAX_URGENT_MOVES_PER_CHANGE),
          Successor.Phase.FORCED_STOP);
    }
  }

  /**
   * Starts the next moves once half of the last ones have ended, so that they share their writes.
   * Each job has its own share of the slots, because its preloads can stall.
   */
  private void planDrains(Round round, List<JobState> jobs) {
    Set<Integer> draining =
        round.state().listActiveSessions().stream()
            .filter(WorkerSession::isDraining)
            .map(WorkerSession::id)
            .collect(Collectors.toSet());
    if (draining.isEmpty()) {
      return;
    }
    Map<Integer, List<TaskPlacement>> tasksByJobId =
        jobs.stream()
            .flatMap(job -> job.listPlacements().stream())
            .filter(task -> draining.contains(task.session()))
            .collect(Collectors.groupingBy(TaskPlacement::jobId));
    int maxCount = Math.min(MAX_DRAIN_MOVES, MAX_MOVES_PER_WORKER * draining.size());
    Set<Long> selectedKeys = new HashSet<>();
    tasksByJobId.forEach(
        (jobId, tasks) -> {
          int slotCount = Math.max(1, maxCount / tasksByJobId.size());
          long movingCount =
              round.activeMoves().stream()
                  .filter(task -> task.jobId() == jobId && draining.contains(task.session()))
                  .count();
          tasks.stream()
              .filter(task -> !task.isMoving() && round.dependencies().canHandOver(task))
              .limit(movingCount <= slotCount / 2 ? slotCount - movingCount : 0)
              .forEach(task -> selectedKeys.add(task.getKey()));
        });
    if (!selectedKeys.isEmpty()) {
      round.startMoves(
          new TaskPlacer(round.state(), round.candidates(), loads)
              .placeTasks(task -> selectedKeys.contains(task.getKey()), selectedKeys.size()),
          Successor.Phase.PRELOAD);
    }
  }

  /** Only a new session receives tasks, and only until it once has its share, so nothing flaps. */
  private void planRebalancing(
      Round round, Predicate<TaskPlacement> canMove, long minMembershipNanos, double donorFactor) {
    boolean isPaced = Rebalancer.isPaced(round.state());
    Set<Integer> receivingSessionIds =
        round.activeMoves().stream()
            .map(TaskPlacement::getSuccessorSession)
            .collect(Collectors.toSet());
    List<WorkerSession> targets =
        round.candidates().stream()
            .filter(session -> session.mode() == WorkerSession.Mode.NEEDS_SHARE)
            .filter(session -> !receivingSessionIds.contains(session.id()))
            .filter(session -> !isPaced || !loads.isContended(session.id()))
            .filter(
                session ->
                    detector.measureMembershipNanos(session.id())
                        >= (earlyLossNanosByWorkerId.containsKey(session.getNode().id())
                            ? delayNanos
                            : minMembershipNanos))
            .collect(Collectors.toCollection(ArrayList::new));
    if (targets.isEmpty() || clock.getNanos() < nextBatchNanos) {
      return;
    }
    if (isPaced) {
      nextBatchNanos = Math.max(suspensionEndNanos, clock.getNanos() + PACED_BATCH_INTERVAL_NANOS);
      if (clock.getNanos() < suspensionEndNanos) {
        return;
      }
    }
    coolDownEndNanosByTask.values().removeIf(endNanos -> endNanos <= clock.getNanos());
    Rebalancer rebalancer =
        new Rebalancer(
            round.state(),
            round.candidates(),
            loads,
            canMove.and(task -> !coolDownEndNanosByTask.containsKey(task.getKey())),
            donorFactor);
    // Each target costs a pass over all tasks, even if it can take none. So they take turns.
    Collections.rotate(targets, rebalanceRoundCount++ % targets.size() * MAX_REBALANCE_TARGETS);
    for (WorkerSession target :
        targets.subList(0, Math.min(targets.size(), MAX_REBALANCE_TARGETS))) {
      if (rebalancer.hasShare(target)) {
        // A slow job's move counts toward the share, but may still be cancelled.
        if (moves.listMovingTasks(round.state()).stream()
            .noneMatch(
                task ->
                    task.getSuccessorSession() == target.id()
                        && round.slowJobIds().contains(task.jobId()))) {
          round.draft().settleSession(target);
        }
      } else {
        round.startMoves(
            rebalancer.selectTasks(
                target,
                task -> target.getNode().id().equals(formerWorkerIds.get(task.getKey())),
                Math.min(MAX_MOVES_PER_WORKER, round.countFreeSlots(MAX_REBALANCE_MOVES))),
            Successor.Phase.PRELOAD);
      }
    }
    if (isPaced && round.draft().countTaskUpdates() > 0) {
      for (TaskPlacement task : round.draft().createChange().tasks()) {
        coolDownEndNanosByTask.put(task.getKey(), clock.getNanos() + PACED_COOL_DOWN_NANOS);
      }
    }
  }

  /** New standbys wait after a revocation, which leaves the restore budget to the lost tasks. */
  private void planStandbys(
      StateDraft draft, ClusterState state, List<WorkerSession> candidates, List<JobState> jobs) {
    if (!settings.hasStandbys()) {
      jobs.stream()
          .filter(job -> job.countStandbys() > 0)
          .flatMap(job -> job.listPlacements().stream())
          .filter(placement -> placement.successor() != null && !placement.isMoving())
          .limit(MAX_STANDBYS_PER_CHANGE)
          .forEach(placement -> draft.putTask(placement.withSuccessor(null)));
    } else if (revocationTimer.isSettled()
        && jobs.stream().anyMatch(StandbyPlacer::needsStandbys)
        && candidates.stream().map(session -> session.getNode().rack()).distinct().count() > 1) {
      new StandbyPlacer(state, candidates)
          .placeStandbys(MAX_STANDBYS_PER_CHANGE)
          .forEach(draft::putTask);
    }
  }
}
