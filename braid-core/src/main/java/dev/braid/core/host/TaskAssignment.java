package dev.braid.core.host;

import dev.braid.core.job.TaskId;

/**
 * One epoch of a task that an event loop is to run.
 *
 * @param isFenced whether every earlier epoch is fenced (R6); until then the task only loads and
 *     replays
 * @param isHandingOver whether the epoch is to stop as soon as that is cheap for its successor
 * @param stopRequestId names the request to stop the whole job, or is {@link
 *     StopProgress#NO_REQUEST}
 */
public record TaskAssignment(
    int jobId,
    TaskId task,
    int epoch,
    boolean isFenced,
    boolean isHandingOver,
    long stopRequestId) {
  public TaskAssignment(
      int jobId, TaskId task, int epoch, boolean isFenced, boolean isHandingOver) {
    this(jobId, task, epoch, isFenced, isHandingOver, StopProgress.NO_REQUEST);
  }

  public boolean needsFinalCheckpoint() {
    return stopRequestId != StopProgress.NO_REQUEST;
  }
}
