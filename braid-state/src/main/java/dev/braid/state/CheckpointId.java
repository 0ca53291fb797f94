package dev.braid.state;

/**
 * Names a checkpoint of one task. A later epoch's checkpoints order after all of an earlier one's.
 */
public record CheckpointId(int epoch, long sequence) implements Comparable<CheckpointId> {
  @Override
  public int compareTo(CheckpointId other) {
    int order = Integer.compare(epoch, other.epoch);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }
}
