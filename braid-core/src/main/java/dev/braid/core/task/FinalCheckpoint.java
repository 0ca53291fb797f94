package dev.braid.core.task;

/**
 * How far a task's checkpoints cover its output while its job is about to stop. Once every task of
 * the job reports {@link #COMPLETE}, a restart needs none of the input that the job has read.
 */
public enum FinalCheckpoint {
  /** No final checkpoint was requested, or the task has progress that is not saved. */
  PENDING,
  /** Both retained checkpoints hold all that the task has, but it waits for other tasks. */
  SAVED,
  /** They also cover all that any epoch has published. A source's receivers have saved it too. */
  COMPLETE,
  /** A source will also read on if another source of its partition has stopped later. */
  COMPLETE_WITHOUT_LAG,
  /** An owner has delivered its rows, except to sink tasks that reject them or confirm nothing. */
  DELIVERY_BLOCKED,
  /** The result topics also hold an owner's rows for all events before its cursors. */
  DELIVERED;

  public static FinalCheckpoint of(boolean isSaved, boolean coversOutput) {
    if (!isSaved) {
      return PENDING;
    }
    return coversOutput ? COMPLETE : SAVED;
  }
}
