package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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
    Path copiedStore = copyStore();
    ORIGINAL.runClusterCommand("up").expectSuccess();
    TaskSnapshot tasksBefore = job.readRunningTasks();

    BraidClient copy;
    try (MainJob.Load load = job.startSteadyLoad(2)) {
      copy = startCopy(copiedStore);
      Polling.waitUntilAsserted(
          () ->
              assertThat(copy.listTasks(NAME))
                  .filteredOn(task -> task.kind().equals("sink"))
                  .isNotEmpty()
                  .allMatch(task -> task.state().equals("failed")));
      JsonNode status = copy.getJob(NAME);
      assertThat(status.get("state").asText()).isEqualTo("failed");
      assertThat(status.at("/failures/0/cause").asText())
          .contains("runs on a copy at", copiedStore.toString(), "--take-over");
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

  /** The copy becomes the default cluster of {@code braid}. */
  private BraidClient startCopy(Path store) {
    String command =
        "cluster up --dir copy --kafka %s --storage %s %s"
            .formatted(ORIGINAL.readManifest().kafka(), store.toUri(), NODE_OPTIONS);
    braid.runCommand(command.split(" ")).expectSuccess();
    return LocalCluster.openCluster(braid.directory().resolve("copy")).openClient();
  }

  private Path copyStore() throws IOException {
    Path source = ORIGINAL.getDirectory().resolve("storage");
    Path target = braid.directory().resolve("copied-storage");
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
    return target;
  }
}
