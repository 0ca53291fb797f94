package dev.braid.benchmarks.engine;

import dev.braid.benchmarks.cluster.ClusterOptions;
import java.util.Map;

/**
 * How an engine is started.
 *
 * @param cluster of its settings, peers take the counts, the heap and the JVM options
 * @param peerSettings override a peer's tuned settings
 */
public record EngineOptions(ClusterOptions cluster, Goal goal, Map<String, String> peerSettings) {
  /** What a peer is tuned for. Braid has the same settings for both. */
  public enum Goal {
    THROUGHPUT,
    FRESHNESS
  }
}
