package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.Rebalancer;
import dev.braid.core.placement.StandbyPlacer;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.TaskPlacer;
import dev.braid.core.placement.WorkerSession;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Plans moves for drains and rebalancing, in batches, and standbys. A move has three writes: its
 * successor, the request to hand over, and the next epoch, which {@link TaskPlanner} stores after
 * the predecessor has stopped. All progress is in the state, so any coordinator can continue.
 */
final class MovePlanner {
  private static final int MAX_MOVES_PER_WORKER = 8;
  private static final int MAX_DRAIN_MOVES = 64;
  private static final int MAX_REBALANCE_MOVES = 16;
  private static final int MAX_STANDBYS_PER_CHANGE = 256;

  /** A batch that makes no progress for this long is cancelled, so that others get their turn. */
  private static final long BATCH_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Clock clock;
  private final CoordinatorSettings settings;
  private final FailureDetector detector;
  private final ReportTable reports;
  private final PreloadTable preloads;
  private final AddedSinkPlanner addedSinks;
  private final long delayNanos;
  private final SettlingTimer membershipTimer;
  private final SettlingTimer revocationTimer;
  private long lastProgressNanos;

  /** A version in which no draining session has a task, so that idle rounds need not scan. */
  private long drainedVersion;

  MovePlanner(
      Clock clock,
      CoordinatorSettings settings,
      FailureDetector detector,
      ReportTable reports,
      PreloadTable preloads) {
    this.clock = clock;
    this.settings = settings;
    this.detector = detector;
    this.reports = reports;
    this.preloads = preloads;
    addedSinks = new AddedSinkPlanner(detector, reports);
    delayNanos = TimeUnit.MILLISECONDS.toNanos(settings.rebalanceDelayMillis());
    membershipTimer = new SettlingTimer(clock, delayNanos);
    revocationTimer = new SettlingTimer(clock, delayNanos);
  }

  void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {
    boolean hasRevocation = change.sessions().stream().anyMatch(WorkerSession::isRevoked);
    if (hasRevocation) {
      revocationTimer.recordEvent();
    }
    if (hasRevocation
        || current.getHeader().lastSessionId() > previous.getHeader().lastSessionId()) {
      membershipTimer.recordEvent();
    }
    if (change.tasks().stream().anyMatch(TaskPlacement::isMoving)) {
      lastProgressNanos = clock.getNanos();
    }
  }

  /** Adds what is due to {@code draft}. {@code listCandidates} returns who may get tasks. */
  void editDraft(StateDraft draft, Function<ClusterState, List<WorkerSession>> listCandidates) {
    if (!draft.isEmpty() || !detector.hasObservedAllWorkers()) {
      // Recoveries and operations come first, and their writes stay small.
      return;
    }
    ClusterState state = draft.getState();
    List<JobState> jobs = state.getJobs().stream().filter(JobState::isRunning).toList();
    addedSinks.planHandovers(draft, jobs);
    if (!draft.isEmpty()) {
      return;
    }
    if (jobs.stream().anyMatch(JobState::hasMoves)) {
      jobs.stream().filter(JobState::hasMoves).forEach(job -> advanceMoves(draft, job));
      return;
    }
    List<WorkerSession> candidates = listCandidates.apply(state);
    if (candidates.isEmpty()) {
      return;
    }
    planDrains(draft, state, candidates);
    if (draft.isEmpty() && settings.hasRebalancing() && membershipTimer.isSettled()) {
      planRebalancing(draft, state, candidates, jobs);
    }
    if (draft.isEmpty()) {
      planStandbys(draft, state, candidates, jobs);
    }
  }

  /**
   * Hands over the preloaded tasks of one stage. A successor's barrier waits for other stages (R7),
   * so overlapping handovers of two stages would add up their pauses.
   */
  private void advanceMoves(StateDraft draft, JobState job) {
    List<TaskPlacement> moves =
        job.listPlacements().stream().filter(TaskPlacement::isMoving).toList();
    if (clock.getNanos() - lastProgressNanos >= BATCH_TIMEOUT_NANOS) {
      moves.forEach(move -> draft.putTask(move.withSuccessor(null)));
      return;
    }
    List<TaskPlacement> ready =
        moves.stream()
            .filter(
                move ->
                    preloads.isPreloaded(move) && detector.isHealthy(move.getSuccessorSession()))
            .toList();
    if (ready.isEmpty()
        || moves.stream().anyMatch(TaskPlacement::isHandingOver)
        || !isSteady(job)) {
      return;
    }
    TaskId first = ready.get(0).task();
    for (TaskPlacement move : ready) {
      if (move.task().kind() == first.kind() && move.task().stage() == first.stage()) {
        draft.putTask(move.withSuccessor(Objects.requireNonNull(move.successor()).startHandover()));
      }
    }
  }

  private void planDrains(StateDraft draft, ClusterState state, List<WorkerSession> candidates) {
    Set<Integer> draining =
        state.listActiveSessions().stream()
            .filter(WorkerSession::isDraining)
            .map(WorkerSession::id)
            .collect(Collectors.toSet());
    if (draining.isEmpty() || state.getVersion() == drainedVersion) {
      return;
    }
    if (Collections.disjoint(draining, state.countTasksBySession().keySet())) {
      drainedVersion = state.getVersion();
      return;
    }
    Set<Integer> steadyJobs =
        state.getJobs().stream()
            .filter(job -> job.isRunning() && isSteady(job))
            .map(JobState::getId)
            .collect(Collectors.toSet());
    startMoves(
        draft,
        state,
        new TaskPlacer(state, candidates)
            .placeTasks(
                placement ->
                    draining.contains(placement.session())
                        && steadyJobs.contains(placement.jobId()),
                Math.min(MAX_DRAIN_MOVES, MAX_MOVES_PER_WORKER * draining.size())));
  }

  /** Only a new session receives tasks, and only until it once has its share, so nothing flaps. */
  private void planRebalancing(
      StateDraft draft, ClusterState state, List<WorkerSession> candidates, List<JobState> jobs) {
    List<WorkerSession> targets =
        candidates.stream()
            .filter(session -> session.mode() == WorkerSession.Mode.NEEDS_SHARE)
            .filter(session -> detector.measureMembershipNanos(session.id()) >= delayNanos)
            .toList();
    if (targets.isEmpty() || !jobs.stream().allMatch(this::isSteady)) {
      return;
    }
    Rebalancer rebalancer = new Rebalancer(state, candidates);
    for (WorkerSession target : targets) {
      int maxCount = Math.min(MAX_MOVES_PER_WORKER, MAX_REBALANCE_MOVES - draft.countTaskUpdates());
      startMoves(draft, state, rebalancer.selectTasks(target, maxCount));
    }
    if (draft.isEmpty()) {
      targets.forEach(draft::settleSession);
    }
  }

  /** New standbys wait after a revocation, which leaves the restore budget to the lost tasks. */
  private void planStandbys(
      StateDraft draft, ClusterState state, List<WorkerSession> candidates, List<JobState> jobs) {
    if (!settings.hasStandbys()) {
      jobs.stream()
          .filter(job -> job.countStandbys() > 0)
          .flatMap(job -> job.listPlacements().stream())
          .filter(placement -> placement.successor() != null)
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

  private static void startMoves(
      StateDraft draft, ClusterState state, List<TaskPlacement> nextEpochs) {
    for (TaskPlacement next : nextEpochs) {
      TaskPlacement current = Objects.requireNonNull(state.findPlacement(next.getKey()));
      draft.putTask(
          current.withSuccessor(
              new Successor(next.session(), next.loop(), Successor.Phase.PRELOAD)));
    }
  }

  /** Returns whether no task is recovering. Nothing waits for a sink, so a failed one may move. */
  private boolean isSteady(JobState job) {
    for (TaskPlacement placement : job.listPlacements()) {
      TaskReport report = reports.findReport(placement);
      if (report == null || !detector.isHealthy(placement.session())) {
        return false;
      }
      boolean isFailedSink =
          report.state() == TaskState.FAILED && placement.task().kind() == TaskKind.SINK;
      if (!report.state().isPublishing() && !isFailedSink) {
        return false;
      }
    }
    return true;
  }
}
