package dev.braid.core.channel;

/**
 * How far the records of one partition have advanced in one view's event time.
 *
 * @param millis {@link dev.braid.state.Horizon#NO_TIME} while unknown
 * @param lastOffset the offset of the last record, with or without a valid time, or {@link
 *     #NO_OFFSET} if this epoch of the source has read none. A change tells that the partition has
 *     received records.
 * @param measuredNanos when the source requested the end offset that these values belong to, on its
 *     monotonic clock
 * @param sentNanos when the source sent these values, on the same clock
 */
public record EventTime(long millis, long lastOffset, long measuredNanos, long sentNanos) {
  public static final long NO_OFFSET = -1;
}
