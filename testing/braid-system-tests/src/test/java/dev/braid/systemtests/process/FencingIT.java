package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.systemtests.process.MainJob.Load;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** How workers are fenced, and how leases survive paused coordinators. The tests share one job. */
class FencingIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 3 --partitions 2 --worker-memory 256m --worker-threads 1 --no-rebalance");

  private static final MainJob JOB = new MainJob(CLUSTER);
  private static final String PROOF_LOG_TEXT = "is proved to have ended";

  /** Longer than the takeover delay. */
  private static final long COORDINATOR_PAUSE_MILLIS = 3500;

  @BeforeAll
  static void submitJob() {
    JOB.submitJob();
  }

  @Test
  void exitOfAKilledWorkerIsProvedAndItsWatcherEnds() throws Exception {
    LocalCluster nodes = CLUSTER.openNodes();
    try (Load load = JOB.startSteadyLoad(1);
        VersionMonitor monitor = JOB.monitorVersions(load)) {
      TaskSnapshot before = JOB.readRunningTasks();
      String worker = before.getWorker("source-0");
      ProcessHandle watcher = findWatcher(nodes, worker);
      long proofCount = countProofs(nodes);

      nodes.killNode(worker);

      Polling.waitUntilAsserted(() -> assertThat(countProofs(nodes)).isEqualTo(proofCount + 1));
      JOB.assertOnlyTasksRestart(before.listTasksOn(worker), before);
      monitor.waitForNewVersions(load.listBusiestSellers());
      // A process that nobody has reaped is still alive, but has no command.
      Polling.waitUntilAsserted(() -> assertThat(watcher.info().command()).isEmpty());
      assertThat(nodes.findProcess(worker)).isEmpty();
    }
    JOB.assertExactTotals();
  }

  @Test
  void pausedWorkerIsFencedByItsLeaseAndReturnsInTheSameProcess() throws Exception {
    LocalCluster nodes = CLUSTER.openNodes();
    try (Load load = JOB.startSteadyLoad(2);
        VersionMonitor monitor = JOB.monitorVersions(load)) {
      TaskSnapshot before = JOB.readRunningTasks();
      NodeEntry worker = nodes.readManifest().getNode(before.getWorker("source-0"));
      BraidClient coordinator = new BraidClient(List.of(getCoordinatorUrl()));
      long proofCount = countProofs(nodes);

      nodes.pauseNode(worker.id());
      try {
        Polling.waitUntilAsserted(
            () ->
                assertThat(TaskSnapshot.readTasks(coordinator))
                    .matches(now -> now.hasRecovered(before.listTasksOn(worker.id()), before)));
        assertThat(countProofs(nodes)).isEqualTo(proofCount);
      } finally {
        nodes.resumeNode(worker.id());
      }

      waitUntilReady(worker);
      assertThat(nodes.findProcess(worker.id()).orElseThrow().pid()).isEqualTo(worker.pid());
      monitor.waitForNewVersions(load.listBusiestSellers());
    }
    JOB.assertExactTotals();
    try (InputStream metrics = getCoordinatorUrl().resolve("/metrics").toURL().openStream()) {
      assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
          .containsPattern("braid_heartbeat_gap_seconds_bucket\\{le=\"0.3\"} [1-9]")
          .contains("braid_suspicion_timeout_milliseconds{statistic=\"max\"}");
    }
  }

  @Test
  void coordinatorsThatArePausedInTurnGrantAgainWithoutTheStoredState() throws Exception {
    LocalCluster nodes = CLUSTER.openNodes();
    JOB.readRunningTasks();
    Path state = CLUSTER.getDirectory().resolve("storage/cluster/state");
    Path movedState = Files.move(state, CLUSTER.getDirectory().resolve("moved-state"));
    try {
      for (NodeEntry coordinator :
          nodes.readManifest().listNodes(NodeRole.COORDINATOR).subList(0, 2)) {
        nodes.pauseNode(coordinator.id());
        Thread.sleep(COORDINATOR_PAUSE_MILLIS);
        nodes.resumeNode(coordinator.id());
        // Just after the pause, /readyz may still answer with the value from before it.
        Polling.waitUntilAsserted(
            () ->
                assertThat(contentOf(nodes.getLogFile(coordinator.id()).toFile()))
                    .contains("Granting leases again without the store"));
      }

      JOB.sendEvents(3, 1_000, Partitioning.ROUND_ROBIN);
      JOB.assertExactTotals();
    } finally {
      Files.move(movedState, state);
    }
  }

  @Test
  void exitIsProvedOnASecuredCluster(@TempDir Path directory) throws IOException {
    BraidScript node =
        new BraidScript(directory)
            .withVariable("BRAID_CLUSTER_SECRET", "7c1e94b0d35fa8267e09c4b1f3a5d862")
            .withVariable("BRAID_ADMIN_TOKEN", "a".repeat(32));
    Path caFile = directory.resolve("ca.pem");
    Files.writeString(caFile, node.runCommand("ca-certificate").expectSuccess());
    BraidScript braid =
        node.withVariable("BRAID_CA_FILE", caFile.toString())
            .withVariable("BRAID_TOKEN", "a".repeat(32));
    String command =
        "cluster up --dir cluster --workers 1 --coordinators 1 --worker-memory 256m --worker-threads 1 --kafka "
            + CLUSTER.readManifest().kafka();
    try {
      braid.runCommand(command.split(" ")).expectSuccess();
      LocalCluster nodes = LocalCluster.openCluster(directory.resolve("cluster"));
      findWatcher(nodes, "worker-0");

      nodes.killNode("worker-0");

      Polling.waitUntilAsserted(() -> assertThat(countProofs(nodes)).isOne());
    } finally {
      braid.runCommand("cluster", "down", "--dir", "cluster");
    }
  }

  private static ProcessHandle findWatcher(LocalCluster nodes, String workerId) {
    ProcessHandle worker = nodes.findProcess(workerId).orElseThrow();
    Polling.waitUntilAsserted(() -> assertThat(worker.children()).hasSize(1));
    return worker.children().findAny().orElseThrow();
  }

  private static long countProofs(LocalCluster nodes) {
    return contentOf(nodes.getLogFile("coordinator-0").toFile())
        .lines()
        .filter(line -> line.contains(PROOF_LOG_TEXT))
        .count();
  }

  private static void waitUntilReady(NodeEntry node) {
    Polling.waitUntilAsserted(
        () -> assertThat(BraidClient.probeNode(URI.create(node.url()), "/readyz")).isTrue());
  }

  private static URI getCoordinatorUrl() {
    return URI.create(CLUSTER.readManifest().getNode("coordinator-0").url());
  }
}
