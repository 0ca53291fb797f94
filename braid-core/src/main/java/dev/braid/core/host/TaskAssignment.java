package dev.braid.core.host;

import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.job.TaskId;
import org.jspecify.annotations.Nullable;

/**
 * One epoch of a task that an event loop is to run.
 *
 * @param isFenced whether every earlier epoch is fenced (R6); until then the task only loads and
 *     replays
 * @param isHandingOver whether the epoch is to stop as soon as that is cheap for its successor
 * @param stopRequestId names the request to stop the whole job, or is {@link
 *     StopProgress#NO_REQUEST}
 * @param isInheritedPositionKnown false while a source awaits the coordinators' replies (R7)
 * @param inheritedPosition the last batch that a source's earlier epochs have reported, or null
 */
public record TaskAssignment(
    int jobId,
    TaskId task,
    int epoch,
    boolean isFenced,
    boolean isHandingOver,
    long stopRequestId,
    boolean isInheritedPositionKnown,
    @Nullable SourceChecksum inheritedPosition) {
  public TaskAssignment(
      int jobId,
      TaskId task,
      int epoch,
      boolean isFenced,
      boolean isHandingOver,
      long stopRequestId) {
    this(jobId, task, epoch, isFenced, isHandingOver, stopRequestId, true, null);
  }

  public TaskAssignment(
      int jobId, TaskId task, int epoch, boolean isFenced, boolean isHandingOver) {
    this(jobId, task, epoch, isFenced, isHandingOver, StopProgress.NO_REQUEST);
  }

  public TaskAssignment withInheritedPosition(boolean isKnown, @Nullable SourceChecksum position) {
    return new TaskAssignment(
        jobId, task, epoch, isFenced, isHandingOver, stopRequestId, isKnown, position);
  }

  /** Returns whether the epoch may send frames. */
  public boolean permitsStart() {
    return isFenced && isInheritedPositionKnown;
  }

  public boolean needsFinalCheckpoint() {
    return stopRequestId != StopProgress.NO_REQUEST;
  }
}
