package dev.braid.core.load;

/**
 * One task's smoothed use of its worker.
 *
 * @param key the key of the task's placement
 * @param loopCores the CPU time on its event loop, in seconds a second
 * @param totalCores that, its background work, and its part of the network and Kafka threads
 */
public record TaskLoad(long key, int loop, double loopCores, double totalCores, long stateBytes) {}
