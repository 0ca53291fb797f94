package dev.braid.blackbox.history;

/** A timer of the recorder that fired late, which shows that its machine was overloaded. */
public record Stall(long endMicros, long delayMicros) {}
