package dev.braid.blackbox.history;

/** The job's {@code expired_count}, from a status in which it was not null. */
public record ExpiredCountSample(long endMicros, long expiredCount) {}
