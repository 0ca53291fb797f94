package dev.braid.core.coordinator;

import org.jspecify.annotations.Nullable;

/**
 * The job that a cancellation names. Any other job with {@code jobName} is refused.
 *
 * @param uniqueName the job's instance, or null for the current one
 * @param resumeCount how often the job had been resumed, or null for the current count
 */
public record CancelTarget(
    String jobName, @Nullable String uniqueName, @Nullable Integer resumeCount) {}
