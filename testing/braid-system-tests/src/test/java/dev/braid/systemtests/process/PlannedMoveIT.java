package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.systemtests.process.MainJob.Load;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PlannedMoveIT {
  private static final String WORKER = "worker-1";

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 3 --partitions 4 --worker-memory 512m --worker-threads 2 --rebalance-delay 2s");

  @Test
  void drainAndRebalancingUnderLoadMoveOnlyTheirTasksAndKeepTotalsExact() throws Exception {
    MainJob job = new MainJob(CLUSTER);
    job.submitJob();
    try (Load load = job.startSteadyLoad(1);
        VersionMonitor monitor = job.monitorVersions(load)) {
      TaskSnapshot before = job.readRunningTasks();

      JsonNode drain = CLUSTER.getScript().runCommand("drain", WORKER, "--json").expectJson();

      assertThat(drain.get("task_count").asInt()).isZero();
      job.assertOnlyTasksRestart(before.listTasksOn(WORKER), before);
      assertThat(job.openClient().getJob(NAME).get("recoveries"))
          .isNotEmpty()
          .allMatch(recovery -> recovery.get("cause").asText().equals("planned_move"));
      assertThat(CLUSTER.getScript().runCommand("status").expectSuccess())
          .containsPattern(WORKER + " .*drained")
          .contains("UTILIZATION_PERCENT", "RECORDS_PER_SECOND");
      monitor.waitForNewVersions(load.listBusiestSellers());
      TaskSnapshot drained = job.readRunningTasks();

      CLUSTER.openNodes().killNode(WORKER);
      CLUSTER.openNodes().startNode(WORKER);

      Polling.waitUntilAsserted(
          () -> {
            List<TaskInfo> tasks = job.openClient().listTasks(NAME);
            assertThat(tasks)
                .filteredOn(task -> WORKER.equals(task.worker()))
                .hasSize(tasks.size() / 3);
          });
      job.assertOnlyTasksRestart(job.readRunningTasks().listTasksOn(WORKER), drained);
      monitor.waitForNewVersions(load.listBusiestSellers());
    }
    job.assertExactTotals();
  }

  @Test
  void drainOfAnUnknownWorkerFails() {
    assertThat(CLUSTER.getScript().runCommand("drain", "worker-9").expectFailure())
        .contains("worker worker-9 is not in the cluster");
  }
}
