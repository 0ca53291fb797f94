package dev.braid.core.host;

import dev.braid.core.job.TaskId;

/**
 * A task that runs on another worker, and whose next epoch may run on this one.
 *
 * @param isStandby whether that happens only after a failure, so that refreshes are rare
 * @param earlyEpoch the next epoch if the task's worker is silent, so that it starts to load and
 *     replay now, and otherwise 0
 */
public record PreloadAssignment(int jobId, TaskId task, boolean isStandby, int earlyEpoch) {
  public PreloadAssignment(int jobId, TaskId task, boolean isStandby) {
    this(jobId, task, isStandby, 0);
  }

  public boolean isEarlyLoad() {
    return earlyEpoch > 0;
  }
}
