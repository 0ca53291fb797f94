package dev.braid.benchmarks.freshness;

import java.util.Set;

/**
 * A measured interval, on {@link System#nanoTime}.
 *
 * @param name {@code steady}, or the fault at its start
 * @param affectedTasks the tasks that the fault hit
 * @param otherRestartCount the other tasks that got a new epoch, which P4 forbids
 * @param details further figures as {@code name=value} pairs, or the empty string
 */
record Window(
    String name,
    long startNanos,
    long endNanos,
    Set<String> affectedTasks,
    int otherRestartCount,
    String details) {}
