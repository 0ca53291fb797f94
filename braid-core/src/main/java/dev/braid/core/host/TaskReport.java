package dev.braid.core.host;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.FinalCheckpoint;
import org.jspecify.annotations.Nullable;

/**
 * A task's state after a transition.
 *
 * @param cause why the task ended, or null
 * @param diagnosis has a meaning only in the state {@link TaskState#FAILED}
 */
public record TaskReport(
    int jobId,
    TaskId task,
    int epoch,
    TaskState state,
    long restoredBytes,
    @Nullable String cause,
    Diagnosis diagnosis,
    FinalCheckpoint finalCheckpoint) {
  public TaskReport(
      int jobId,
      TaskId task,
      int epoch,
      TaskState state,
      long restoredBytes,
      @Nullable String cause) {
    this(
        jobId,
        task,
        epoch,
        state,
        restoredBytes,
        cause,
        Diagnosis.EXTERNAL,
        FinalCheckpoint.PENDING);
  }
}
