package dev.braid.core.channel;

/**
 * How far the records of one partition have advanced in one view's event time.
 *
 * @param millis {@link dev.braid.state.Horizon#NO_TIME} while unknown
 * @param isIdle the partition has had no record for the idle timeout, and {@code millis} includes
 *     the time since its last one
 */
public record EventTime(long millis, boolean isIdle) {}
