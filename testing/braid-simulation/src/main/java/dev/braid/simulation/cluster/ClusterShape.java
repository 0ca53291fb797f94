package dev.braid.simulation.cluster;

/**
 * The machines of a run.
 *
 * @param maxClockDrift the most by which a process's clock rate differs from 1
 */
public record ClusterShape(
    int workerCount, int loopCount, int rackCount, int coordinatorCount, double maxClockDrift) {}
