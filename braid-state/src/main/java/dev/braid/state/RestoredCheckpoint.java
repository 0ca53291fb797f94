package dev.braid.state;

/**
 * The checkpoint that a store was opened from.
 *
 * @param metadata what the task passed to {@link TaskStore#writeCheckpoint}
 * @param isNewest false if the store fell back from a newer, unreadable checkpoint
 */
public record RestoredCheckpoint(CheckpointId id, byte[] metadata, boolean isNewest) {}
