package dev.braid.localkafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;

/** The configuration of a node that is both a broker and a controller. */
final class BrokerSettings {
  private static final int MAX_REPLICA_COUNT = 3;

  private BrokerSettings() {}

  static Properties createProperties(Path dataDirectory, List<BrokerAddress> cluster, int nodeId) {
    BrokerAddress address = cluster.get(nodeId);
    int replicaCount = Math.min(cluster.size(), MAX_REPLICA_COUNT);
    String replicationFactor = Integer.toString(replicaCount);
    String minInSyncReplicas = Integer.toString(replicaCount / 2 + 1);
    String listeners =
        "PLAINTEXT://%s,CONTROLLER://%s"
            .formatted(address.formatHostAndPort(), address.formatControllerHostAndPort());

    Properties settings = new Properties();
    settings.setProperty("process.roles", "broker,controller");
    settings.setProperty("node.id", Integer.toString(nodeId));
    settings.setProperty("controller.quorum.voters", formatVoters(cluster));
    settings.setProperty("controller.listener.names", "CONTROLLER");
    settings.setProperty("listeners", listeners);
    settings.setProperty("advertised.listeners", listeners);
    settings.setProperty("log.dirs", dataDirectory.toString());
    settings.setProperty("auto.create.topics.enable", "false");

    settings.setProperty("default.replication.factor", replicationFactor);
    settings.setProperty("offsets.topic.replication.factor", replicationFactor);
    settings.setProperty("transaction.state.log.replication.factor", replicationFactor);
    settings.setProperty("min.insync.replicas", minInSyncReplicas);
    settings.setProperty("transaction.state.log.min.isr", minInSyncReplicas);

    // The internal topics are created on first use, which takes longer with more partitions.
    settings.setProperty("offsets.topic.num.partitions", replicationFactor);
    settings.setProperty("transaction.state.log.num.partitions", Integer.toString(cluster.size()));
    settings.setProperty("group.initial.rebalance.delay.ms", "0");
    // A transaction's first write waits this long if the previous markers are still being written.
    settings.setProperty("add.partitions.to.txn.retry.backoff.ms", "2");
    settings.setProperty("socket.send.buffer.bytes", "-1");
    settings.setProperty("socket.receive.buffer.bytes", "-1");
    settings.setProperty("replica.socket.receive.buffer.bytes", "-1");
    settings.setProperty("log.segment.delete.delay.ms", "1000");
    if (cluster.size() > 1) {
      // A broker forwards nothing for this long after the active controller has gone silent. The
      // value equals broker.session.timeout.ms, which Kafka's own failover takes.
      settings.setProperty("controller.socket.timeout.ms", "9000");
    }
    return settings;
  }

  /** Derives the id from the addresses, so that brokers on separate machines agree on it. */
  static String deriveClusterId(List<BrokerAddress> cluster) {
    UUID hash = UUID.nameUUIDFromBytes(formatVoters(cluster).getBytes(UTF_8));
    return new Uuid(hash.getMostSignificantBits(), hash.getLeastSignificantBits()).toString();
  }

  private static String formatVoters(List<BrokerAddress> cluster) {
    return IntStream.range(0, cluster.size())
        .mapToObj(nodeId -> nodeId + "@" + cluster.get(nodeId).formatControllerHostAndPort())
        .collect(joining(","));
  }
}
