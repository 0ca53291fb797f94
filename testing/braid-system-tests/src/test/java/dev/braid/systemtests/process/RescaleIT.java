package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.BraidClient;
import dev.braid.systemtests.process.MainJob.Load;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Doubles the main job's tasks under load, with a hot key, and kills a worker during the splits.
 */
class RescaleIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 3 --coordinators 1 --partitions 2 --worker-memory 512m --worker-threads 1");

  @Test
  void rescaleSurvivesAKilledWorkerAndKeepsTotalsExact() throws Exception {
    MainJob job = new MainJob(CLUSTER);
    job.submitJob();
    BraidClient client = job.openClient();
    JsonNode before = client.getJob(NAME);
    int parallelism = 2 * before.get("parallelism").asInt();
    assertThat(
            CLUSTER
                .getScript()
                .runCommand("rescale", NAME, "--parallelism", "" + (parallelism + 1))
                .expectFailure())
        .contains("must be a multiple");

    try (Load load = job.startSteadyLoad(1);
        VersionMonitor monitor = job.monitorVersions(load)) {
      // A held parent keeps the rescale from ending before the kill.
      client.restartTask(NAME, "aggregate-items-0", Polling.TIMEOUT.multipliedBy(5));
      client.rescaleJob(NAME, before.get("instance").asText(), parallelism);
      Polling.waitUntilAsserted(
          () -> assertThat(client.getJob(NAME).at("/rescale/split_count").asInt()).isPositive());
      CLUSTER.openNodes().killNode("worker-1");
      client.restartTask(NAME, "aggregate-items-0", Duration.ZERO);

      JsonNode after =
          CLUSTER
              .getScript()
              .runCommand("rescale", NAME, "--parallelism", "" + parallelism, "--json")
              .expectJson();

      assertThat(after.get("rescale").isNull()).isTrue();
      assertThat(client.listTasks(NAME))
          .filteredOn(task -> task.kind().equals("aggregate"))
          .hasSize(2 * parallelism);
      monitor.waitForNewVersions(load.listBusiestSellers());
      Polling.waitUntilAsserted(() -> assertThat(client.getJob(NAME).get("hot_keys")).isNotEmpty());
    }
    job.assertExactTotals(List.of(client));
  }
}
