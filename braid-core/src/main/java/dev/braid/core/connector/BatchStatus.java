package dev.braid.core.connector;

/** What a partition has at the last offset of a {@link BatchChecksum}. */
public enum BatchStatus {
  /** The same batch, so the records before it are unchanged too. */
  PRESENT,
  /**
   * Another batch of the same or an earlier leader epoch, as after a restore of Kafka from an older
   * copy.
   */
  REPLACED,
  /** Nothing that can be compared: retention has deleted the offset, or the job has skipped it. */
  DELETED,
  /** A batch of a later leader epoch, an unreadable one, or none under a later leader. */
  INCOMPARABLE,
  /** No batch yet, and the leader could still write one in the same leader epoch. */
  MISSING
}
