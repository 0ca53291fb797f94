package dev.braid.core.connector;

/**
 * Why a reader gets no records.
 *
 * @param durationNanos the time since the first of the consecutive fetches that have failed
 * @param message the last failure, for people
 */
public record InputStall(Cause cause, long durationNanos, String message) {
  /** The kind of the last failure. */
  public enum Cause {
    /** The partition has no leader, or its leader does not answer. */
    UNREACHABLE,

    /** The broker has rejected the credentials, the permissions or the request. */
    REFUSED,

    /** The client exceeds a quota. */
    THROTTLED,
    /** The next record's Avro schema is neither in the store nor available from the registry. */
    SCHEMA_UNAVAILABLE
  }
}
