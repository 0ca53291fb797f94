package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/** A job that counts one key's events. Its name is also that of its input topic. */
final class CountingJob {
  private static final String SQL =
      """
      CREATE SOURCE events (shop VARCHAR)
      WITH (connector = 'kafka', bootstrap_servers = '${input}', topic = '${name}', format = 'json');
      CREATE MATERIALIZED VIEW shops AS SELECT shop, COUNT(*) AS n FROM events GROUP BY shop;
      CREATE SINK results FROM shops
      WITH (connector = 'kafka', bootstrap_servers = '${output}', topic = '${name}-results');
      """;

  private final TestCluster cluster;
  private final String name;
  private final String sql;
  private int eventCount;

  CountingJob(TestCluster cluster, String name) throws IOException {
    this(cluster, name, "");
  }

  CountingJob(TestCluster cluster, String name, String extraStatements) throws IOException {
    this.sql = SQL + extraStatements;
    this.cluster = cluster;
    this.name = name;
    cluster.kafka.createTopic(name, 2, Map.of());
  }

  TestClient.Reply submitJob(TestClient client, String inputServers, String outputServers) {
    Map<String, String> parameters =
        Map.of("input", inputServers, "output", outputServers, "name", name);
    return client.post("/v1/jobs", Map.of("name", name, "sql", sql, "parameters", parameters));
  }

  String getRowPath() {
    return "/v1/jobs/" + name + "/views/shops/rows/a";
  }

  /** Writes one more event, and waits until each of {@code clients} reads the exact count. */
  void checkProgress(List<TestClient> clients) {
    cluster.produceRecords(name, eventCount++ % 2, List.of("{\"shop\": \"a\"}"));
    for (TestClient client : clients) {
      TestCluster.waitUntilAsserted(
          () -> assertThat(client.get(getRowPath()).text()).contains("\"n\":" + eventCount + ","));
    }
  }
}
