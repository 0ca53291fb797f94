package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.cluster.LocalCluster;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The cluster starts on other ports, so its coordinator has another token, as on a new machine. */
class TakeoverIT {
  private static final String NODE_OPTIONS =
      "--workers 1 --coordinators 1 --worker-memory 256m --worker-threads 1";
  private static final String NAME = "moved";

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster(NODE_OPTIONS);

  private final BraidScript braid = new BraidScript(CLUSTER.getScript().directory());

  @Test
  void jobContinuesAfterAFenceOrWithTheDirectoryOrAfterAStop() throws Exception {
    PaymentJob.startJob(CLUSTER, NAME);
    killNodes(CLUSTER.openNodes());
    try {
      LocalCluster fenced = startCluster("fenced");
      Polling.waitUntilAsserted(
          () ->
              assertThat(braid.runCommand("status").expectSuccess())
                  .contains("takeover_blocked", "coordinator-0", "braid cluster fence"));
      assertThat(fenced.openClient().getJob(NAME).path("running_task_count").asInt()).isZero();
      assertThat(braid.runCommand("cluster", "fence").expectSuccess())
          .contains("Admitted coordinator-0");
      fenced.openClient().waitUntilRunning(NAME, Polling.TIMEOUT);

      killNodes(fenced);
      Files.move(
          braid.directory().resolve("fenced/coordinator-0"),
          Files.createDirectory(braid.directory().resolve("rebooted")).resolve("coordinator-0"));
      startCluster("rebooted").openClient().waitUntilRunning(NAME, Polling.TIMEOUT);

      braid.runCommand("cluster", "down", "--dir", "rebooted").expectSuccess();
      startCluster("restarted").openClient().waitUntilRunning(NAME, Polling.TIMEOUT);
    } finally {
      List.of("fenced", "rebooted", "restarted")
          .forEach(directory -> braid.runCommand("cluster", "down", "--dir", directory));
    }
  }

  private LocalCluster startCluster(String directory) {
    String command =
        "cluster up --dir %s --kafka %s --storage %s %s"
            .formatted(
                directory,
                CLUSTER.readManifest().kafka(),
                CLUSTER.readManifest().storage(),
                NODE_OPTIONS);
    braid.runCommand(command.split(" ")).expectSuccess();
    return LocalCluster.openCluster(braid.directory().resolve(directory));
  }

  private static void killNodes(LocalCluster cluster) {
    cluster.killNode("coordinator-0");
    cluster.killNode("worker-0");
  }
}
