package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.Json;
import dev.braid.cli.client.BraidClient;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInfo;

/** Gives each test of a subclass a job that counts keys, and deletes it afterwards. */
abstract class CountingJobFixture {
  private static final String JOB_SQL =
      """
      CREATE SOURCE s (%2$s) WITH (bootstrap_servers = '${kafka}', topic = '%1$s');
      CREATE MATERIALIZED VIEW v %3$s;
      CREATE SINK r FROM v WITH (bootstrap_servers = '${kafka}', topic = '%1$s-results');""";

  final BraidScript braid;
  final Topics topics;
  final BraidClient client;

  /** Also the name of the input topic. */
  String job;

  String resultTopic;

  private final TestCluster cluster;

  CountingJobFixture(TestCluster cluster) {
    this.cluster = cluster;
    braid = cluster.getScript();
    topics = new Topics(cluster.readManifest().kafka());
    client = cluster.openWorkerClients().get(0);
  }

  @BeforeEach
  void chooseNames(TestInfo test) {
    job = "job-" + Integer.toHexString(test.getDisplayName().hashCode());
    resultTopic = job + "-results";
  }

  @AfterEach
  void deleteJob() {
    client.cancelJob(job, true);
  }

  void submitJob(int resultPartitionCount) throws Exception {
    submitJob(resultPartitionCount, "k VARCHAR", "AS SELECT k, COUNT(*) AS n FROM s GROUP BY k");
  }

  void submitJob(int resultPartitionCount, String columns, String viewDefinition) throws Exception {
    topics.createTopic(job, 1);
    topics.createTopic(resultTopic, resultPartitionCount);
    Files.writeString(
        braid.directory().resolve(job + ".sql"), JOB_SQL.formatted(job, columns, viewDefinition));
    braid.runCommand("submit", job + ".sql", "--parallelism", "2").expectSuccess();
  }

  void sendKeys(List<String> keys) throws Exception {
    topics.sendValues(job, 0, keys.stream().map(key -> "{\"k\":\"" + key + "\"}").toList());
  }

  /** Returns the first log segment of the topic's partition 0. */
  Path findLog(String topic) {
    return cluster
        .getDirectory()
        .resolve("kafka-0/data/" + topic + "-0/" + "0".repeat(20) + ".log");
  }

  /**
   * Cuts that segment while the broker is down. Its recovery drops a batch that the cut divides.
   */
  void truncateLog(String topic, long keptBytes) throws IOException {
    cluster.openNodes().killNode("kafka-0");
    try (FileChannel file = FileChannel.open(findLog(topic), StandardOpenOption.WRITE)) {
      file.truncate(keptBytes);
    }
    cluster.runClusterCommand("start-node", "kafka-0").expectSuccess();
  }

  /** Asserts that the refusal, the repair and the status all name the {@code loss}. */
  void acceptLoss(String loss, String... options) {
    List<String> arguments = new ArrayList<>(List.of("repair", job));
    arguments.addAll(List.of(options));
    assertThat(braid.runCommand(arguments.toArray(String[]::new)).expectFailure())
        .contains(loss, "--accept-loss");
    assertThat(client.getJob(job).path("accepted_gaps")).isEmpty();
    arguments.add("--accept-loss");
    assertThat(braid.runCommand(arguments.toArray(String[]::new)).expectSuccess()).contains(loss);
    assertThat(braid.runCommand("status", job).expectSuccess()).contains("Accepted gaps", loss);
  }

  void assertVersionsIncrease() throws IOException {
    Map<String, Long> versions = new HashMap<>();
    for (ConsumerRecord<String, String> record : topics.readRecords(resultTopic)) {
      long version = Json.MAPPER.readTree(record.value()).path("version").asLong();
      assertThat(version).as(record.value()).isGreaterThan(versions.getOrDefault(record.key(), 0L));
      versions.put(record.key(), version);
    }
  }
}
