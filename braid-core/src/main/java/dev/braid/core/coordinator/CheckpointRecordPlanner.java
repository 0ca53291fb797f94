package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TaskPlacement;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * Stores the {@link CheckpointRecord}s that tasks report. Each write replaces the whole cluster
 * state, so records are collected for an interval that grows with the number of tasks.
 */
final class CheckpointRecordPlanner {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long INTERVAL_PER_TASK_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

  /** Covers a slow peer's lost write, its read of the state, and its next write. */
  private static final long MAX_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * The minimum interval is suspended this long after a restart, because the new epoch withholds
   * its sealed windows until its horizon is recorded.
   */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Clock clock;
  private final ReportTable reports;
  private long nextWriteNanos = Long.MIN_VALUE;
  private long recoveryEndNanos = Long.MIN_VALUE;

  /** When a peer first announced a write since the last change of the state. */
  private long firstNoticeNanos = Clock.NEVER;

  CheckpointRecordPlanner(Clock clock, ReportTable reports) {
    this.clock = clock;
    this.reports = reports;
  }

  /**
   * Defers records until the state changes. A peer whose write takes longer than their interval
   * would otherwise lose every compare-and-swap.
   */
  void handleWriteNotice() {
    firstNoticeNanos = Math.min(firstNoticeNanos, clock.getNanos());
  }

  void handleStateChange(ClusterState previous, StateChange change) {
    firstNoticeNanos = Clock.NEVER;
    if (change.tasks().stream().anyMatch(placement -> hasNewEpoch(placement, previous))) {
      recoveryEndNanos = clock.getNanos() + RECOVERY_NANOS;
    }
    if (change.tasks().stream().anyMatch(placement -> hasNewRecord(placement, previous))) {
      long taskCount =
          previous.getJobs().stream().mapToLong(job -> job.getTopology().countTasks()).sum();
      long minIntervalNanos = clock.getNanos() < recoveryEndNanos ? 0 : MIN_INTERVAL_NANOS;
      nextWriteNanos =
          clock.getNanos() + Math.max(minIntervalNanos, taskCount * INTERVAL_PER_TASK_NANOS);
    }
  }

  /** Adds the records that are due to {@code draft}, whose base is {@code state}. */
  void editDraft(StateDraft draft, ClusterState state) {
    boolean isPeerWriting =
        firstNoticeNanos != Clock.NEVER && clock.getNanos() - firstNoticeNanos < MAX_DEFERRAL_NANOS;
    if (clock.getNanos() < nextWriteNanos || (isPeerWriting && draft.isEmpty())) {
      return;
    }
    ClusterState edited = draft.getState();
    for (TaskPlacement request : reports.listCheckpointRecordRequests(state)) {
      TaskPlacement placement = edited.findPlacement(request.getKey());
      // A repair in the same draft starts the next epoch, and may lower its record.
      if (placement != null
          && placement.epoch() == request.epoch()
          && !isHorizonFrozen(edited, placement)) {
        draft.putTask(placement.withCheckpoints(request.checkpoints()));
      }
    }
  }

  private static boolean hasNewEpoch(TaskPlacement placement, ClusterState previous) {
    TaskPlacement earlier = previous.findPlacement(placement.getKey());
    return earlier != null && earlier.epoch() != placement.epoch();
  }

  private static boolean hasNewRecord(TaskPlacement placement, ClusterState previous) {
    TaskPlacement earlier = previous.findPlacement(placement.getKey());
    return earlier != null && !earlier.checkpoints().equals(placement.checkpoints());
  }

  /**
   * Returns whether the task is a parent whose recorded horizon divides its counts among the
   * children (R16).
   */
  private static boolean isHorizonFrozen(ClusterState state, TaskPlacement placement) {
    JobTopology job = Objects.requireNonNull(state.findJob(placement.jobId())).getTopology();
    return job.sealsWindows(placement.task())
        && job.parallelism().getModulus(placement.task()) < job.parallelism().aggregateCount();
  }
}
