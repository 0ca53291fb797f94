package dev.braid.connectors.kafka;

import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.common.config.TopicConfig;

/** How many replicas a topic's partitions have, and how many must have an acknowledged record. */
record Replication(int replicaCount, int minInSyncReplicas) {
  Replication {
    minInSyncReplicas = Math.min(minInSyncReplicas, replicaCount);
  }

  static Replication ofTopic(int replicaCount, Config config) {
    return new Replication(
        replicaCount,
        Integer.parseInt(config.get(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG).value()));
  }

  Replication raiseTo(Replication minimum) {
    return new Replication(
        Math.max(replicaCount, minimum.replicaCount),
        Math.max(minInSyncReplicas, minimum.minInSyncReplicas));
  }

  Replication removeReplica() {
    return new Replication(replicaCount - 1, minInSyncReplicas);
  }
}
