package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;

import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.systemtests.process.MainJob.Load;
import dev.braid.systemtests.storage.TestMinio;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class MinioClusterIT {
  @RegisterExtension
  @Order(1)
  static final TestMinio MINIO = new TestMinio();

  @RegisterExtension
  @Order(2)
  static final TestCluster CLUSTER =
      new TestCluster(
          () ->
              "--workers 3 --partitions 4 --worker-memory 512m --worker-threads 2 --no-rebalance "
                  + MINIO.formatClusterOptions());

  @Test
  void totalsAreExactAfterTheKillOfAWorker() throws Exception {
    MainJob job = new MainJob(CLUSTER);
    job.submitJob();
    job.sendEvents(1, 50_000, Partitioning.ROUND_ROBIN);
    job.assertExactTotals();

    try (Load load = job.startSteadyLoad(2);
        VersionMonitor monitor = job.monitorVersions(load)) {
      TaskSnapshot before = job.readRunningTasks();
      String owner = job.openClient().getPath(NAME, "sellers", load.getCelebrity()).owner();
      String worker = before.getWorker(owner);

      CLUSTER.openNodes().killNode(worker);

      job.assertOnlyTasksRestart(before.listTasksOn(worker), before);
      monitor.waitForNewVersions(load.listBusiestSellers());
    }
    job.assertExactTotals();
  }
}
