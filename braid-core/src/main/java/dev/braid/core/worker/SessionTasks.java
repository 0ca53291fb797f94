package dev.braid.core.worker;

import dev.braid.core.control.ControlMessage.TaskReports;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.host.PreloadAssignment;
import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.CrashRecord;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StopRecord;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The task epochs that are placed on one session, and their numbered reports. */
final class SessionTasks {
  private static final int MAX_CAUSE_LENGTH = 1000;

  private final int sessionId;
  private final Map<Long, LocalTask> tasks = new TreeMap<>();

  /** The last report of each task, by its number. */
  private final TreeMap<Long, TaskReport> reports = new TreeMap<>();

  /** The keys of the tasks whose successor is this session. */
  private final Set<Long> preloadKeys = new TreeSet<>();

  /** The sessions that a coordinator has declared fenced, ahead of the stored state. */
  private final Set<Integer> fencedSessionIds = new TreeSet<>();

  private final EarlySuccessorTable earlySuccessors = new EarlySuccessorTable();
  private long lastSequence;

  private static final class LocalTask {
    final TaskPlacement placement;
    long reportSequence;
    boolean isStarted;

    /**
     * Set once the job is seen cancelled, or the task dropped. The epoch never returns to an
     * assignment (R6).
     */
    boolean isWithdrawn;

    LocalTask(TaskPlacement placement) {
      this.placement = placement;
    }
  }

  SessionTasks(int sessionId) {
    this.sessionId = sessionId;
  }

  /** Takes note of the tasks that a change has placed here, or elsewhere. */
  void applyPlacements(List<TaskPlacement> placements) {
    for (TaskPlacement placement : placements) {
      if (placement.getSuccessorSession() == sessionId) {
        preloadKeys.add(placement.getKey());
      } else {
        preloadKeys.remove(placement.getKey());
      }
      LocalTask task = tasks.get(placement.getKey());
      boolean isLocal = placement.session() == sessionId;
      if (task != null && isLocal && task.placement.epoch() == placement.epoch()) {
        continue;
      }
      if (task != null) {
        removeTask(task);
      }
      if (isLocal) {
        tasks.put(placement.getKey(), new LocalTask(placement));
      }
    }
  }

  /** Returns whether a source or a sink task is placed on this session. */
  boolean hasKafkaTask() {
    return tasks.values().stream()
        .map(task -> task.placement.task().kind())
        .anyMatch(kind -> kind == TaskKind.SOURCE || kind == TaskKind.SINK);
  }

  boolean hasSource() {
    return tasks.values().stream()
        .anyMatch(task -> task.placement.task().kind() == TaskKind.SOURCE);
  }

  EarlySuccessorTable getEarlySuccessors() {
    return earlySuccessors;
  }

  /** Takes note that a session is fenced, and returns whether that is new. */
  boolean recordFence(int fencedSessionId, ClusterState state) {
    fencedSessionIds.removeIf(id -> state.findSession(id) == null);
    return fencedSessionIds.add(fencedSessionId);
  }

  /** Returns what each event loop is to run in {@code state}, and withdraws all other tasks. */
  List<List<TaskAssignment>> assignTasks(ClusterState state, int loopCount) {
    List<List<TaskAssignment>> loops = createLoopLists(loopCount);
    for (LocalTask task : List.copyOf(tasks.values())) {
      JobState job = state.findJob(task.placement.jobId());
      if (job == null) {
        removeTask(task);
      } else if (!job.isRunning()
          || job.getTopology().isDropped(task.placement.task())
          || job.getPlacement(task.placement.task()).isForcedToStop()) {
        withdrawTask(task);
      } else if (!task.isWithdrawn) {
        TaskPlacement current = job.getPlacement(task.placement.task());
        CrashRecord crash = current.crash();
        if (crash != null && crash.failsTask() && !task.isStarted) {
          refuseStart(task, current, crash, job.getTopology());
          continue;
        }
        if (!task.isStarted && StopOutcome.ofJob(job) != StopOutcome.PENDING) {
          // A new epoch could publish rows that the stored outcome does not cover.
          continue;
        }
        task.isStarted = true;
        loops
            .get(current.loop())
            .add(
                new TaskAssignment(
                    current.jobId(),
                    current.task(),
                    current.epoch(),
                    fencedSessionIds.containsAll(current.unfencedSessions()),
                    current.isHandingOver(),
                    getStopRequestId(job)));
      }
    }
    return loops;
  }

  /** Returns what each event loop is to preload in {@code state}. */
  List<List<PreloadAssignment>> assignPreloads(ClusterState state, int loopCount) {
    List<List<PreloadAssignment>> loops = createLoopLists(loopCount);
    earlySuccessors.addPreloads(state, loops);
    preloadKeys.removeIf(key -> state.findPlacement(key) == null);
    for (long key : preloadKeys) {
      TaskPlacement placement = Objects.requireNonNull(state.findPlacement(key));
      Successor successor = Objects.requireNonNull(placement.successor());
      JobState job = Objects.requireNonNull(state.findJob(placement.jobId()));
      if (job.isRunning() && !job.getTopology().isDropped(placement.task())) {
        loops
            .get(successor.loop())
            .add(new PreloadAssignment(placement.jobId(), placement.task(), successor.isStandby()));
      }
    }
    return loops;
  }

  /** Records a report, unless it concerns an epoch that is not placed here any more. */
  void recordReport(TaskReport report) {
    LocalTask task = tasks.get(TaskPlacement.packKey(report.jobId(), report.task()));
    if (task != null && task.placement.epoch() == report.epoch()) {
      reports.remove(task.reportSequence);
      task.reportSequence = ++lastSequence;
      reports.put(lastSequence, truncateCause(report));
    }
  }

  boolean hasTask(long taskKey) {
    return tasks.containsKey(taskKey);
  }

  int countTasks() {
    return tasks.size();
  }

  long getLastSequence() {
    return lastSequence;
  }

  TaskReports collectReports(long afterSequence) {
    return new TaskReports(
        sessionId,
        afterSequence,
        lastSequence,
        List.copyOf(reports.tailMap(afterSequence, false).values()));
  }

  private static long getStopRequestId(JobState job) {
    if (job.needsFinalCheckpoint()) {
      return StopProgress.CANCELLATION;
    }
    StopRecord stop = job.getDefinition().stop();
    return stop == null ? StopProgress.NO_REQUEST : stop.requestId();
  }

  private static <T> List<List<T>> createLoopLists(int loopCount) {
    return Stream.<List<T>>generate(ArrayList::new).limit(loopCount).toList();
  }

  /** Reports the epoch as failed, without running any of its code. */
  private void refuseStart(
      LocalTask task, TaskPlacement placement, CrashRecord crash, JobTopology job) {
    if (placement.isHandingOver()) {
      withdrawTask(task);
    } else if (task.reportSequence == 0) {
      String cause =
          "the job keeps ending worker processes, and this task ended %s. Remove the cause, then run `braid restart %s %s`"
              .formatted(crash.cause(), job.name(), job.getTaskName(placement.task()));
      recordReport(
          new TaskReport(
              placement.jobId(), placement.task(), placement.epoch(), TaskState.FAILED, 0, cause));
    }
  }

  private void withdrawTask(LocalTask task) {
    if (!task.isWithdrawn && !task.isStarted) {
      TaskPlacement placement = task.placement;
      recordReport(
          new TaskReport(
              placement.jobId(), placement.task(), placement.epoch(), TaskState.STOPPED, 0, null));
    }
    task.isWithdrawn = true;
  }

  private void removeTask(LocalTask task) {
    tasks.remove(task.placement.getKey());
    reports.remove(task.reportSequence);
  }

  private static TaskReport truncateCause(TaskReport report) {
    String cause = report.cause();
    if (cause == null || cause.length() <= MAX_CAUSE_LENGTH) {
      return report;
    }
    return new TaskReport(
        report.jobId(),
        report.task(),
        report.epoch(),
        report.state(),
        report.restoredBytes(),
        cause.substring(0, MAX_CAUSE_LENGTH));
  }
}
