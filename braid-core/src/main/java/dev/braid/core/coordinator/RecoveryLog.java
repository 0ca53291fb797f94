package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Times the phases of the last recoveries that this coordinator has seen. It is not stored. */
final class RecoveryLog {
  /** Applies to planned moves and to failures separately, so that neither evicts the other. */
  private static final int MAX_RECOVERY_COUNT = 100;

  /** What a coordinator learns this soon after a gap may have happened during the gap. */
  private static final long CATCH_UP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Clock clock;
  private final FailureDetector detector;
  private final ReportTable reports;
  private final Deque<Entry> entries = new ArrayDeque<>();

  private long observedSinceNanos = Long.MIN_VALUE;

  private enum Phase {
    PLACED,
    FENCED,
    RESTORED,
    RUNNING,
    COMMITTED
  }

  private record Origin(int jobId, int sessionId, Recovery.Cause cause) {}

  private static final class Entry {
    final Recovery.Cause cause;
    final String workerId;
    final List<TaskPlacement> lostEpochs;
    final long startNanos;
    final long startWallMillis;
    final Deque<Phase> remainingPhases = new ArrayDeque<>(List.of(Phase.values()));
    final Map<Phase, Long> phaseMillis = new TreeMap<>();

    /** The tasks before this index have completed the first remaining phase. */
    int taskIndex;

    boolean hasExactTimes;

    Entry(
        Recovery.Cause cause,
        String workerId,
        List<TaskPlacement> lostEpochs,
        long startNanos,
        long startWallMillis) {
      this.cause = cause;
      this.workerId = workerId;
      this.lostEpochs = lostEpochs;
      this.startNanos = startNanos;
      this.startWallMillis = startWallMillis;
    }

    int getJobId() {
      return lostEpochs.get(0).jobId();
    }

    Recovery createRecovery() {
      return new Recovery(
          cause,
          workerId,
          lostEpochs.stream().map(TaskPlacement::task).toList(),
          startWallMillis,
          phaseMillis.getOrDefault(Phase.PLACED, Recovery.INCOMPLETE),
          phaseMillis.getOrDefault(Phase.FENCED, Recovery.INCOMPLETE),
          phaseMillis.getOrDefault(Phase.RESTORED, Recovery.INCOMPLETE),
          phaseMillis.getOrDefault(Phase.RUNNING, Recovery.INCOMPLETE),
          phaseMillis.getOrDefault(Phase.COMMITTED, Recovery.INCOMPLETE),
          hasExactTimes);
    }
  }

  RecoveryLog(Clock clock, FailureDetector detector, ReportTable reports) {
    this.clock = clock;
    this.detector = detector;
    this.reports = reports;
  }

  /** Declares that this coordinator has just been paused, or lacks a majority of its peers. */
  void recordObservationGap() {
    observedSinceNanos = clock.getNanos() + CATCH_UP_NANOS;
    entries.forEach(entry -> entry.hasExactTimes &= entry.remainingPhases.isEmpty());
  }

  /** Opens a recovery for the epochs that {@code change} ends. Call it before the detector. */
  void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {
    Map<Origin, List<TaskPlacement>> lostEpochs = new LinkedHashMap<>();
    for (TaskPlacement placement : change.tasks()) {
      JobState job = previous.findJob(placement.jobId());
      if (job == null || !job.isRunning()) {
        continue;
      }
      TaskPlacement old = job.getPlacement(placement.task());
      if (old.isAssigned()
          && (placement.epoch() > old.epoch() || !placement.isAssigned())
          && !job.getTopology().isDropped(old.task())) {
        Origin origin =
            new Origin(old.jobId(), old.session(), classifyCause(old, placement, job, current));
        lostEpochs.computeIfAbsent(origin, absent -> new ArrayList<>()).add(old);
      }
    }
    lostEpochs.forEach(
        (origin, epochs) -> {
          WorkerSession session = Objects.requireNonNull(previous.findSession(origin.sessionId()));
          addEntry(session, origin.cause(), epochs);
        });
    updatePhases(current);
  }

  /** Completes the phases that {@code state} and the reports show to be over. */
  void updatePhases(ClusterState state) {
    for (Entry entry : entries) {
      JobState job = state.findJob(entry.getJobId());
      if (job == null || !job.isRunning()) {
        entry.remainingPhases.clear();
      } else {
        advanceEntry(entry, job);
      }
    }
  }

  /**
   * Returns the job's recoveries, newest first, after those of held tasks, which have no new epoch
   * yet.
   */
  List<Recovery> listRecoveries(int jobId, ClusterState state) {
    Stream<Entry> heldTasks =
        reports.listHeldTasks(jobId, state).stream()
            .map(
                task ->
                    createEntry(
                        Objects.requireNonNull(state.findSession(task.session())),
                        Recovery.Cause.TASK_RESTART,
                        List.of(task)))
            .limit(MAX_RECOVERY_COUNT);
    return Stream.concat(heldTasks, entries.stream().filter(entry -> entry.getJobId() == jobId))
        .map(Entry::createRecovery)
        .toList();
  }

  private Recovery.Cause classifyCause(
      TaskPlacement old, TaskPlacement next, JobState job, ClusterState current) {
    if (!current.isSessionActive(old.session())) {
      return Recovery.Cause.WORKER_LOST;
    }
    return next.session() == old.session()
            && old.getSuccessorSession() != old.session()
            && !isEndedByRescale(old, job)
        ? Recovery.Cause.TASK_RESTART
        : Recovery.Cause.PLANNED_MOVE;
  }

  /** A split gives new epochs to a running parent and its children, and restarts their peers. */
  private boolean isEndedByRescale(TaskPlacement old, JobState job) {
    TaskReport report = reports.findReport(old);
    String cause = report == null ? null : report.cause();
    return cause == null
        ? job.getTopology().parallelism().rescale() != null
        : cause.equals(TaskReport.SPLIT_CAUSE);
  }

  private Entry createEntry(
      WorkerSession session, Recovery.Cause cause, List<TaskPlacement> epochs) {
    long startNanos =
        cause == Recovery.Cause.WORKER_LOST
            ? detector.getLastHeartbeatNanos(session.id())
            : reports.getStopNanos(epochs.get(0));
    Entry entry =
        new Entry(
            cause,
            session.getNode().id(),
            epochs,
            startNanos,
            clock.getWallMillis() - measureMillisSince(startNanos));
    entry.hasExactTimes =
        startNanos >= observedSinceNanos
            && (cause != Recovery.Cause.WORKER_LOST || detector.hasSentHeartbeat(session.id()));
    return entry;
  }

  private void addEntry(WorkerSession session, Recovery.Cause cause, List<TaskPlacement> epochs) {
    entries.addFirst(createEntry(session, cause, epochs));
    boolean isPlanned = cause == Recovery.Cause.PLANNED_MOVE;
    List<Entry> sameCategory =
        entries.stream()
            .filter(entry -> (entry.cause == Recovery.Cause.PLANNED_MOVE) == isPlanned)
            .toList();
    if (sameCategory.size() > MAX_RECOVERY_COUNT) {
      entries.remove(sameCategory.get(MAX_RECOVERY_COUNT));
    }
  }

  private void advanceEntry(Entry entry, JobState job) {
    while (!entry.remainingPhases.isEmpty()
        && hasCompleted(
            entry.remainingPhases.element(), entry.lostEpochs.get(entry.taskIndex), job)) {
      if (++entry.taskIndex == entry.lostEpochs.size()) {
        entry.taskIndex = 0;
        entry.phaseMillis.put(entry.remainingPhases.remove(), measureMillisSince(entry.startNanos));
      }
    }
  }

  private boolean hasCompleted(Phase phase, TaskPlacement lostEpoch, JobState job) {
    if (job.getTopology().isDropped(lostEpoch.task())) {
      return true;
    }
    TaskPlacement placement = job.getPlacement(lostEpoch.task());
    TaskReport report = reports.findReport(placement);
    TaskState state = report == null ? TaskState.RESTORING : report.state();
    boolean hasStarted = state == TaskState.CATCHING_UP || state.isPublishing();
    return switch (phase) {
      case PLACED -> placement.epoch() > lostEpoch.epoch();
      // A notice can start a task before its fence is stored.
      case FENCED -> placement.isFenced() || hasStarted;
      case RESTORED -> hasStarted;
      case RUNNING -> state.isPublishing();
      // A sink task publishes from its subscriptions on, before it has written a row.
      case COMMITTED -> lostEpoch.task().kind() != TaskKind.SINK || state == TaskState.RUNNING;
    };
  }

  private long measureMillisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(clock.getNanos() - startNanos);
  }
}
