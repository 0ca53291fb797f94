package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Deadline;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A job that was stopped on purpose resumes without any of the input that it had published. */
class FinalCheckpointIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 256m --worker-threads 1");

  @Test
  void cancelledJobCoversWhatAKilledWorkerHadPublished() throws Exception {
    PaymentJob job = PaymentJob.startJob(CLUSTER, "cancelled");
    CLUSTER.openNodes().killNode("worker-1");

    JsonNode reply = CLUSTER.getScript().runCommand("cancel", "cancelled", "--json").expectJson();
    job.deleteAllInput();
    job.sendPayments();
    job.submitJob(PaymentJob.SQL).expectSuccess();

    job.assertExactTotals();
    assertThat(reply.path("has_final_checkpoint").asBoolean()).isTrue();
  }

  @Test
  void cancellationCommitsItsFinalOffsetsToTheConsumerGroup() throws Exception {
    PaymentJob job = PaymentJob.startJob(CLUSTER, "committed");
    String group =
        CLUSTER.openNodes().openClient().getJob("committed").get("consumer_group").asText();
    Topics topics = new Topics(CLUSTER.readManifest().kafka());
    job.sendPayments();
    job.assertExactTotals();

    CLUSTER.getScript().runCommand("cancel", "committed").expectSuccess();

    Map<Integer, Long> expectedOffsets = Map.of(0, 1000L, 1, 1000L);
    Deadline deadline = new Deadline(Polling.TIMEOUT);
    while (!topics.readGroupOffsets(group).equals(expectedOffsets)) {
      assertThat(deadline.waitForRetry(Duration.ofMillis(200)))
          .as(
              "the group's offsets are %s, expected %s",
              topics.readGroupOffsets(group), expectedOffsets)
          .isTrue();
    }
  }

  @Test
  void stoppedClusterCoversWhatItHadPublished() throws Exception {
    PaymentJob job = PaymentJob.startJob(CLUSTER, "stopped");

    CLUSTER.runClusterCommand("down").expectSuccess();
    CLUSTER.runClusterCommand("down").expectSuccess();

    assertResumesWithoutItsInput(job, "stopped");
  }

  @ParameterizedTest
  @CsvSource({"coordinators_first, COORDINATOR, WORKER", "workers_first, WORKER, COORDINATOR"})
  void sigtermToEveryNodeCoversWhatWasPublished(
      String name, NodeRole firstRole, NodeRole secondRole) throws Exception {
    PaymentJob job = PaymentJob.startJob(CLUSTER, name);

    terminateNodes(firstRole);
    terminateNodes(secondRole);

    assertResumesWithoutItsInput(job, name);
  }

  /** The workers of the running job report an outcome too. */
  @Test
  void clusterDownFailsAfterAForcedCancellation() throws Exception {
    PaymentJob runningJob = PaymentJob.startJob(CLUSTER, "running");
    PaymentJob.startJob(CLUSTER, "forced");
    CLUSTER.getScript().runCommand("cancel", "forced", "--force").expectSuccess();

    BraidScript.Result result = CLUSTER.runClusterCommand("down");
    assertResumesWithoutItsInput(runningJob, "running");
    CLUSTER.getScript().runCommand("cancel", "forced", "--delete-state").expectSuccess();

    assertThat(result.expectFailure()).contains("Not all tasks wrote a final checkpoint");
  }

  @Test
  void clusterDownFailsAfterAllWorkersWereKilled() throws Exception {
    PaymentJob job = PaymentJob.startJob(CLUSTER, "killed");
    CLUSTER.openNodes().killNode("worker-0");
    CLUSTER.openNodes().killNode("worker-1");

    BraidScript.Result result = CLUSTER.runClusterCommand("down");
    BraidScript.Result repeatedResult = CLUSTER.runClusterCommand("down");
    CLUSTER.runClusterCommand("up").expectSuccess();

    assertThat(result.expectFailure()).contains("Not all tasks wrote a final checkpoint");
    assertThat(repeatedResult.expectFailure()).contains("Not all tasks wrote a final checkpoint");
    job.assertExactTotals();
  }

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void coordinatorThatGetsSigtermDuringItsStartFails(@TempDir Path directory) throws Exception {
    Path pipe = directory.resolve("braid.toml");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    BraidScript.Execution coordinator =
        new BraidScript(directory).startCommand("coordinator", "--config", pipe.toString());

    // The open returns once the coordinator reads its configuration, and that read then blocks.
    try (OutputStream unused = Files.newOutputStream(pipe)) {
      coordinator.process().destroy();

      assertThat(coordinator.waitForResult().exitCode()).isEqualTo(143);
    }
  }

  @Test
  void securedClusterStopsWithoutAToken(@TempDir Path directory) throws Exception {
    BraidScript plain = new BraidScript(directory);
    String token = "a".repeat(32);
    Path caFile = directory.resolve("ca.pem");
    BraidScript node =
        plain
            .withVariable("BRAID_CLUSTER_SECRET", "7c1e94b0d35fa8267e09c4b1f3a5d862")
            .withVariable("BRAID_ADMIN_TOKEN", token);
    Files.writeString(caFile, node.runCommand("ca-certificate").expectSuccess());
    BraidScript secured =
        node.withVariable("BRAID_CA_FILE", caFile.toString()).withVariable("BRAID_TOKEN", token);
    BraidScript.Result result;
    try {
      String command =
          "cluster up --dir secured --workers 1 --coordinators 3 --worker-memory 512m --worker-threads 1 --kafka "
              + CLUSTER.readManifest().kafka();
      secured.runCommand(command.split(" ")).expectSuccess();
      new Topics(CLUSTER.readManifest().kafka()).createTopic("secured", 1);
      Files.writeString(directory.resolve("secured.sql"), PaymentJob.SQL);
      secured
          .runCommand("submit", "secured.sql", "--timeout=2m", "--set=topic=secured")
          .expectSuccess();
    } finally {
      result = plain.runCommand("cluster", "down", "--dir", "secured");
    }

    result.expectSuccess();
    assertThat(result.errors()).doesNotContain("final checkpoint");
  }

  private static void terminateNodes(NodeRole role) {
    LocalCluster cluster = CLUSTER.openNodes();
    List<NodeEntry> nodes = CLUSTER.readManifest().listNodes(role);
    nodes.forEach(node -> cluster.findProcess(node.id()).orElseThrow().destroy());
    Polling.waitUntilAsserted(
        () -> assertThat(nodes).allMatch(node -> cluster.findProcess(node.id()).isEmpty()));
  }

  private static void assertResumesWithoutItsInput(PaymentJob job, String name) throws Exception {
    CLUSTER.runClusterCommand("start-node", "kafka-0").expectSuccess();
    job.deleteAllInput();
    job.sendPayments();
    CLUSTER.runClusterCommand("up").expectSuccess();

    CLUSTER.openNodes().openClient().waitUntilRunning(name, Polling.TIMEOUT);
    job.assertExactTotals();
  }
}
