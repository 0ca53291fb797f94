package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.BraidClient;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A job that counts the payments of its own topic, and the payments that tests have sent to it. */
final class PaymentJob {
  static final String SQL =
      """
      CREATE SOURCE payments (shop VARCHAR NOT NULL)
      WITH (bootstrap_servers = '${kafka}', topic = '${topic}');
      CREATE MATERIALIZED VIEW shops AS SELECT shop, COUNT(*) AS total FROM payments GROUP BY shop;
      CREATE SINK results FROM shops WITH (bootstrap_servers = '${kafka}', topic = '${topic}-out');
      """;
  static final int PARTITION_COUNT = 2;
  private static final List<String> SHOPS =
      IntStream.range(0, 100).mapToObj(index -> "s-" + index).toList();

  private final TestCluster cluster;
  private final String name;
  private long sentCount;

  /** Creates the input topic, which has the job's name. */
  PaymentJob(TestCluster cluster, String name) throws Exception {
    this.cluster = cluster;
    this.name = name;
    openTopics().createTopic(name, PARTITION_COUNT);
  }

  /** Returns a job that has published its first 1,000 payments. */
  static PaymentJob startJob(TestCluster cluster, String name) throws Exception {
    PaymentJob job = new PaymentJob(cluster, name);
    job.submitJob(SQL).expectSuccess();
    job.sendPayments();
    job.assertExactTotals();
    return job;
  }

  BraidScript.Result submitJob(String sql, String... options) throws IOException {
    Files.writeString(cluster.getScript().directory().resolve(name + ".sql"), sql);
    return cluster
        .getScript()
        .runCommand(
            Stream.concat(
                    Stream.of("submit", name + ".sql", "--timeout=2m", "--set=topic=" + name),
                    Stream.of(options))
                .toArray(String[]::new));
  }

  /** Sends 1,000 payments, the same number to each partition. */
  void sendPayments() throws Exception {
    sendPayments(1000);
  }

  /** {@code paymentCount} must be a multiple of 200, so that all shops get the same number. */
  void sendPayments(int paymentCount) throws Exception {
    List<String> values =
        IntStream.range(0, paymentCount / PARTITION_COUNT)
            .mapToObj(index -> "{\"shop\":\"%s\"}".formatted(SHOPS.get(index % SHOPS.size())))
            .toList();
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      sentCount += openTopics().sendValues(name, partition, values).length;
    }
  }

  void deleteAllInput() throws Exception {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      openTopics().deleteRecords(name, Map.of(partition, sentCount / PARTITION_COUNT));
    }
  }

  /** Waits until reads and the result topic both count every payment once. */
  void assertExactTotals() {
    assertViewTotal("shops", sentCount);
    Polling.waitUntilAsserted(
        () ->
            assertThat(openTopics().readLastValues(name + "-out").values())
                .hasSameSizeAs(SHOPS)
                .allMatch(row -> row.contains("\"total\":" + sentCount / SHOPS.size() + ",")));
  }

  void assertViewTotal(String view, long expectedTotal) {
    BraidClient client = cluster.openNodes().openClient();
    Polling.waitUntilAsserted(
        () ->
            assertThat(
                    client.getRows(name, view, SHOPS, Duration.ofSeconds(1)).stream()
                        .mapToLong(
                            result ->
                                result.row() == null ? 0 : result.row().path("total").asLong())
                        .sum())
                .isEqualTo(expectedTotal));
  }

  private Topics openTopics() {
    return new Topics(cluster.readManifest().kafka());
  }
}
