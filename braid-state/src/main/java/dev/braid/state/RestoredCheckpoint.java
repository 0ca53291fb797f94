package dev.braid.state;

/**
 * The checkpoint that a store was opened from.
 *
 * @param metadata what the task passed to {@link TaskStore#writeCheckpoint}
 * @param isNewest false if the store fell back from a newer, unreadable checkpoint
 */
public record RestoredCheckpoint(CheckpointId id, byte[] metadata, boolean isNewest) {
  /**
   * Returns whether this is the newest checkpoint of the epoch directly before {@code epoch}. Any
   * other one may be a backup, or a PUT that landed after a later epoch had started.
   */
  public boolean isLastBefore(int epoch) {
    return isNewest && id.epoch() == epoch - 1;
  }
}
