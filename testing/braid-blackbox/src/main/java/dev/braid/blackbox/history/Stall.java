package dev.braid.blackbox.history;

/**
 * How overloaded the recorder's machine was during about one second.
 *
 * @param delayMicros the longest delay of a timer
 * @param loadPerCore the load average of the last minute, divided by the cores
 */
public record Stall(long endMicros, long delayMicros, double loadPerCore) {}
