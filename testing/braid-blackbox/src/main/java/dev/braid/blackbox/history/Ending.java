package dev.braid.blackbox.history;

/**
 * The last entry of a complete history.
 *
 * @param expectsConvergence false if the run broke an assumption on purpose, so that tasks must
 *     stop. The input topic is then not read back.
 */
public record Ending(long endMicros, boolean expectsConvergence) {}
