package dev.braid.state;

/** The time by which a whole row expires. It is a pure function, which any thread may call. */
@FunctionalInterface
public interface RowTime {
  /** Returns {@link Long#MAX_VALUE} if the row that starts at {@code offset} must stay. */
  long getTime(long[] words, int offset);
}
