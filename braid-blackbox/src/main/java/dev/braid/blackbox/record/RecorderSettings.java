package dev.braid.blackbox.record;

import java.net.URI;
import java.util.Map;

/**
 * What to record.
 *
 * @param workerUrls the HTTP address of each worker, by its id
 * @param parallelism the number of aggregate tasks
 */
public record RecorderSettings(
    TrackedJob job,
    Map<String, URI> workerUrls,
    int partitionCount,
    int parallelism,
    int eventsPerSecond,
    long seed) {}
