package dev.braid.blackbox.scenario;

import dev.braid.blackbox.cluster.ClusterSettings;

/** The size of a local cluster, its job and its load. */
public record RunSettings(
    ClusterSettings cluster, int partitionCount, int parallelism, int eventsPerSecond, long seed) {}
