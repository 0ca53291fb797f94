package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.Json;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.NodeRole;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Kills the broker, and cuts the end off a result partition's log before it starts again. */
class ResultTruncationIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 1 --coordinators 1 --worker-memory 256m --worker-threads 1");

  private static final String JOB_SQL =
      """
      CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = '${kafka}', topic = '%1$s');
      CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) AS n FROM s GROUP BY k;
      CREATE SINK r FROM v WITH (bootstrap_servers = '${kafka}', topic = '%1$s-results');""";

  private static final int ROUND_KEY_COUNT = 500;

  private final BraidScript braid = CLUSTER.getScript();
  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final BraidClient client = CLUSTER.openWorkerClients().get(0);
  private final Map<String, Long> expectedCounts = new HashMap<>();

  /** Also the name of the input topic. */
  private String job;

  private String resultTopic;

  @BeforeEach
  void submitJobAndWriteRows(TestInfo test) throws Exception {
    job = "job-" + Integer.toHexString(test.getDisplayName().hashCode());
    resultTopic = job + "-results";
    topics.createTopic(job, 1);
    topics.createTopic(resultTopic, 1);
    Files.writeString(braid.directory().resolve(job + ".sql"), JOB_SQL.formatted(job));
    braid.runCommand("submit", job + ".sql", "--parallelism", "2").expectSuccess();
    for (String prefix : List.of("a", "b", "a", "c")) {
      sendKeys(listKeys(prefix, ROUND_KEY_COUNT));
      waitUntilTopicIsExact();
    }
  }

  @AfterEach
  void deleteJob() {
    client.cancelJob(job, true);
  }

  @Test
  void lostRowsAreWrittenAgainWithAndWithoutFurtherInput() throws Exception {
    truncateResultPartition(0.4);
    waitUntilTopicIsExact();

    truncateResultPartition(0.7);
    sendKeys(listKeys("d", ROUND_KEY_COUNT));
    waitUntilTopicIsExact();

    assertThat(client.getJob(job).path("failures")).isEmpty();
  }

  @Test
  void lossIsFoundFromCheckpointsAfterThePartitionHasRegrown() throws Exception {
    client.cancelJob(job, false);
    Path log = findResultLog();
    long oldSizeBytes = Files.size(log);
    truncateResultPartition(0.4);
    for (String key : listKeys("regrown", 4 * ROUND_KEY_COUNT)) {
      expectedCounts.put(key, 1L);
    }
    // These stand for the rows of other owners, so that the job can stay down meanwhile.
    topics.sendRecords(resultTopic, listKeys("regrown", 4 * ROUND_KEY_COUNT), this::formatRow);
    assertThat(Files.size(log)).isGreaterThan(oldSizeBytes);

    braid.runCommand("submit", job + ".sql").expectSuccess();

    waitUntilTopicIsExact();
    URI worker = URI.create(CLUSTER.readManifest().listNodes(NodeRole.WORKER).get(0).url());
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getMetrics(worker))
                .containsPattern("braid_task_result_losses_total\\{.*" + job + ".*} [1-9]"));
  }

  private static List<String> listKeys(String prefix, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toList();
  }

  private void sendKeys(List<String> keys) throws Exception {
    topics.sendValues(job, 0, keys.stream().map(key -> "{\"k\":\"" + key + "\"}").toList());
    keys.forEach(key -> expectedCounts.merge(key, 1L, Long::sum));
  }

  private String formatRow(String key) {
    return "{\"k\":\"%s\",\"n\":%d,\"version\":%<d}".formatted(key, expectedCounts.get(key));
  }

  /** The broker's recovery drops the batch that the cut divides. */
  private void truncateResultPartition(double keptFraction) throws IOException {
    String broker = CLUSTER.readManifest().listNodes(NodeRole.KAFKA).get(0).id();
    Path log = findResultLog();
    CLUSTER.openNodes().killNode(broker);
    try (FileChannel channel = FileChannel.open(log, StandardOpenOption.WRITE)) {
      channel.truncate((long) (keptFraction * (double) channel.size()));
    }
    CLUSTER.runClusterCommand("start-node", broker).expectSuccess();
  }

  private Path findResultLog() {
    return CLUSTER
        .getDirectory()
        .resolve("kafka-0/data/" + resultTopic + "-0/" + "0".repeat(20) + ".log");
  }

  private void waitUntilTopicIsExact() throws IOException {
    Polling.waitUntilAsserted(
        () -> {
          Map<String, String> rows = topics.readLastValues(resultTopic);
          assertThat(
                  expectedCounts.keySet().stream()
                      .filter(key -> !formatRow(key).equals(rows.get(key)))
                      .count())
              .as("keys whose last row is missing or outdated")
              .isZero();
        });
    Map<String, Long> versions = new HashMap<>();
    for (ConsumerRecord<String, String> record : topics.readRecords(resultTopic)) {
      long version = Json.MAPPER.readTree(record.value()).path("version").asLong();
      assertThat(version).as(record.value()).isGreaterThan(versions.getOrDefault(record.key(), 0L));
      versions.put(record.key(), version);
    }
  }
}
