package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.NodeRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Records that only some views can use, in the shapes that producers send. */
class IrregularRecordsIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 1 --coordinators 1 --worker-memory 512m --worker-threads 1");

  private static final String JOB_TEXT =
      """
      CREATE SOURCE s (ts TIMESTAMP(3), shop VARCHAR(255), amount_cents BIGINT, qty SMALLINT, year INT)
      WITH (bootstrap_servers = '${kafka}', topic = 'payments');
      CREATE MATERIALIZED VIEW revenue AS SELECT shop, SUM(amount_cents) AS cents FROM s GROUP BY shop;
      CREATE MATERIALIZED VIEW prices AS SELECT shop, MIN(amount_cents / qty) FROM s GROUP BY shop;
      CREATE MATERIALIZED VIEW recent AS SELECT window_start, SUM(amount_cents) AS cents
      FROM HOP(s, ts, INTERVAL '1' MINUTE, INTERVAL '2' MINUTE) GROUP BY window_start;
      """;
  private static final String ADDED_VIEW =
      "CREATE MATERIALIZED VIEW numbered AS SELECT CAST(shop AS BIGINT) AS id FROM s GROUP BY 1;";
  private static final List<String> RECORDS =
      Stream.of(
              "\0\0\0\0\7{'shop':'a','amount_cents':1000,'qty':1,'ts':1799236800}",
              "{'Shop':'a','AMOUNT_CENTS':1e3,'qty':0,'ts':'2027-01-06 12:00:00 UTC'}",
              "{'schema':null,'payload':{'shop':'a','amount_cents':1000,'qty':2.0}}",
              "{'shop':'a','amount_cents':999.9999999999999,'qty':1,'ts':1799236800000000}",
              "{'data':{'shop':'a'}}",
              "shop=a")
          .map(record -> record.replace('\'', '"'))
          .toList();
  private static final int COPIES_PER_PARTITION = 5000;

  private final BraidScript braid = CLUSTER.getScript();
  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());

  @Test
  void submissionNamesTheInputThatKafkaHasDeleted() throws Exception {
    topics.createTopic("trimmed", 2);
    topics.sendValues("trimmed", 0, Collections.nCopies(10, "{\"shop\":\"a\"}"));
    topics.deleteRecords("trimmed", Map.of(0, 7L));
    Files.writeString(
        braid.directory().resolve("trimmed.sql"),
        """
        CREATE SOURCE s (shop VARCHAR) WITH (bootstrap_servers = '${kafka}', topic = 'trimmed');
        CREATE MATERIALIZED VIEW shops AS SELECT shop, COUNT(*) FROM s GROUP BY shop;
        """);

    assertThat(submitJob("submit", "trimmed.sql"))
        .containsExactly(
            "warning: Kafka has deleted the first 7 offsets of topic 'trimmed', in 1 of 2 partitions,"
                + " so the new views do not count those records");
    braid.runCommand("cancel", "trimmed", "--delete-state").expectSuccess();
  }

  @Test
  void eachViewCountsWhatItCanUseAndReportsTheRestOnceThroughCrashes() throws Exception {
    topics.createTopic("payments", 2);
    sendRecords(0);
    Path jobFile = Files.writeString(braid.directory().resolve("pay.sql"), JOB_TEXT);

    assertThat(submitJob("submit", "pay.sql"))
        .hasSize(2)
        .anyMatch(line -> line.matches("warning: 501 of 1000 .* for view recent; .*"))
        .contains(
            "warning: none of 1000 sampled records of topic 'payments' has a field for column year");
    Files.writeString(jobFile, JOB_TEXT + ADDED_VIEW);
    assertThat(submitJob("submit", "pay.sql", "--update"))
        .anyMatch(line -> line.contains("are rejected for view numbered"));
    Polling.waitUntilAsserted(() -> assertCounts(COPIES_PER_PARTITION));
    Polling.waitUntilAsserted(
        () ->
            assertThat(readWorkerLog())
                .containsPattern("WARN.*Job pay has \\d+ rejected records.*of partition 0: ")
                .containsPattern(
                    "WARN.*Job pay has \\d+ records with none of the declared fields"));

    Polling.waitUntilAsserted(
        () ->
            assertThat(getMetrics())
                .containsPattern("braid_task_checkpoints_total\\{.*source\"} [1-9]"));
    CLUSTER.openNodes().findProcess("worker-0").orElseThrow().destroyForcibly();
    sendRecords(1);
    Polling.waitUntilAsserted(
        () -> assertThat(CLUSTER.openNodes().findProcess("worker-0")).isEmpty());
    CLUSTER.runClusterCommand("start-node", "worker-0").expectSuccess();

    Polling.waitUntilAsserted(() -> assertCounts(2 * COPIES_PER_PARTITION));
    assertThat(getMetrics())
        .contains(
            "braid_view_rejected_records{job_name=\"pay\",view=\"prices\"} 20000",
            "braid_view_rejected_records{job_name=\"pay\",view=\"numbered\"} 50000");
    assertThat(braid.runCommand("status", "pay").expectSuccess())
        .contains("Records with none of the declared fields: 10000")
        .containsPattern("recent +30000");
  }

  @Test
  void secondsBesideNumbersOfNoUnitAreRefusedAtSubmission() throws Exception {
    topics.createTopic("early-times", 1);
    topics.sendValues("early-times", 0, List.of("{\"ts\":900000000}", "{\"ts\":1000000000}"));
    Files.writeString(
        braid.directory().resolve("early.sql"), JOB_TEXT.replace("payments", "early-times"));

    assertThat(braid.runCommand("submit", "early.sql").errors())
        .contains("topic 'early-times', column ts mixes", "timestamp_unit");
    assertThat(braid.runCommand("status").expectSuccess()).doesNotContain("early");
  }

  private void sendRecords(int partition) throws Exception {
    topics.sendValues(
        "payments",
        partition,
        Collections.nCopies(COPIES_PER_PARTITION, RECORDS).stream().flatMap(List::stream).toList());
  }

  /** Returns the command's warnings. */
  private List<String> submitJob(String... arguments) {
    BraidScript.Result result = braid.runCommand(arguments);
    result.expectSuccess();
    return result.errors().lines().filter(line -> line.startsWith("warning:")).toList();
  }

  private static void assertCounts(long copyCount) {
    BraidClient client = CLUSTER.openWorkerClients().get(0);
    JsonNode status = client.getJob("pay");
    Map<String, Long> countsByView = new HashMap<>();
    for (JsonNode view : status.path("view_rejections")) {
      countsByView.put(view.path("view").asText(), view.path("rejected_count").asLong());
    }
    assertThat(readCents(client, "revenue", "a")).isEqualTo(4000 * copyCount);
    assertThat(readCents(client, "recent", 1799236800000L)).isEqualTo(3000 * copyCount);
    assertThat(countsByView)
        .isEqualTo(
            Map.of(
                "revenue",
                copyCount,
                "prices",
                2 * copyCount,
                "recent",
                3 * copyCount,
                "numbered",
                5 * copyCount));
    assertThat(status.path("rejected_count_is_current").asBoolean()).isTrue();
    // The first views reject four of the records, and the added view also rejects the other two.
    assertThat(status.path("rejected_count").asLong()).isEqualTo(6 * copyCount);
    assertThat(status.path("unmatched_count").asLong()).isEqualTo(copyCount);
  }

  private static long readCents(BraidClient client, String view, Object key) {
    JsonNode row = client.getRows("pay", view, List.of(key), Duration.ofSeconds(1)).get(0).row();
    return row == null ? 0 : row.path("cents").asLong();
  }

  private static String getMetrics() {
    URI worker = URI.create(CLUSTER.readManifest().listNodes(NodeRole.WORKER).get(0).url());
    return CLUSTER.openWorkerClients().get(0).getMetrics(worker);
  }

  private static String readWorkerLog() {
    try {
      return Files.readString(CLUSTER.getDirectory().resolve("logs/worker-0.log"));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
