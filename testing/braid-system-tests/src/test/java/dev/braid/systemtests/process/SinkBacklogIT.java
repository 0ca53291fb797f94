package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import java.nio.file.Files;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A sink's worker dies while it writes far more keys than a worker's heap can hold. */
class SinkBacklogIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 192m --worker-threads 1");

  private static final String JOB = "backlog";
  private static final String RESULT_TOPIC = "backlog-results";
  private static final String SINK = "sink-r-0";
  private static final String JOB_SQL =
      """
      CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = '${kafka}', topic = 'backlog');
      CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) AS n FROM s GROUP BY k;
      CREATE SINK r FROM v WITH (bootstrap_servers = '${kafka}', topic = 'backlog-results');""";

  private static final int KEY_COUNT = 3_000_000;
  private static final String KEY_PREFIX = "k".repeat(50);

  private final BraidScript braid = CLUSTER.getScript();
  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final BraidClient client = CLUSTER.openNodes().openClient();

  @Test
  void survivorWritesEachRemainingRowOnce() throws Exception {
    topics.createTopic(JOB, 1);
    topics.createTopic(RESULT_TOPIC, 1);
    Files.writeString(braid.directory().resolve(JOB + ".sql"), JOB_SQL);
    braid.runCommand("submit", JOB + ".sql", "--parallelism", "2").expectSuccess();
    client.restartTask(JOB, SINK, Duration.ofMinutes(10));
    topics.sendCompressedValues(
        JOB, 1, KEY_COUNT, index -> "{\"k\":\"" + KEY_PREFIX + index + "\"}");
    List<String> lastKey = List.of(KEY_PREFIX + (KEY_COUNT - 1));
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getRows(JOB, "v", lastKey, Duration.ofSeconds(1)).get(0).row())
                .isNotNull());

    client.restartTask(JOB, SINK, Duration.ZERO);
    waitForEndOffset(0);
    // A request between the next wait and the kill could outlast the sink's remaining rows.
    String worker = findSink().worker();
    waitForEndOffset(KEY_COUNT / 2);
    CLUSTER.openNodes().killNode(worker);
    assertThat(topics.readEndOffset(RESULT_TOPIC))
        .as("end offset after the kill")
        .isLessThan(KEY_COUNT);

    waitForEndOffset(KEY_COUNT);
    Polling.waitUntilAsserted(() -> assertThat(countKeysWithOneRecord()).isEqualTo(KEY_COUNT));
    assertThat(CLUSTER.openWorkerClients()).as("running workers").hasSize(1);
  }

  private TaskInfo findSink() {
    return client.listTasks(JOB).stream()
        .filter(task -> task.id().equals(SINK))
        .findAny()
        .orElseThrow();
  }

  private void waitForEndOffset(long offset) {
    Polling.waitUntilAsserted(
        () -> assertThat(topics.readEndOffset(RESULT_TOPIC)).isGreaterThan(offset));
  }

  private int countKeysWithOneRecord() {
    BitSet writtenKeys = new BitSet();
    BitSet repeatedKeys = new BitSet();
    topics.visitRecords(
        RESULT_TOPIC,
        record -> {
          int index = Integer.parseInt(record.key().substring(KEY_PREFIX.length()));
          (writtenKeys.get(index) ? repeatedKeys : writtenKeys).set(index);
        });
    return writtenKeys.cardinality() - repeatedKeys.cardinality();
  }
}
