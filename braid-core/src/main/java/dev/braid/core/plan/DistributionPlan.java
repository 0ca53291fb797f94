package dev.braid.core.plan;

/**
 * Keeps the keys that share their first {@code columnCount} columns on at most {@code bucketCount}
 * owners, and close together in each one's state.
 */
public record DistributionPlan(int columnCount, int bucketCount) {}
