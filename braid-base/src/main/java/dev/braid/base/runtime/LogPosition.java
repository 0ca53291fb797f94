package dev.braid.base.runtime;

/** A Kafka offset, and the leader epoch of the record before it. */
public record LogPosition(long offset, int leaderEpoch) {
  public static final LogPosition NONE = new LogPosition(0, -1);
}
