package dev.braid.core.host;

import dev.braid.core.job.TaskId;

/**
 * One epoch of a task that an event loop is to run.
 *
 * @param isFenced whether every earlier epoch is fenced (R6); until then the task only loads and
 *     replays
 * @param isHandingOver whether the epoch is to stop as soon as that is cheap for its successor
 * @param needsFinalCheckpoint whether the whole job is about to stop
 */
public record TaskAssignment(
    int jobId,
    TaskId task,
    int epoch,
    boolean isFenced,
    boolean isHandingOver,
    boolean needsFinalCheckpoint) {
  public TaskAssignment(
      int jobId, TaskId task, int epoch, boolean isFenced, boolean isHandingOver) {
    this(jobId, task, epoch, isFenced, isHandingOver, false);
  }
}
