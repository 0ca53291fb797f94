package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Limits the rate at which the tasks of a new or resumed job are placed. Every worker receives
 * every placement, on the connection that carries its grants, and every task reads the store.
 * Recoveries are not limited. See journal/store-budget.md.
 */
final class StartPacer {
  /** Tasks times workers in one change, and so 2,000 tasks at 2,000 workers. */
  private static final int MAX_DELIVERIES_PER_CHANGE = 4_000_000;

  /** 40,000 tasks on 2,000 workers wait for 8 s in all. */
  private static final long NANOS_PER_DELIVERY = 100;

  /** A smaller change is sent before the next one can be stored. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A new task lists its prefix and reads its backup's manifest: 5,000 reads a second. */
  private static final long NANOS_PER_NEW_TASK = 400_000;

  /** A resumed task also reads its checkpoint, and then downloads its runs. */
  private static final long NANOS_PER_RESUMED_TASK = 700_000;

  /** The reads of a smaller change are no burden for a store. */
  private static final int MIN_PACED_TASK_COUNT = 1000;

  /** A start continues at this pace even if its tasks cannot load. */
  private static final long LOAD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A change goes to few workers, which may take seconds while the store is idle. */
  private static final int MAX_LOADING_CHANGES = 3;

  private record LoadingChange(List<TaskPlacement> tasks, long deadlineNanos) {}

  private final Clock clock;
  private final ReportTable reports;

  /** The jobs that have tasks without a worker ever since their resumption. */
  private final Set<Integer> resumingJobIds = new TreeSet<>();

  /** The last large changes, until half of their tasks have loaded their checkpoints. */
  private final List<LoadingChange> loadingChanges = new ArrayList<>();

  private long nextReadNanos = Long.MIN_VALUE;
  private final ControlSettings settings;
  private final FailureDetector detector;
  private long nextStartNanos = Long.MIN_VALUE;
  private long lapseStartNanos = Clock.NEVER;

  StartPacer(Clock clock, ControlSettings settings, FailureDetector detector, ReportTable reports) {
    this.clock = clock;
    this.reports = reports;
    this.settings = settings;
    this.detector = detector;
  }

  void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {
    List<TaskPlacement> startedTasks =
        change.isSnapshot()
            ? List.of()
            : change.tasks().stream()
                .filter(task -> task.isAssigned() && wasWaitingForStart(previous, task))
                .toList();
    updateResumingJobs(previous, current);
    long nowNanos = clock.getNanos();
    long delayNanos =
        (long) startedTasks.size() * current.getSessions().size() * NANOS_PER_DELIVERY;
    if (delayNanos >= MIN_DELAY_NANOS) {
      nextStartNanos = nowNanos + delayNanos;
      lapseStartNanos = Clock.NEVER;
    }
    if (startedTasks.size() >= MIN_PACED_TASK_COUNT) {
      long readNanos =
          startedTasks.stream()
              .mapToLong(task -> task.epoch() == 1 ? NANOS_PER_NEW_TASK : NANOS_PER_RESUMED_TASK)
              .sum();
      // The time that the change took to be planned and stored counts, up to half of the delay.
      nextReadNanos = Math.max(nextReadNanos, nowNanos - readNanos / 2) + readNanos;
      if (loadingChanges.size() == MAX_LOADING_CHANGES) {
        loadingChanges.remove(0);
      }
      loadingChanges.add(new LoadingChange(startedTasks, nowNanos + LOAD_TIMEOUT_NANOS));
    }
  }

  /** Returns whether {@code task}, which has no worker, is subject to the limit. */
  boolean isStarting(TaskPlacement task) {
    return task.epoch() == 0 || resumingJobIds.contains(task.jobId());
  }

  /** Returns how many tasks may start now. */
  int computeStartLimit(ClusterState state) {
    return clock.getNanos() < Math.max(nextStartNanos, nextReadNanos)
            || isWaitingForLoads()
            || isWaitingForLeases(state)
        ? 0
        : MAX_DELIVERIES_PER_CHANGE / Math.max(1, state.getSessions().size());
  }

  /** Returns whether the last {@link #computeStartLimit} has found that many leases have lapsed. */
  boolean hasManyLapses() {
    return lapseStartNanos != Clock.NEVER;
  }

  private boolean wasWaitingForStart(ClusterState previous, TaskPlacement task) {
    TaskPlacement earlier = previous.findPlacement(task.getKey());
    return earlier == null || (!earlier.isAssigned() && isStarting(earlier));
  }

  /** A job that fits one change needs no pace. */
  private void updateResumingJobs(ClusterState previous, ClusterState current) {
    for (JobState job : current.getJobs()) {
      JobState earlier = previous.findJob(job.getId());
      if (earlier != null
          && !earlier.isRunning()
          && job.getTopology().countTasks() >= MIN_PACED_TASK_COUNT) {
        resumingJobIds.add(job.getId());
      }
    }
    resumingJobIds.removeIf(
        id -> {
          JobState job = current.findJob(id);
          return job == null || !job.needsPlacement();
        });
  }

  /** A slow store so gets fewer reads. */
  private boolean isWaitingForLoads() {
    loadingChanges.removeIf(
        change ->
            clock.getNanos() >= change.deadlineNanos()
                || 2 * change.tasks().stream().filter(this::isLoading).count()
                    <= change.tasks().size());
    return loadingChanges.size() == MAX_LOADING_CHANGES;
  }

  private boolean isLoading(TaskPlacement task) {
    TaskReport report = reports.findReport(task);
    return report == null || report.state() == TaskState.RESTORING;
  }

  /** While many leases have lapsed, the few other workers would get all tasks, and keep them. */
  private boolean isWaitingForLeases(ClusterState state) {
    long lapsedCount =
        state.listActiveSessions().stream()
            .map(WorkerSession::id)
            .filter(id -> detector.hasHadLease(id) && !detector.isHealthy(id))
            .count();
    if (lapsedCount <= 1 + state.getSessions().size() / 4) {
      lapseStartNanos = Clock.NEVER;
      return false;
    }
    lapseStartNanos = Math.min(lapseStartNanos, clock.getNanos());
    return clock.getNanos() - lapseStartNanos < settings.joinSettleNanos();
  }
}
