package dev.braid.core.edge;

import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.CheckpointBudget;
import dev.braid.core.task.TaskContext;

/**
 * What a receiver's successor would replay. Deltas come from the sources' buffers. Offsets matter
 * only if their source is lost too, and advance for all receivers alike, so they are subject to the
 * job's {@link CheckpointBudget}. See journal/checkpoint-schedule.md.
 */
final class ReplayVolume {
  /** While every source has a backlog, a longer replay delays nothing that is fresh. */
  private static final int BACKLOG_REPLAY_FACTOR = 20;

  private final TaskContext context;
  private final Cursors cursors;
  private long capturedNanos;
  private long deltaCount;

  /**
   * The largest advance of a partition whose source is in this task's rack, or 0 if it is small.
   */
  private long rackAdvance;

  /** That rack's share of the workers, if {@link #rackAdvance} is positive. */
  private double rackWorkerShare;

  ReplayVolume(TaskContext context, Cursors cursors) {
    this.context = context;
    this.cursors = cursors;
    this.capturedNanos = context.getNanos();
  }

  /** Call it after the cursor of {@code partition} has advanced. */
  void recordFrame(int group, int partition, int frameDeltaCount) {
    deltaCount += frameDeltaCount;
    long advance = cursors.get(partition) - cursors.getCaptured(partition);
    if (advance <= Math.max(rackAdvance, context.getCheckpointBudget().getBackfillBudget())) {
      return;
    }
    JobPlacement placement = context.getPlacement();
    String rack = placement.getRack(context.getId());
    if (rack != null && rack.equals(placement.getRack(TaskId.ofSource(group, partition)))) {
      if (rackAdvance == 0) {
        rackWorkerShare = (double) placement.countWorkers(rack) / placement.countWorkers();
      }
      rackAdvance = advance;
    }
  }

  void recordCapture() {
    capturedNanos = context.getNanos();
    deltaCount = 0;
    rackAdvance = 0;
  }

  /** {@code hasBacklog} means that every source has one. */
  boolean isOverBudget(boolean hasBacklog) {
    CheckpointBudget budget = context.getCheckpointBudget();
    long maxVolume =
        hasBacklog
            ? BACKLOG_REPLAY_FACTOR * context.getSettings().replayBudget()
            : budget.getReplayBudget();
    if (deltaCount > maxVolume) {
      return true;
    }
    if (cursors.getLargestAdvance() <= maxVolume) {
      return false;
    }
    long elapsedNanos = context.getNanos() - capturedNanos;
    long totalAdvance = cursors.getTotalAdvance();
    return budget.permitsRound(totalAdvance, elapsedNanos)
        || (rackAdvance > maxVolume
            && budget.permitsRackRound(
                rackWorkerShare, (double) rackAdvance / (double) totalAdvance, elapsedNanos));
  }
}
