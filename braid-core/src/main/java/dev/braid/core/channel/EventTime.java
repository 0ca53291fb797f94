package dev.braid.core.channel;

/**
 * How far the records of one partition have advanced in one view's event time.
 *
 * @param millis {@link dev.braid.state.Horizon#NO_TIME} while unknown
 * @param lastOffset the offset of the last record, with or without a valid time, or {@link
 *     #NO_OFFSET} if this epoch of the source has read none. A change tells that the partition has
 *     received records.
 */
public record EventTime(long millis, long lastOffset) {
  public static final long NO_OFFSET = -1;
}
