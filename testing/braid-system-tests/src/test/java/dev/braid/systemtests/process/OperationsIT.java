package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.Deadline;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.systemtests.process.MainJob.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Routine work on a running cluster: rolling restarts, lag tools and alerts. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperationsIT {
  private static final int PARTITION_COUNT = 2;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 3 --partitions 2 --worker-memory 512m --worker-threads 1 --no-rebalance");

  private static MainJob job;

  @BeforeAll
  static void submitJob() {
    job = new MainJob(CLUSTER);
    job.submitJob();
  }

  /** Runs first, because it expects that no worker has been lost. */
  @Test
  @Order(1)
  void rollingRestartUnderLoadHandsEveryTaskOverAndKeepsTotalsExact() throws Exception {
    try (Load load = job.startSteadyLoad(1);
        VersionMonitor monitor = job.monitorVersions(load)) {
      for (NodeRole role : List.of(NodeRole.COORDINATOR, NodeRole.WORKER)) {
        for (NodeEntry node : CLUSTER.readManifest().listNodes(role)) {
          TaskSnapshot before = job.readRunningTasks();

          CLUSTER.restartNode(node.id());

          assertThat(job.readRunningTasks().listRestartedTasks(before))
              .isEqualTo(before.listTasksOn(node.id()));
          monitor.waitForNewVersions(load.listBusiestSellers());
        }
      }
    }
    assertThat(job.openClient().getJob(NAME).get("recoveries"))
        .isNotEmpty()
        .allMatch(recovery -> recovery.get("cause").asText().equals("planned_move"));
    assertThat(CLUSTER.openNodes().getLogFile("worker-1"))
        .content()
        .contains("worker-1 drains before it stops. Tasks left: 0")
        .containsPattern("Task pollenfeed/aggregate-\\S+ epoch [0-9]+ has stopped: ");
    job.assertExactTotals();
  }

  @Test
  void recordsBelowTheConsumerGroupsOffsetsAreNotNeededForARecovery() throws Exception {
    Topics topics = new Topics(CLUSTER.readManifest().kafka());
    String group = job.openClient().getJob(NAME).get("consumer_group").asText();
    Deadline deadline = new Deadline(Polling.TIMEOUT);
    Map<Integer, Long> offsets = Map.of();

    for (long seed = 100;
        offsets.values().stream().filter(offset -> offset > 0).count() < PARTITION_COUNT;
        seed++) {
      job.sendEvents(seed, 220_000, Partitioning.ROUND_ROBIN);
      CLUSTER.getScript().runCommand("backup", NAME).expectSuccess();
      assertThat(deadline.waitForRetry(Duration.ofSeconds(4)))
          .as("offsets %s rise", offsets)
          .isTrue();
      offsets = topics.readGroupOffsets(group);
    }

    topics.deleteRecords("events", offsets);
    for (NodeEntry worker : CLUSTER.readManifest().listNodes(NodeRole.WORKER)) {
      CLUSTER.openNodes().killNode(worker.id());
    }
    CLUSTER.runClusterCommand("up").expectSuccess();
    job.readRunningTasks();

    job.assertExactTotals();
  }

  @Test
  void everyMetricOfTheExampleAlertsIsExported() throws IOException {
    String rules = Files.readString(BraidScript.CHECKOUT.resolve("deploy/prometheus/alerts.yml"));
    List<String> names =
        Pattern.compile("braid_[a-z_]+").matcher(rules).results().map(MatchResult::group).toList();
    job.readRunningTasks();
    // Only views with a retention have the metric of expired events.
    String windowsFile = BraidScript.CHECKOUT.resolve("examples/trends.sql").toString();
    CLUSTER.getScript().runCommand("submit", windowsFile).expectSuccess();

    Polling.waitUntilAsserted(
        () ->
            assertThat(
                    CLUSTER.readManifest().listUrls().stream()
                        .flatMap(url -> job.openClient().getMetrics(url).lines())
                        .map(line -> line.split("[ {]", 2)[0]))
                .containsAll(names));
    assertThat(names).isNotEmpty();
    CLUSTER.getScript().runCommand("cancel", "trends", "--delete-state").expectSuccess();
  }
}
