package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code braid submit --from}. */
class StartFromStateIT extends CountingJobFixture {

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1");

  /** Half of these are events of the hot key, and each of 500 other keys has 20. */
  private static final List<String> KEYS =
      IntStream.range(0, 20_000)
          .mapToObj(index -> index % 2 == 0 ? "hot" : "k" + index % 1000)
          .toList();

  private String successor;

  StartFromStateIT() {
    super(CLUSTER);
  }

  @BeforeEach
  void startOriginal() throws Exception {
    successor = job + "-next";
    submitJob(2);
    sendKeys(KEYS);
    waitForVersion(resultTopic, "hot", 10_000);
    topics.createTopic(successor + "-results", 3);
    String sql = Files.readString(braid.directory().resolve(job + ".sql"));
    Files.writeString(
        braid.directory().resolve(successor + ".sql"),
        sql.replace(resultTopic, successor + "-results"));
  }

  @AfterEach
  void deleteSuccessor() {
    if (!successor.equals(job)) {
      client.cancelJob(successor, true);
    }
  }

  @Test
  void newJobContinuesExactlyWithoutTheOriginalAndItsInput() throws Exception {
    assertThat(submitSuccessor().expectFailure()).contains("must be cancelled");
    client.cancelJob(job, false);
    topics.deleteRecords(job, Map.of(0, 20_000L));
    String sql = Files.readString(braid.directory().resolve(successor + ".sql"));
    Files.writeString(braid.directory().resolve("changed.sql"), sql.replace("COUNT(*)", "MAX(k)"));
    assertThat(braid.runCommand("submit", "changed.sql", "--from", job).expectFailure())
        .contains("view 'v' has changed");
    assertThat(submitSuccessor("--parallelism", "3").expectFailure()).contains("has parallelism 2");
    assertThat(submitSuccessor("--resume-from", "latest").expectFailure())
        .contains("applies only to another input topic");
    assertThat(submitSuccessor("--name", job).expectFailure()).contains("needs an unused name");
    assertThat(
            braid
                .runCommand("submit", job + ".sql", "--name", successor, "--from", job)
                .expectFailure())
        .contains("use a new topic");

    assertThat(submitSuccessor().expectSuccess()).contains("runs with").doesNotContain("Losses");

    client.cancelJob(job, true);
    sendKeys(KEYS);
    job = successor;
    client.cancelJob(successor, false);
    braid.runCommand("submit", successor + ".sql").expectSuccess();
    waitForVersion(successor + "-results", "hot", 20_000);
    waitForVersion(successor + "-results", "k1", 40);
    resultTopic = successor + "-results";
    assertVersionsIncrease();
  }

  @Test
  void lostStateIsNamedAndNeedsAcceptance() throws Exception {
    String hotOwner = client.getPath(job, "v", "hot").owner();
    String lostKey =
        KEYS.stream()
            .filter(key -> !client.getPath(job, "v", key).owner().equals(hotOwner))
            .findFirst()
            .orElseThrow();
    String lostOwner = client.getPath(job, "v", lostKey).owner();
    String prefix =
        client.listTasks(job).stream()
            .filter(task -> task.id().equals(lostOwner))
            .findFirst()
            .orElseThrow()
            .storagePrefix();
    client.cancelJob(job, false);
    for (String objects : List.of(prefix, prefix.replaceFirst("jobs/", "backups/"))) {
      Path directory =
          Files.createDirectories(CLUSTER.getDirectory().resolve("storage").resolve(objects));
      TestCluster.deleteDirectory(directory);
    }
    topics.deleteRecords(job, Map.of(0, 20_000L));

    String loss = "offsets 0 to 19999 of partition 0";
    assertThat(submitSuccessor().expectFailure())
        .contains(loss, lostOwner, "--accept-loss")
        .doesNotContain(hotOwner);
    assertThat(client.listJobs().findValuesAsText("name")).doesNotContain(successor);
    assertThat(topics.readRecords(successor + "-results")).isEmpty();
    assertThat(submitSuccessor("--accept-loss").expectSuccess()).contains(loss, lostOwner);
    assertThat(braid.runCommand("status", successor).expectSuccess()).contains(loss, lostOwner);

    sendKeys(List.of(lostKey));
    waitForVersion(successor + "-results", lostKey, 1);
    waitForVersion(successor + "-results", "hot", 10_000);
  }

  @Test
  void mirroredTopicCountsFromTheStatedOffsets() throws Exception {
    client.cancelJob(job, false);
    topics.deleteTopic(job);
    topics.createTopic(job, 2, Map.of("retention.ms", "900000"));
    sendKeys(KEYS);
    sendKeys(List.of("hot"));
    topics.sendValues(job, 1, Collections.nCopies(3, "{\"k\":\"hot\"}"));

    assertThat(submitSuccessor("--accept-loss").expectFailure())
        .contains("count twice", "--resume-from");
    assertThat(submitSuccessor("--accept-loss", "--resume-from", "0=20000,1=1").expectFailure())
        .contains("retention.ms=900000");
    topics.setTopicSetting(job, "retention.ms", "-1");
    // The broker applies a setting after the controller has acknowledged it.
    Polling.waitUntilAsserted(
        () -> submitSuccessor("--accept-loss", "--resume-from", "0=20000,1=1").expectSuccess());

    waitForVersion(successor + "-results", "hot", 10_003);
    waitForVersion(successor + "-results", "k1", 20);
  }

  private BraidScript.Result submitSuccessor(String... options) {
    return braid.runCommand(
        Stream.concat(Stream.of("submit", successor + ".sql", "--from", job), Stream.of(options))
            .toArray(String[]::new));
  }

  private void waitForVersion(String topic, String key, long expected) {
    Polling.waitUntilAsserted(
        () ->
            assertThat(topics.readLastValues(topic).get(key))
                .containsPattern("\"version\":" + expected + "[,}]"));
  }
}
