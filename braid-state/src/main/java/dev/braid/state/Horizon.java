package dev.braid.state;

import org.jspecify.annotations.Nullable;

/**
 * Declares that the keys whose time is at most {@code time} have expired.
 *
 * @param rowTime if not null, the time is that of the key's row. The store may then forget all
 *     changes of the key up to some point, if the row had expired at that point. It keeps later
 *     ones.
 */
public record Horizon(KeyTime keyTime, @Nullable RowTime rowTime, long time) {
  /** Lies before the time of every key, and far enough from overflow for arithmetic. */
  public static final long NO_TIME = Long.MIN_VALUE / 4;

  public Horizon(KeyTime keyTime, long time) {
    this(keyTime, null, time);
  }

  public static Horizon ofRows(RowTime rowTime, long time) {
    return new Horizon((key, offset, length) -> Long.MAX_VALUE, rowTime, time);
  }

  /** Returns whether the whole row that starts at {@code offset} has expired by its own time. */
  public boolean isRowExpired(long[] words, int offset) {
    return rowTime != null && rowTime.getTime(words, offset) <= time;
  }

  public boolean isExpired(byte[] key, int offset, int length) {
    return keyTime.getTime(key, offset, length) <= time;
  }
}
