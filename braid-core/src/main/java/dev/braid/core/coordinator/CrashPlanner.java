package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage.CrashReport;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.CrashRecord;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Stores which tasks have ended a worker. Only a dying worker's own report counts, so a task is
 * never failed for sharing a worker or for losing machines. See journal/tasks-that-kill-workers.md.
 */
final class CrashPlanner {
  /** How long before or after the revocation of its session a report is expected. */
  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(15);

  private record TaskEpoch(long taskKey, int epoch) {}

  private record PendingReport(CrashReport report, long expiryNanos) {}

  private record AwaitedReport(int epoch, long deadlineNanos) {}

  /** One lost worker, which counts once for a job however many of its tasks are reported. */
  private record JobSession(int jobId, int session) {
    static JobSession fromReport(CrashReport report) {
      return new JobSession(report.jobId(), report.session());
    }
  }

  private final Clock clock;
  private final FailureDetector detector;
  private final Map<TaskEpoch, PendingReport> reportsByTaskEpoch = new LinkedHashMap<>();

  private final Map<Long, AwaitedReport> awaitedByTaskKey = new HashMap<>();

  /** The sessions with a stored report, each with the time until which more reports may arrive. */
  private final Map<JobSession, Long> expiryNanosByCountedSession = new HashMap<>();

  CrashPlanner(Clock clock, FailureDetector detector) {
    this.clock = clock;
    this.detector = detector;
  }

  void recordReport(CrashReport report) {
    TaskEpoch key =
        new TaskEpoch(TaskPlacement.packKey(report.jobId(), report.task()), report.epoch());
    if (report.isWithdrawal()) {
      reportsByTaskEpoch.remove(key);
    } else {
      reportsByTaskEpoch.put(
          key, new PendingReport(report, clock.getNanos() + REPORT_LIFETIME_NANOS));
    }
  }

  /**
   * Returns whether a task that has lost its worker should get no other yet. A worker with a full
   * heap is revoked seconds before it can report, so a task with a recent crash waits for that.
   */
  boolean isAwaitingReport(TaskPlacement task) {
    CrashRecord crash = task.crash();
    if (crash == null || crash.failsTask() || !crash.isRecent(clock.getWallMillis())) {
      return false;
    }
    maybeStartWait(task);
    AwaitedReport awaited = awaitedByTaskKey.get(task.getKey());
    return awaited != null
        && (crash.epoch() != task.epoch() || awaited.epoch() == task.epoch() - 1)
        && clock.getNanos() < awaited.deadlineNanos();
  }

  /** Starts the same waits as the coordinator that has stored {@code change}. */
  void handleChange(StateChange change) {
    change.tasks().stream().filter(task -> !task.isAssigned()).forEach(this::maybeStartWait);
    for (TaskPlacement task : change.tasks()) {
      if (task.crash() == null && task.isAssigned() && !task.isFenced()) {
        // Only a crash of this epoch makes the task wait for its predecessor's report.
        awaitedByTaskKey.put(
            task.getKey(),
            new AwaitedReport(task.epoch() - 1, clock.getNanos() + REPORT_LIFETIME_NANOS));
      }
    }
  }

  private void maybeStartWait(TaskPlacement task) {
    CrashRecord crash = task.crash();
    if (crash == null || crash.epoch() == task.epoch()) {
      return;
    }
    AwaitedReport awaited = awaitedByTaskKey.get(task.getKey());
    if (!task.isFenced() && (awaited == null || awaited.epoch() != task.epoch())) {
      awaitedByTaskKey.put(
          task.getKey(), new AwaitedReport(task.epoch(), clock.getNanos() + REPORT_LIFETIME_NANOS));
    }
  }

  /** Adds the reports of revoked sessions to {@code draft}, whose base is {@code state}. */
  void editDraft(StateDraft draft, ClusterState state) {
    updateCountedSessions(state);
    reportsByTaskEpoch.values().removeIf(pending -> isObsolete(pending, state));
    awaitedByTaskKey
        .entrySet()
        .removeIf(
            entry -> {
              TaskPlacement task = state.findPlacement(entry.getKey());
              return task == null
                  || (task.crash() == null && clock.getNanos() >= entry.getValue().deadlineNanos());
            });
    Set<JobSession> draftedSessions = new HashSet<>();
    for (PendingReport pending : reportsByTaskEpoch.values()) {
      CrashReport report = pending.report();
      JobState job = draft.getState().findJob(report.jobId());
      if (job != null
          && !draft.getState().isSessionActive(report.session())
          && (report.session() == WorkerSession.NONE
              || draftedSessions.add(JobSession.fromReport(report)))) {
        CrashRecord stored = job.getPlacement(report.task()).crash();
        CrashRecord crash =
            new CrashRecord(
                Math.max(report.epoch(), stored == null ? 0 : stored.epoch()),
                countRecentCrashes(job) + 1,
                clock.getWallMillis(),
                report.cause());
        draft.putTask(job.getPlacement(report.task()).withCrash(crash));
      }
    }
  }

  private void updateCountedSessions(ClusterState state) {
    expiryNanosByCountedSession.values().removeIf(expiryNanos -> clock.getNanos() >= expiryNanos);
    for (PendingReport pending : reportsByTaskEpoch.values()) {
      CrashReport report = pending.report();
      JobState job = state.findJob(report.jobId());
      if (job != null
          && report.session() != WorkerSession.NONE
          && !state.isSessionActive(report.session())
          && isStored(report, job)) {
        expiryNanosByCountedSession.put(
            JobSession.fromReport(report), clock.getNanos() + REPORT_LIFETIME_NANOS);
      }
    }
  }

  /** A job's tasks run the same code, so each does not get two attempts of its own. */
  private int countRecentCrashes(JobState job) {
    return job.listCrashes().stream()
        .filter(crash -> crash.isRecent(clock.getWallMillis()))
        .mapToInt(CrashRecord::crashCount)
        .max()
        .orElse(0);
  }

  /** Only a heartbeat expires a report, since the last worker's session outlives its process. */
  private boolean isObsolete(PendingReport pending, ClusterState state) {
    CrashReport report = pending.report();
    JobState job = state.findJob(report.jobId());
    return job == null
        || (state.isSessionActive(report.session())
            && detector.getLastHeartbeatNanos(report.session()) >= pending.expiryNanos())
        || expiryNanosByCountedSession.containsKey(JobSession.fromReport(report))
        || isStored(report, job);
  }

  private static boolean isStored(CrashReport report, JobState job) {
    CrashRecord stored = job.getPlacement(report.task()).crash();
    if (stored == null) {
      return false;
    }
    boolean isOvertaken = stored.epoch() == report.epoch() + 1 && stored.crashCount() == 1;
    return stored.epoch() >= report.epoch() && !isOvertaken;
  }
}
