package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.KeyPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Destroys checkpoints after Kafka has deleted the job's first records. */
class BackupIT extends CountingJobFixture {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1 --no-rebalance");

  private static final List<String> KEYS =
      IntStream.range(0, 50_000)
          .mapToObj(index -> index % 2 == 0 ? "hot" : "k" + index % 1000)
          .toList();

  BackupIT() {
    super(CLUSTER);
  }

  @Test
  void tasksRestoreTheirBackupsWhileKafkaHasTheInputAfterThem() throws Exception {
    submitJob(2);
    sendKeys(KEYS);
    waitForCounts(1);
    assertThat(braid.runCommand("backup", job).expectSuccess()).contains("have a new backup");
    sendKeys(KEYS);
    waitForCounts(2);
    topics.deleteRecords(job, Map.of(0, 40_000L));
    KeyPath path = client.getPath(job, "v", "hot");

    destroyCheckpoints(path.owner(), /* deletesObjects= */ false);
    destroyCheckpoints(path.partials().get(0), /* deletesObjects= */ true);
    destroyCheckpoints("source-0", /* deletesObjects= */ true);
    sendKeys(KEYS);

    waitForCounts(3);
    assertThat(client.listTasks(job)).filteredOn(task -> task.epoch() > 1).hasSize(3);
    assertThat(client.getJob(job).path("accepted_gaps")).isEmpty();

    braid.runCommand("cancel", job).expectSuccess();
    assertThat(braid.runCommand("backup", job).expectFailure()).contains("is cancelled");
    topics.deleteRecords(job, Map.of(0, 3L * KEYS.size()));
    for (Path file : listObjects("")) {
      Files.delete(file);
    }
    braid.runCommand("submit", job + ".sql").expectSuccess();
    sendKeys(KEYS);

    waitForCounts(4);
    assertVersionsIncrease();

    assertThat(getBackupDirectory()).isNotEmptyDirectory();
  }

  /** The fixture has cancelled the job with {@code --delete-state}. */
  @AfterAll
  static void assertBackupsAreDeleted() {
    Polling.waitUntilAsserted(() -> assertThat(getBackupDirectory()).doesNotExist());
  }

  private static Path getBackupDirectory() {
    return CLUSTER.getDirectory().resolve("storage/backups");
  }

  private void destroyCheckpoints(String task, boolean deletesObjects) throws IOException {
    int epoch = client.restartTask(job, task, Duration.ofDays(1));
    for (Path file : listObjects("-" + task)) {
      if (deletesObjects) {
        Files.deleteIfExists(file);
      } else {
        Files.write(file, new byte[64]);
      }
    }
    client.restartTask(job, task, Duration.ZERO);
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.listTasks(job))
                .anyMatch(
                    each -> each.id().equals(task) && each.epoch() > epoch && each.isRunning()));
  }

  private static List<Path> listObjects(String prefixSuffix) throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> directories = Files.walk(CLUSTER.getDirectory().resolve("storage/jobs"), 2)) {
      for (Path directory :
          directories.filter(each -> each.toString().endsWith(prefixSuffix)).toList()) {
        try (Stream<Path> entries = Files.list(directory)) {
          entries.filter(Files::isRegularFile).forEach(files::add);
        }
      }
    }
    assertThat(files).isNotEmpty();
    return files;
  }

  private void waitForCounts(int batchCount) {
    waitForCount("hot", 25_000L * batchCount);
    waitForCount("k1", 50L * batchCount);
  }

  private void waitForCount(String key, long count) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(topics.readLastValues(resultTopic).get(key))
                .contains("\"n\":" + count + ","));
  }
}
