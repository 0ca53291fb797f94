package dev.braid.blackbox.history;

/** The job's {@code rejected_count} in one reply. */
public record RejectedCountSample(long endMicros, long rejectedCount) {}
