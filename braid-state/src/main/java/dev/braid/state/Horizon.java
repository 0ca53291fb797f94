package dev.braid.state;

/** Declares that the keys whose time is at most {@code time} have expired. */
public record Horizon(KeyTime keyTime, long time) {
  /** Lies before the time of every key, and far enough from overflow for arithmetic. */
  public static final long NO_TIME = Long.MIN_VALUE / 4;

  public boolean isExpired(byte[] key, int offset, int length) {
    return keyTime.getTime(key, offset, length) <= time;
  }
}
