package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.LoadTable;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.TaskPlacer;
import dev.braid.core.placement.WorkerSession;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which tasks get a new epoch, and where. An epoch gets a successor only after its worker
 * has reported its end or has been revoked, so revoked sessions are all that a successor waits for
 * (R6).
 */
final class TaskPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(TaskPlanner.class);

  /** Bounds the time for which planning delays the next round. */
  private static final int MAX_TASKS_PER_CHANGE = 2048;

  private final Clock clock;
  private final ControlSettings settings;
  private final FailureDetector detector;
  private final HealthTracker health;
  private final ReportTable reports;
  private final LoadTable loads;
  private final Set<ControlMessage.PartitionCount> partitionCounts = new LinkedHashSet<>();
  private final StartPacer starts;
  private long recoveredVersion = -1;
  private long lastJoinNanos;

  TaskPlanner(
      Clock clock,
      ControlSettings settings,
      FailureDetector detector,
      HealthTracker health,
      ReportTable reports,
      LoadTable loads) {
    this.clock = clock;
    this.settings = settings;
    this.detector = detector;
    this.health = health;
    this.reports = reports;
    this.loads = loads;
    starts = new StartPacer(clock, settings, detector, reports);
  }

  void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {
    starts.handleStateChange(previous, current, change);
    if (current.getHeader().lastSessionId() > previous.getHeader().lastSessionId()) {
      lastJoinNanos = clock.getNanos();
    }
    partitionCounts.removeIf(count -> !isGrowth(current, count));
  }

  void recordPartitionCount(ControlMessage.PartitionCount message, ClusterState state) {
    if (message.partitionCount() > JobSubmission.MAX_TASK_COUNT) {
      LOG.warn("Ignoring {}: the limit is {} tasks", message, JobSubmission.MAX_TASK_COUNT);
    } else if (isGrowth(state, message)) {
      partitionCounts.add(message);
    }
  }

  /**
   * Adds what is due to {@code draft}, whose base is {@code state}. A task that {@code isDeferred}
   * gets no worker.
   */
  void editDraft(StateDraft draft, ClusterState state, Predicate<TaskPlacement> isDeferred) {
    addPartitions(draft);
    replaceEndedEpochs(draft, reports.listEndReports(state));
    placeTasks(draft, isDeferred);
  }

  private static boolean isGrowth(ClusterState state, ControlMessage.PartitionCount count) {
    JobState job = state.findJob(count.jobId());
    return job != null
        && job.isReadingInput()
        && count.topicIndex() < job.getTopology().input().listTopicIds().size()
        && count.partitionCount()
            > job.getTopology().input().createLayout().countPartitions(count.topicIndex());
  }

  /** Stores new partitions, which start at offset 0, before their sources exist (R1). */
  private void addPartitions(StateDraft draft) {
    for (ControlMessage.PartitionCount count : partitionCounts) {
      ClusterState state = draft.getState();
      JobState job = state.findJob(count.jobId());
      if (job != null && isGrowth(state, count)) {
        JobTopology grown =
            job.getTopology().withPartitionCount(count.topicIndex(), count.partitionCount());
        draft.putJob(JobDefinition.of(grown, JobDefinition.Phase.RUNNING));
      }
    }
  }

  /**
   * Gives stopped tasks their next epoch, and takes cancelled and dropped ones off their worker.
   */
  private void replaceEndedEpochs(StateDraft draft, Collection<TaskReport> endReports) {
    ClusterState state = draft.getState();
    for (TaskReport report : endReports) {
      JobState job = state.findJob(report.jobId());
      if (job == null || draft.countTaskUpdates() >= MAX_TASKS_PER_CHANGE) {
        continue;
      }
      TaskPlacement placement = job.getPlacement(report.task());
      if (!placement.isAssigned() || placement.epoch() != report.epoch()) {
        continue;
      }
      if (!job.isRunning() || job.getTopology().isDropped(report.task())) {
        draft.putTask(placement.permitAttempt().unassignStopped());
      } else if (report.state() == TaskState.STOPPED) {
        draft.putTask(createNextEpoch(placement));
      }
    }
  }

  /**
   * Completes a handover, unless the successor looks dead. Any other task restarts in place, unless
   * its worker is impaired.
   */
  private TaskPlacement createNextEpoch(TaskPlacement stopped) {
    Successor successor = stopped.successor();
    if (successor == null || !stopped.isHandingOver()) {
      return health.getImpairedSessions().contains(stopped.session())
          ? stopped.unassignStopped()
          : stopped.startNextEpoch(stopped.session(), stopped.loop());
    }
    return detector.isHealthy(successor.session())
        ? stopped.withSuccessor(null).startNextEpoch(successor.session(), successor.loop())
        : stopped.withSuccessor(null).startNextEpoch(stopped.session(), stopped.loop());
  }

  private void placeTasks(StateDraft draft, Predicate<TaskPlacement> isDeferred) {
    ClusterState state = draft.getState();
    if (!detector.hasObservedAllWorkers()
        || state.getJobs().stream().noneMatch(JobState::needsPlacement)) {
      return;
    }
    int startLimit = starts.computeStartLimit(state);
    // In an overload, leases lapse in turn, and a start must not favor the holders of the moment.
    IntPredicate isUsable =
        startLimit > 0 && starts.hasManyLapses() && !hasTaskToRecover(draft)
            ? detector::hasHadRecentLease
            : detector::isHealthy;
    List<WorkerSession> candidates =
        health.selectRecoveryTargets(listCandidates(state, isUsable), state);
    if (candidates.isEmpty() || (startLimit == 0 && !hasTaskToRecover(draft))) {
      return;
    }
    TaskPlacer placer = new TaskPlacer(state, candidates, loads);
    boolean isColdStart =
        !placer.hasLoadedCandidate()
            && candidates.stream().noneMatch(session -> detector.isSurvivor(session.id()));
    if (isColdStart && candidates.size() < state.getHeader().expectedWorkerCount()) {
      if (clock.getNanos() - lastJoinNanos < settings.joinSettleNanos()) {
        return;
      }
      draft.setExpectedWorkerCount(candidates.size());
    }
    if (isColdStart) {
      candidates.forEach(draft::settleSession);
    }
    int[] startCount = {0};
    placer
        .placeTasks(
            task ->
                !task.isAssigned()
                    && !isDeferred.test(task)
                    && (!starts.isStarting(task) || startCount[0]++ < startLimit),
            MAX_TASKS_PER_CHANGE)
        .forEach(draft::putTask);
  }

  /** Reads all placements, but not again for a state that has none to recover. */
  private boolean hasTaskToRecover(StateDraft draft) {
    ClusterState state = draft.getState();
    if (draft.isEmpty() && state.getVersion() == recoveredVersion) {
      return false;
    }
    boolean hasTask =
        state.getJobs().stream()
            .filter(JobState::needsPlacement)
            .flatMap(job -> job.listPlacements().stream())
            .anyMatch(task -> !task.isAssigned() && !starts.isStarting(task));
    if (draft.isEmpty() && !hasTask) {
      recoveredVersion = state.getVersion();
    }
    return hasTask;
  }

  /** Returns the sessions that may get tasks. */
  List<WorkerSession> listCandidates(ClusterState state) {
    return listCandidates(state, detector::isHealthy);
  }

  private List<WorkerSession> listCandidates(ClusterState state, IntPredicate isUsable) {
    List<WorkerSession> healthy =
        state.listActiveSessions().stream()
            .filter(session -> !session.isDraining() && isUsable.test(session.id()))
            .toList();
    return health.selectCandidates(healthy, state);
  }
}
