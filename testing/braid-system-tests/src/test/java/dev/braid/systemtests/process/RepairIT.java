package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.braid.cli.Deadline;
import dev.braid.cli.client.KeyPath;
import dev.braid.cli.client.TaskInfo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Stops tasks in the ways that one broker allows, and follows the advice of their messages. */
class RepairIT extends CountingJobFixture {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1 --no-rebalance");

  RepairIT() {
    super(CLUSTER);
  }

  @BeforeEach
  void startJob() throws Exception {
    submitJob(2);
  }

  @Test
  void rebuildIsExactUntilKafkaHasDeletedRecords() throws Exception {
    List<String> keys =
        IntStream.range(0, 150_000)
            .mapToObj(index -> index % 2 == 0 ? "hot" : "k" + index % 1000)
            .toList();
    sendKeys(keys);
    waitForCount("k1", 150);
    KeyPath path = client.getPath(job, "v", "hot");
    for (String task : List.of(path.owner(), path.partials().get(0), "source-0")) {
      corruptObjects(task);
      waitForFailure("is readable", "run `braid repair " + job + "`");

      assertThat(braid.runCommand("repair", job).expectSuccess())
          .containsPattern(task + " +rebuild");
    }
    sendKeys(keys);
    waitForCount("hot", 150_000);
    waitForCount("k1", 300);
    assertThat(client.listTasks(job)).filteredOn(task -> task.epoch() > 1).hasSize(3);
    assertVersionsIncrease();

    topics.deleteRecords(job, Map.of(0, 300_000L));
    corruptObjects(client.getPath(job, "v", "new").owner());
    waitForFailure("is readable");
    assertThat(braid.runCommand("repair", job, "--accept-loss").expectFailure())
        .contains("cannot continue without lowering", "--from " + job + " --accept-loss");
    assertThat(client.getJob(job).path("accepted_gaps")).isEmpty();
  }

  @Test
  void gapOfDeletedRecordsIsStoredAndSurvivesRestarts() throws Exception {
    client.cancelJob(job, false);
    sendKeys(Collections.nCopies(10_000, "a"));
    topics.deleteRecords(job, Map.of(0, 100L));
    braid.runCommand("submit", job + ".sql");
    waitForFailure("Offsets 0 to 99", "--accept-loss");

    acceptLoss("offsets 0 to 99");

    waitForCount("a", 10_000 - 100);
    client.cancelJob(job, false);
    braid.runCommand("submit", job + ".sql").expectSuccess();
    sendKeys(List.of("a"));
    waitForCount("a", 10_001 - 100);
    assertVersionsIncrease();
    assertThat(braid.runCommand("repair", job).expectFailure()).contains("has no failed task");
  }

  @Test
  void oversizedCompressedRecordIsRejectedWithoutARepair() throws Exception {
    sendKeys(List.of("a", "a"));
    topics.sendCompressedValue(job, " ".repeat(40 << 20));
    sendKeys(List.of("a"));

    waitForCount("a", 3);
    Polling.waitUntilAsserted(
        () ->
            assertThat(braid.runCommand("status", job).expectSuccess())
                .contains("the record exceeds the limit"));
  }

  @Test
  void gapOfAnUnreadableBatchCoversOnlyThatBatch() throws Exception {
    client.cancelJob(job, true);
    sendKeys(List.of("a", "a"));
    sendKeys(List.of("a"));
    try (FileChannel log = FileChannel.open(findLog(job), StandardOpenOption.WRITE)) {
      log.write(ByteBuffer.wrap(new byte[] {0x55}), log.size() - 2);
    }
    sendKeys(List.of("a"));
    braid.runCommand("submit", job + ".sql");
    waitForFailure("wrong checksum", "--accept-loss");

    acceptLoss("offsets 2 to 2");

    waitForCount("a", 3);
  }

  /** The open transaction hides the batch from the running source until it is corrupt. */
  @Test
  void gapOfAnUnreadableBatchCoversOnlyThatBatchInARunningJob() throws Exception {
    sendKeys(List.of("a", "a"));
    waitForCount("a", 2);
    try (var producer = DegradedJobIT.openTransaction(CLUSTER, job);
        FileChannel log = FileChannel.open(findLog(job), StandardOpenOption.WRITE)) {
      log.write(ByteBuffer.wrap(new byte[] {0x55}), log.size() - 2);
      producer.commitTransaction();
    }
    sendKeys(List.of("a"));
    waitForFailure("wrong checksum", "--accept-loss");

    acceptLoss("offsets 2 to 2");

    waitForCount("a", 3);
    assertVersionsIncrease();
  }

  @Test
  void truncatedPartitionResumesAtItsFirstNewRecord() throws Exception {
    sendKeys(List.of("a", "a"));
    long keptBytes = Files.size(findLog(job));
    sendKeys(List.of("a", "a", "a"));
    waitForCount("a", 5);
    truncateLog(job, keptBytes);
    waitForFailure("truncated", "--accept-loss");
    sendKeys(Collections.nCopies(10, "a"));

    acceptLoss("the records that Kafka lost");

    waitForCount("a", 15);
    assertVersionsIncrease();
  }

  @Test
  void viewIsNotAddedBeforeASourceHasCheckedItsPartition() throws Exception {
    sendKeys(List.of("a", "a"));
    long keptBytes = Files.size(findLog(job));
    sendKeys(List.of("a", "a", "a"));
    waitForCount("a", 5);
    client.restartTask(job, "source-0", Duration.ofMinutes(5));
    truncateLog(job, keptBytes);
    Files.writeString(
        braid.directory().resolve(job + ".sql"),
        "CREATE MATERIALIZED VIEW added AS SELECT k, COUNT(*) AS n FROM s GROUP BY k;",
        StandardOpenOption.APPEND);

    assertThat(braid.runCommand("submit", "--update", job + ".sql").expectFailure())
        .contains("source-0 has not confirmed");
    client.restartTask(job, "source-0", Duration.ZERO);
    waitForFailure("truncated");
    assertThat(braid.runCommand("submit", "--update", job + ".sql").expectFailure())
        .contains("in a truncation");
  }

  @Test
  void recreatedInputTopicAddsToTheCounts() throws Exception {
    sendKeys(Collections.nCopies(5, "a"));
    Files.writeString(
        braid.directory().resolve(job + ".sql"),
        "CREATE MATERIALIZED VIEW added AS SELECT k, COUNT(*) AS n FROM s GROUP BY k;",
        StandardOpenOption.APPEND);
    braid.runCommand("submit", "--update", job + ".sql").expectSuccess();
    waitForRead("added", "a", 5);
    waitForCount("a", 5);
    topics.deleteTopic(job);
    waitForFailure("was deleted", "source-0", "source-added-0", "--accept-loss");
    assertThat(braid.runCommand("repair", job, "--accept-loss").expectFailure())
        .contains("does not exist");
    topics.createTopic(job, 1);
    sendKeys(Collections.nCopies(3, "a"));

    acceptLoss("the records of the deleted topic", "--resume-from", "earliest");

    waitForCount("a", 8);
    waitForRead("added", "a", 8);
    assertVersionsIncrease();
  }

  @Test
  void mirroredInputTopicCountsNoRecordTwice() throws Exception {
    sendKeys(Collections.nCopies(5, "a"));
    waitForCount("a", 5);
    topics.deleteTopic(job);
    waitForFailure("was deleted", "--resume-from");
    topics.createTopic(job, 1);
    sendKeys(Collections.nCopies(7, "a"));
    sendKeys(List.of("last"));

    assertThat(braid.runCommand("repair", job, "--accept-loss").expectFailure())
        .contains("would count twice", "--resume-from");
    assertThat(
            braid
                .runCommand("repair", job, "--accept-loss", "--resume-from", "0=9")
                .expectFailure())
        .contains("from 0 to 8 for partition 0, but has 9");
    acceptLoss("those before offset 5 of the new one", "--resume-from", "0=5");

    waitForCount("last", 1);
    waitForCount("a", 7);
    assertVersionsIncrease();
  }

  @Test
  void compactedInputTopicResumesOnceItsPolicyIsRestored() throws Exception {
    topics.setTopicSetting(job, "cleanup.policy", "compact");
    waitForFailure("is compacted", "Remove the cause");
    assertThat(braid.runCommand("repair", job).expectFailure()).contains("cleanup.policy=delete");
    topics.setTopicSetting(job, "cleanup.policy", "delete");

    braid.runCommand("repair", job).expectSuccess();

    sendKeys(List.of("a"));
    waitForCount("a", 1);
  }

  @Test
  void resultTopicWithAddedPartitionsIsReplacedAndFilled() throws Exception {
    sendKeys(IntStream.range(0, 1000).mapToObj(index -> "k" + index).toList());
    Polling.waitUntilAsserted(() -> assertThat(topics.readLastValues(resultTopic)).hasSize(1000));
    topics.setPartitionCount(resultTopic, 3);
    // A sink checks its topic when it commits.
    for (Deadline deadline = new Deadline(Polling.TIMEOUT);
        client.getJob(job).path("failures").isEmpty() && deadline.waitForRetry(); ) {
      sendKeys(List.of("k0"));
    }
    waitForFailure("has gained partitions", "delete the topic");
    assertThat(braid.runCommand("repair", job).expectFailure()).contains("has 3 partitions");
    topics.deleteTopic(resultTopic);

    braid.runCommand("repair", job).expectSuccess();

    Polling.waitUntilAsserted(() -> assertThat(topics.readLastValues(resultTopic)).hasSize(1000));
    assertVersionsIncrease();
    assertThat(client.listTasks(job))
        .allMatch(task -> task.epoch() == 1 || task.id().startsWith("sink-"));
  }

  @Test
  void rowAboveTheMessageSizeIsReportedUntilTheLimitIsRaised() throws Exception {
    String key = "x".repeat(1000);
    topics.setTopicSetting(resultTopic, "max.message.bytes", "1000");
    sendKeys(List.of(key));
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getJob(job).path("problems").toString())
                .contains("The row of key 'xxx", "set its max.message.bytes to at least 2"));
    assertThat(client.getJob(job).path("failures")).isEmpty();

    topics.setTopicSetting(resultTopic, "max.message.bytes", "3000");

    waitForCount(key, 1);
  }

  /** The topic's settings never lose rows, so only its log start offset reveals the deletion. */
  @Test
  void deletedResultRowsAreWrittenAgainWithoutARepair() throws Exception {
    PaymentJob payments = PaymentJob.startJob(CLUSTER, "trimmed");

    deleteResultRecords("trimmed-out");

    payments.assertExactTotals();
  }

  @Test
  void deletedResultRowsAreWrittenAgainWhileAnotherSinkHasFailed() throws Exception {
    PaymentJob payments = new PaymentJob(CLUSTER, "impaired");
    payments
        .submitJob(
            PaymentJob.SQL
                + "CREATE SINK old FROM shops WITH (bootstrap_servers = '${kafka}', topic = 'old');")
        .expectSuccess();
    payments.sendPayments();
    payments.assertExactTotals();
    topics.deleteTopic("old");
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.listTasks("impaired"))
                .anyMatch(task -> task.state().equals("failed")));

    deleteResultRecords("impaired-out");

    payments.assertExactTotals();
    braid.runCommand("cancel", "impaired", "--force").expectSuccess();
    braid.runCommand("cancel", "impaired", "--delete-state").expectSuccess();
  }

  private void deleteResultRecords(String topic) throws Exception {
    topics.setTopicSetting(topic, "retention.ms", "-1");
    topics.setTopicSetting(topic, "cleanup.policy", "compact,delete");

    Map<Integer, Long> endOffsets = Map.of(0, topics.readEndOffset(topic));
    assertThat(topics.readRecords(topic)).anyMatch(record -> record.partition() == 0);
    Polling.waitUntilAsserted(
        () -> assertThatNoException().isThrownBy(() -> topics.deleteRecords(topic, endOffsets)));
  }

  /**
   * Overwrites the task's objects and its backup manifest while it is held, once it has a
   * checkpoint.
   */
  private void corruptObjects(String task) throws IOException {
    TaskInfo running = findTask(task);
    Path directory = CLUSTER.getDirectory().resolve("storage").resolve(running.storagePrefix());
    Polling.waitUntilAsserted(
        () -> assertThat(directory).isDirectoryContaining("glob:**.checkpoint"));
    client.restartTask(job, task, Polling.TIMEOUT);
    Path backupDirectory =
        CLUSTER
            .getDirectory()
            .resolve("storage")
            .resolve(running.storagePrefix().replaceFirst("jobs/", "backups/"));
    Files.write(Files.createDirectories(backupDirectory).resolve("manifest"), new byte[100]);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.toList()) {
        Files.write(file, new byte[100]);
      }
    }
    client.restartTask(job, task, Duration.ZERO);
  }

  private TaskInfo findTask(String id) {
    return client.listTasks(job).stream()
        .filter(task -> task.id().equals(id))
        .findAny()
        .orElseThrow();
  }

  private void waitForFailure(String... messageParts) {
    Polling.waitUntilAsserted(
        () -> assertThat(client.getJob(job).path("failures").toString()).contains(messageParts));
  }

  private void waitForCount(String key, int count) {
    waitForRead("v", key, count);
    Polling.waitUntilAsserted(
        () ->
            assertThat(topics.readLastValues(resultTopic).get(key))
                .contains("\"n\":" + count + ","));
  }

  private void waitForRead(String view, String key, int count) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(
                    String.valueOf(
                        client
                            .getRows(job, view, List.of(key), Duration.ofSeconds(1))
                            .get(0)
                            .row()))
                .contains("\"n\":" + count + ","));
  }
}
