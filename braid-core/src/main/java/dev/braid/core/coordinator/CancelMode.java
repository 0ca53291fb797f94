package dev.braid.core.coordinator;

/** What a cancellation does with the job's state. */
public enum CancelMode {
  /** Keeps it, after final checkpoints that cover all that the job has published. */
  CHECKPOINT,
  /** Keeps the checkpoints that exist, and does not wait for others. */
  FORCE,
  DELETE_STATE
}
