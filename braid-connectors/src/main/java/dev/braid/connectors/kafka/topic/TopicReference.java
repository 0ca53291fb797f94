package dev.braid.connectors.kafka.topic;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation of a topic: a topic of the same name with another id is a different one.
 *
 * @param clusterId the id of the topic's Kafka cluster, or null if the job has not stored it
 */
public record TopicReference(
    String bootstrapServers, String name, Uuid id, @Nullable String clusterId) {
  public TopicReference(String bootstrapServers, String name, Uuid id) {
    this(bootstrapServers, name, id, null);
  }

  List<Node> listBootstrapNodes() {
    return parseBootstrapServers(bootstrapServers);
  }

  /** Parses {@code bootstrapServers} without resolving its host names. */
  public static List<Node> parseBootstrapServers(String bootstrapServers) {
    List<Node> nodes = new ArrayList<>();
    for (String entry : bootstrapServers.split(",", -1)) {
      String host = Utils.getHost(entry.strip());
      Integer port = Utils.getPort(entry.strip());
      if (host == null || port == null) {
        throw new IllegalArgumentException(
            "bootstrap_servers has the entry '" + entry + "', expected HOST:PORT");
      }
      nodes.add(new Node(-1, host, port));
    }
    return nodes;
  }

  /** Returns the partition's name for messages. */
  public String describePartition(int partition) {
    return "partition " + partition + " of topic '" + name + "'";
  }

  @Override
  public String toString() {
    return "topic '" + name + "'";
  }
}
