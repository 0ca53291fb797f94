package dev.braid.core.host;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.TaskId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A task's state after a transition.
 *
 * @param cause why the task ended, or null
 * @param diagnosis has a meaning only in the state {@link TaskState#FAILED}
 * @param knownSinkCount the number of sinks in the task's copy of the job
 * @param needsHandover whether the task publishes, and needs a new epoch to feed an added sink or
 *     to widen its rows
 * @param preparedOwnerCount the target of the last rescale for whose next step the epoch has been
 *     ready, or 0 (R16). A child then needs none of its parent's objects.
 * @param checkpoints what the cluster state is to record of the task's checkpoints
 * @param resultLosses the losses that an owner has found, and the operator has yet to accept
 * @param layoutGeneration {@link dev.braid.core.job.JobTopology#getLayoutGeneration} at the start
 *     of the epoch
 */
public record TaskReport(
    int jobId,
    TaskId task,
    int epoch,
    TaskState state,
    long restoredBytes,
    @Nullable String cause,
    Diagnosis diagnosis,
    StopProgress stopProgress,
    int knownSinkCount,
    boolean needsHandover,
    int preparedOwnerCount,
    CheckpointRecord checkpoints,
    List<ResultLoss> resultLosses,
    int layoutGeneration) {
  /** The {@code cause} of a restart that a rescale needs. */
  public static final String SPLIT_CAUSE = "one of its aggregate tasks was split";

  /** Creates the report of an epoch whose view has no appended aggregates. */
  public TaskReport(
      int jobId,
      TaskId task,
      int epoch,
      TaskState state,
      long restoredBytes,
      @Nullable String cause,
      Diagnosis diagnosis,
      StopProgress stopProgress,
      int knownSinkCount,
      boolean needsHandover,
      int preparedOwnerCount,
      CheckpointRecord checkpoints,
      List<ResultLoss> resultLosses) {
    this(
        jobId,
        task,
        epoch,
        state,
        restoredBytes,
        cause,
        diagnosis,
        stopProgress,
        knownSinkCount,
        needsHandover,
        preparedOwnerCount,
        checkpoints,
        resultLosses,
        0);
  }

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
        StopProgress.NONE,
        0,
        false,
        0,
        CheckpointRecord.NONE,
        List.of());
  }

  public boolean needsRepair() {
    return state == TaskState.FAILED || !resultLosses.isEmpty();
  }

  public boolean hasCheckpointRecord() {
    return !checkpoints.equals(CheckpointRecord.NONE);
  }
}
