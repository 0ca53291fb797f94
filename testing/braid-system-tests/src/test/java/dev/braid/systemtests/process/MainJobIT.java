package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyPath;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.systemtests.process.MainJob.Load;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tests share one job, in any order, and each compares the totals of all events so far. */
class MainJobIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 3 --partitions 4 --worker-memory 512m --worker-threads 2 --no-rebalance");

  private static final MainJob JOB = new MainJob(CLUSTER);

  @BeforeAll
  static void submitJob() {
    JOB.submitJob();
  }

  @ParameterizedTest
  @CsvSource({"1, ROUND_ROBIN", "2, SELLER"})
  void totalsAreExactAndTheCelebrityIsSplit(long seed, Partitioning partitioning) throws Exception {
    Load load = JOB.sendEvents(seed, 100_000, partitioning);

    JOB.assertExactTotals();
    KeyPath path = JOB.openClient().getPath(NAME, "sellers", load.getCelebrity());
    assertThat(path.partials()).hasSizeGreaterThan(1).doesNotHaveDuplicates();
  }

  @Test
  void rejectedRecordsAreCountedOnceAcrossARestartOfTheirSource() throws Exception {
    List<String> invalidValues =
        List.of(
            "not json",
            "{\"type\":\"click\",\"seller_id\":\"s-1\"}",
            "{\"type\":\"payment\",\"seller_id\":\"s-1\",\"item_id\":\"SKU-20\",\"amount_cents\":[]}");
    long[] offsets =
        new Topics(CLUSTER.readManifest().kafka()).sendValues("events", 1, invalidValues);
    BraidClient client = JOB.openClient();
    Runnable countAssertion =
        () -> assertThat(client.getJob(NAME).path("rejected_count").asLong()).isEqualTo(3);
    Polling.waitUntilAsserted(countAssertion);
    Polling.waitUntilAsserted(() -> assertRejectedRecords(offsets));

    CLUSTER.getScript().runCommand("restart", NAME, "source-1").expectSuccess();
    JOB.sendEvents(3, 5_000, Partitioning.ROUND_ROBIN);

    JOB.assertExactTotals();
    Polling.waitUntilAsserted(countAssertion);
  }

  private static void assertRejectedRecords(long[] offsets) {
    JsonNode status;
    try {
      status = CLUSTER.getScript().runCommand("status", NAME, "--json").expectJson();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    assertThat(status.get("rejected_records"))
        .allMatch(record -> record.get("partition").asInt() == 1)
        .allMatch(record -> !record.get("reason").asText().isBlank())
        .extracting(record -> record.get("offset").asLong())
        .containsExactlyInAnyOrder(offsets[0], offsets[1], offsets[2]);
  }

  @ParameterizedTest
  @CsvSource({"4, source", "5, partial", "6, aggregate", "7, sink"})
  void restartOfOneTaskUnderLoadRestartsNoOther(long seed, String kind) throws Exception {
    try (Load load = JOB.startSteadyLoad(seed);
        VersionMonitor monitor = JOB.monitorVersions(load)) {
      TaskSnapshot before = JOB.readRunningTasks();
      String task = selectTaskOnPath(kind, load.getCelebrity());

      CLUSTER.getScript().runCommand("restart", NAME, task).expectSuccess();

      monitor.waitForNewVersions(load.listBusiestSellers());
      JOB.assertOnlyTasksRestart(Set.of(task), before);
      assertThat(CLUSTER.getScript().runCommand("status", NAME).expectSuccess())
          .containsPattern("task_restart .*" + task);
    }
    JOB.assertExactTotals();
  }

  @Test
  void otherKeysPublishWhileAnAggregateIsDownAndItsOwnAreUnavailable() throws Exception {
    try (Load load = JOB.startSteadyLoad(8);
        VersionMonitor monitor = JOB.monitorVersions(load)) {
      BraidClient client = JOB.openClient();
      TaskSnapshot before = JOB.readRunningTasks();
      String owner = selectTaskOnPath("aggregate", load.getCelebrity());
      List<String> otherKeys =
          load.listBusiestSellers().stream()
              .filter(key -> !client.getPath(NAME, "sellers", key).owner().equals(owner))
              .toList();

      client.restartTask(NAME, owner, Duration.ofSeconds(10));

      // The first new version may be from before the restart.
      monitor.waitForNewVersions(otherKeys);
      monitor.waitForNewVersions(otherKeys);
      assertThat(
              client.getRows(NAME, "sellers", List.of(load.getCelebrity()), Duration.ofMillis(100)))
          .singleElement()
          .matches(result -> result.status().equals("unavailable"));
      JOB.assertOnlyTasksRestart(Set.of(owner), before);
    }
    JOB.assertExactTotals();
  }

  /** The hold outlasts every timeout, so only a replay task can serve the recoveries. */
  @Test
  void ownerAndPartialTaskRecoverWhileASourceIsHeld() throws Exception {
    try (Load load = JOB.startSteadyLoad(21);
        VersionMonitor monitor = JOB.monitorVersions(load)) {
      BraidClient client = JOB.openClient();
      TaskSnapshot before = JOB.readRunningTasks();
      Set<String> receivers =
          Set.of(
              selectTaskOnPath("aggregate", load.getCelebrity()),
              selectTaskOnPath("partial", load.getCelebrity()));
      client.restartTask(NAME, "source-0", Polling.TIMEOUT.multipliedBy(5));
      try {
        receivers.forEach(task -> client.restartTask(NAME, task, Duration.ZERO));

        Polling.waitUntilAsserted(
            () -> {
              TaskSnapshot now = TaskSnapshot.readTasks(client);
              assertThat(now.listRestartedTasks(before)).isEqualTo(receivers);
              assertThat(now.tasks())
                  .filteredOn(task -> !task.state().equals("running"))
                  .extracting(TaskInfo::id)
                  .containsExactly("source-0");
            });
        monitor.waitForNewVersions(load.listBusiestSellers());
      } finally {
        client.restartTask(NAME, "source-0", Duration.ZERO);
      }
    }

    JOB.assertExactTotals();
  }

  @Test
  void killOfAWorkerUnderLoadRestartsOnlyItsTasks() throws Exception {
    try (Load load = JOB.startSteadyLoad(9);
        VersionMonitor monitor = JOB.monitorVersions(load)) {
      TaskSnapshot before = JOB.readRunningTasks();
      String worker = before.getWorker(selectTaskOnPath("aggregate", load.getCelebrity()));

      CLUSTER.openNodes().killNode(worker);

      JOB.assertOnlyTasksRestart(before.listTasksOn(worker), before);
      monitor.waitForNewVersions(load.listBusiestSellers());
    }
    JOB.assertExactTotals();
  }

  @Test
  void totalsSurviveTheKillOfAllNodesAndTheLossOfTheirDisks() throws Exception {
    try (Load load = JOB.startSteadyLoad(10);
        VersionMonitor monitor = JOB.monitorVersions(load)) {
      TaskSnapshot before = JOB.readRunningTasks();
      LocalCluster nodes = CLUSTER.openNodes();

      for (NodeEntry node : nodes.readManifest().nodes()) {
        if (node.role() != NodeRole.KAFKA) {
          nodes.killNode(node.id());
          TestCluster.deleteDirectory(Path.of(node.dataDirectory()));
        }
      }
      CLUSTER.runClusterCommand("up").expectSuccess();

      JOB.assertOnlyTasksRestart(
          before.tasks().stream().map(TaskInfo::id).collect(Collectors.toSet()), before);
      monitor.waitForNewVersions(load.listBusiestSellers());
    }
    JOB.assertExactTotals();
  }

  @Test
  void cancelledJobResumesWithExactTotals() throws Exception {
    try (Load load = JOB.startSteadyLoad(11);
        VersionMonitor monitor = JOB.monitorVersions(load)) {
      CLUSTER.getScript().runCommand("cancel", NAME).expectSuccess();
      BraidClient client = JOB.openClient();
      Polling.waitUntilAsserted(
          () -> assertThat(client.getJob(NAME).get("state").asText()).isEqualTo("cancelled"));

      JOB.submitJob();

      monitor.waitForNewVersions(load.listBusiestSellers());
    }
    JOB.assertExactTotals();
  }

  private static String selectTaskOnPath(String kind, String celebrity) {
    BraidClient client = JOB.openClient();
    if (kind.equals("partial")) {
      Polling.waitUntilAsserted(
          () -> assertThat(client.getPath(NAME, "sellers", celebrity).partials()).isNotEmpty());
    }
    KeyPath path = client.getPath(NAME, "sellers", celebrity);
    return switch (kind) {
      case "source" -> "source-0";
      case "partial" -> path.partials().get(0);
      case "aggregate" -> path.owner();
      default -> path.sink();
    };
  }
}
