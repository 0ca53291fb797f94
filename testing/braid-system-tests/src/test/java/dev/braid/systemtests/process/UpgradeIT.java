package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.systemtests.OmittedTests;
import dev.braid.systemtests.process.MainJob.Load;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster of the last release, which {@code BRAID_RELEASE_DIRECTORY} holds, under load. */
class UpgradeIT {
  private static final String RELEASE_VARIABLE = "BRAID_RELEASE_DIRECTORY";

  @RegisterExtension
  static final ExecutionCondition RELEASE =
      context -> OmittedTests.requireVariable(context, RELEASE_VARIABLE);

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          UpgradeIT::getReleaseScript,
          () -> "--workers 3 --partitions 4 --worker-memory 512m --worker-threads 1");

  /** Versions that refuse each other pause the job meanwhile, but no result may be wrong. */
  @Test
  void replacingOneNodeAfterAnotherKeepsVersionsRisingAndTotalsExact() throws Exception {
    MainJob job = new MainJob(CLUSTER);
    job.submitJob();
    job.sendEvents(1, 500_000, KafkaEventWriter.Partitioning.ROUND_ROBIN);
    assertCopyOfIdleClusterStops(job);
    Path storage = CLUSTER.getDirectory().resolve("storage");
    assertSecondClusterIsRefused("second", storage);
    assertSecondClusterIsRefused(
        "linked", Files.createSymbolicLink(storage.resolveSibling("linked-storage"), storage));
    try (Load load = job.startSteadyLoad(2);
        VersionMonitor monitor = job.monitorVersions(load)) {
      for (NodeRole role : List.of(NodeRole.COORDINATOR, NodeRole.WORKER)) {
        for (NodeEntry node : CLUSTER.readManifest().listNodes(role)) {
          CLUSTER.restartNode(node.id());
        }
      }

      job.readRunningTasks();
      monitor.waitForNewVersions(load.listBusiestSellers());
    }

    job.assertExactTotals();
    assertThat(job.openClient().getJob(NAME).get("consumer_group").asText())
        .startsWith("braid-" + NAME);
  }

  private static Path getReleaseScript() {
    return Path.of(System.getenv(RELEASE_VARIABLE), "bin/braid");
  }

  private static void assertSecondClusterIsRefused(String directory, Path storage)
      throws Exception {
    BraidScript braid = new BraidScript(CLUSTER.getScript().directory());
    try {
      String command =
          "cluster up --dir %s --workers 1 --worker-memory 256m --kafka %s --storage %s"
              .formatted(directory, CLUSTER.readManifest().kafka(), storage.toUri());
      assertThat(braid.runCommand(command.split(" ")).expectFailure())
          .contains("another cluster uses this storage");
    } finally {
      braid.runCommand("cluster", "down", "--dir", directory);
    }
  }

  /** Tries the upgrade on a copy of the store, while the original runs without input. */
  private static void assertCopyOfIdleClusterStops(MainJob job) throws Exception {
    BraidScript braid = new BraidScript(CLUSTER.getScript().directory());
    Path copiedStore = braid.directory().resolve("copied-storage");
    // From release 0.3 on, a result topic names its store, so the sinks fail before any row.
    boolean namesStore =
        !new BraidScript(getReleaseScript(), braid.directory(), braid.environment())
            .runCommand("--version")
            .expectSuccess()
            .startsWith("braid 0.1.");
    job.assertExactTotals();
    CLUSTER.runClusterCommand("down").expectSuccess();
    TestCluster.copyDirectory(CLUSTER.getDirectory().resolve("storage"), copiedStore);
    CLUSTER.runClusterCommand("up").expectSuccess();
    job.readRunningTasks();
    try {
      BraidClient copy =
          TestCluster.startCopy(
                  braid,
                  CLUSTER,
                  "--workers 1 --worker-memory 512m --worker-threads 1 --storage "
                      + copiedStore.toUri())
              .openClient();
      Polling.waitUntilAsserted(
          () ->
              assertThat(copy.getJob(NAME).path("state").asText())
                  .isEqualTo(namesStore ? "failed" : "running"));
      job.sendEvents(3, 10_000, KafkaEventWriter.Partitioning.ROUND_ROBIN);
      MainJob.assertSinksNeedTakeover(
          copy, namesStore ? "runs on a copy at" : "is writing to this sink's partitions");
    } finally {
      braid.runCommand("cluster", "down", "--dir", "copy");
    }
    for (NodeEntry worker : CLUSTER.readManifest().listNodes(NodeRole.WORKER)) {
      assertThat(Files.readString(CLUSTER.openNodes().getLogFile(worker.id())))
          .doesNotContain("PRODUCER_FENCED", "INVALID_PRODUCER_EPOCH");
    }
  }
}
