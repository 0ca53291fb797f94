package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.braid.localkafka.KafkaBroker;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Resumes a released version's job whose result topic has the broker's default cleanup policy. */
class ResultTopicUpgradeIT {
  private static final String TOPIC = "seller-counters";
  private static final ConfigResource RESOURCE =
      new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);

  /** Denotes a partition's end in a request to delete records. */
  private static final long END_OFFSET = -1;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void topicBecomesCompactedAndGetsOnlyItsDeletedRowsAgain() throws Exception {
    BraidScript braid = new BraidScript(directory);
    KafkaBroker broker =
        StoredSample.unpackSample("version-2", directory.toRealPath().resolve("cluster"));
    Topics topics = new Topics(broker.getAddress().formatHostAndPort());
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", topics.kafka()))) {
      broker.start();
      broker.waitUntilReady();
      Map<String, String> expectedRows = readLastRows(topics);
      AlterConfigOp removal =
          new AlterConfigOp(new ConfigEntry("cleanup.policy", null), AlterConfigOp.OpType.DELETE);
      // The sample's broker has no retention. This one is finite, but deletes nothing by itself.
      AlterConfigOp retention =
          new AlterConfigOp(
              new ConfigEntry("log.retention.ms", "3000000000000"), AlterConfigOp.OpType.SET);
      ConfigResource allBrokers = new ConfigResource(ConfigResource.Type.BROKER, "");
      admin
          .incrementalAlterConfigs(
              Map.of(RESOURCE, List.of(removal), allBrokers, List.of(retention)))
          .all()
          .get();
      Polling.waitUntilAsserted(
          () ->
              assertThatCode(() -> topics.deleteRecords(TOPIC, Map.of(0, END_OFFSET)))
                  .doesNotThrowAnyException());
      assertThat(readLastRows(topics)).isNotEmpty().hasSizeLessThan(expectedRows.size());

      StoredSample.startCluster(braid);

      Polling.waitUntilAsserted(() -> assertThat(readLastRows(topics)).isEqualTo(expectedRows));
      // The owners restore the rows at the upgrade, independently of the coordinator's change.
      Polling.waitUntilAsserted(() -> assertThat(readCleanupPolicy(admin)).isEqualTo("compact"));
      // A cancellation waits for the rewrite that the coordinator requests too.
      braid.runCommand("cancel", "pollenfeed").expectSuccess();
      assertThat(readLastRows(topics)).isEqualTo(expectedRows);
      assertThat(topics.readRecords(TOPIC))
          .map(record -> removeTime(record.value()))
          .doesNotHaveDuplicates();
    } finally {
      braid.runCommand("cluster", "down", "--dir", "cluster");
      broker.stop();
    }
  }

  private static String readCleanupPolicy(Admin admin) {
    return admin
        .describeConfigs(List.of(RESOURCE))
        .all()
        .toCompletionStage()
        .toCompletableFuture()
        .join()
        .get(RESOURCE)
        .get("cleanup.policy")
        .value();
  }

  private static Map<String, String> readLastRows(Topics topics) {
    Map<String, String> rows = new HashMap<>(topics.readLastValues(TOPIC));
    rows.replaceAll((key, row) -> removeTime(row));
    return rows;
  }

  private static String removeTime(String row) {
    return row.replaceFirst(",\"complete_through\":[^,}]*", "");
  }
}
