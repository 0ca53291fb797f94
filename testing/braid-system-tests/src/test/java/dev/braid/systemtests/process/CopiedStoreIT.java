package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A second cluster runs on a copy of the first one's store, with the same Kafka. */
class CopiedStoreIT {
  private static final String NODE_OPTIONS =
      "--workers 1 --coordinators 1 --worker-memory 512m --worker-threads 1";

  @RegisterExtension
  static final TestCluster ORIGINAL = new TestCluster(NODE_OPTIONS + " --partitions 2");

  private final BraidScript braid = ORIGINAL.getScript();
  private final MainJob job = new MainJob(ORIGINAL);

  @AfterEach
  void stopCopy() {
    braid.runCommand("cluster", "down", "--dir", "copy");
  }

  @Test
  void copyWritesToTheResultTopicsOnlyAfterItHasTakenThemOver() throws Exception {
    job.submitJob();
    job.sendEvents(1, 100_000, Partitioning.ROUND_ROBIN);
    job.assertExactTotals();
    ORIGINAL.runClusterCommand("down").expectSuccess();
    Path copiedStore = braid.directory().resolve("copied-storage");
    TestCluster.copyDirectory(ORIGINAL.getDirectory().resolve("storage"), copiedStore);
    ORIGINAL.runClusterCommand("up").expectSuccess();
    TaskSnapshot tasksBefore = job.readRunningTasks();

    BraidClient copy;
    try (MainJob.Load load = job.startSteadyLoad(2)) {
      copy =
          TestCluster.startCopy(braid, ORIGINAL, NODE_OPTIONS + " --storage " + copiedStore.toUri())
              .openClient();
      MainJob.assertSinksNeedTakeover(copy, "runs on a copy at", copiedStore.toString());
      assertThat(braid.runCommand("repair", NAME).expectFailure()).contains("--take-over");
      assertThat(braid.runCommand("repair", NAME, "--take-over").expectFailure())
          .contains("another cluster still writes");
    }
    job.assertExactTotals();
    assertThat(job.readRunningTasks().listRestartedTasks(tasksBefore)).isEmpty();
    assertThat(contentOf(ORIGINAL.openNodes().getLogFile("worker-0").toFile(), UTF_8))
        .doesNotContain("PRODUCER_FENCED", "INVALID_PRODUCER_EPOCH");

    ORIGINAL.openNodes().killNode("coordinator-0");
    ORIGINAL.openNodes().killNode("worker-0");
    job.sendEvents(3, 10_000, Partitioning.ROUND_ROBIN);
    braid.runCommand("repair", NAME, "--take-over").expectSuccess();
    job.sendEvents(4, 10_000, Partitioning.ROUND_ROBIN);
    job.assertExactTotals(List.of(copy));
  }
}
