package dev.braid.blackbox.scenario;

import java.util.List;

/** The size of a local cluster, its job and its load. */
public record RunSettings(
    int workerCount,
    int brokerCount,
    int partitionCount,
    int parallelism,
    int eventsPerSecond,
    long seed,
    List<String> coordinatorOptions) {}
