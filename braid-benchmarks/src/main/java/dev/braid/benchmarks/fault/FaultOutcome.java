package dev.braid.benchmarks.fault;

import java.util.Set;

/**
 * What a fault did.
 *
 * @param failedTasks the tasks that must get a new epoch
 * @param details further figures as {@code name=value} pairs, or the empty string
 */
public record FaultOutcome(Set<String> failedTasks, String details) {}
