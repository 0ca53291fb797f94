package dev.braid.blackbox.record;

import java.net.URI;
import java.time.Duration;
import java.util.Map;

/**
 * What to record.
 *
 * @param workerUrls the HTTP address of each worker, by its id
 * @param parallelism the number of aggregate tasks
 * @param batchTimeout how long a worker may wait for the owners of the keys that measure freshness
 */
public record RecorderSettings(
    TrackedJob job,
    Map<String, URI> workerUrls,
    int partitionCount,
    int parallelism,
    int eventsPerSecond,
    long seed,
    Duration batchTimeout) {
  public static final Duration DEFAULT_BATCH_TIMEOUT = Duration.ofMillis(100);
}
