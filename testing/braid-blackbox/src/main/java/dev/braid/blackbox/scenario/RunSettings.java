package dev.braid.blackbox.scenario;

import dev.braid.blackbox.cluster.ClusterSettings;
import dev.braid.blackbox.record.Feature;
import java.util.Set;

/** The size of a local cluster, its job and its load. */
public record RunSettings(
    ClusterSettings cluster,
    int partitionCount,
    int parallelism,
    int eventsPerSecond,
    long seed,
    Set<Feature> features) {}
