package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A small job recovers on the event loop of a job that has far more work and state. */
class FairSharesIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --partitions 1 --worker-memory 512m --worker-threads 1");

  private static final String BUSY_JOB_TEXT =
      """
      CREATE SOURCE visits (ts TIMESTAMP, page BIGINT)
      WITH (bootstrap_servers = '${kafka}', topic = 'visits');
      CREATE MATERIALIZED VIEW pages AS SELECT page, window_start, COUNT(*) AS visits
      FROM HOP(visits, ts, INTERVAL '1' MINUTE, INTERVAL '40' MINUTE) GROUP BY page, window_start;
      """;
  private static final int BUSY_PARTITION_COUNT = 48;
  private static final int BUSY_EVENT_COUNT = 1_500_000;
  private static final int BUSY_PAGE_COUNT = 200_003;

  @Test
  void smallJobCatchesUpWhileTheBusyOneStillHasABacklog() throws Exception {
    String kafka = CLUSTER.readManifest().kafka();
    Topics topics = new Topics(kafka);
    topics.createTopic("visits", BUSY_PARTITION_COUNT);
    topics.sendCompressedValues(
        "visits",
        BUSY_PARTITION_COUNT,
        BUSY_EVENT_COUNT,
        index -> "{\"ts\":1799238000000,\"page\":" + index % BUSY_PAGE_COUNT + "}");
    MainJob smallJob = new MainJob(CLUSTER);
    smallJob.submitJob();
    BraidClient client = smallJob.openClient();
    client.submitJob("busy", BUSY_JOB_TEXT, Map.of("kafka", kafka), 16);
    client.waitUntilRunning("busy", Polling.TIMEOUT);

    MainJob.Load load = smallJob.startSteadyLoad(1);
    try (load) {
      TaskSnapshot before = smallJob.readRunningTasks();
      CLUSTER.openNodes().findProcess("worker-0").orElseThrow().destroyForcibly();
      smallJob.assertOnlyTasksRestart(before.listTasksOn("worker-0"), before);
      Polling.waitUntilAsserted(
          () -> assertThat(client.getJob("busy").path("lag_offsets").asLong()).isPositive());
    }
    smallJob.assertExactTotals();
    assertThat(CLUSTER.openWorkerClients()).hasSize(1);
  }
}
