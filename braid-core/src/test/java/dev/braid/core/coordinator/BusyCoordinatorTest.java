package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.ControlSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The coordinators' control threads are busy with long steps. Times are simulated. */
class BusyCoordinatorTest {
  private final TestCluster cluster = TestCluster.startWithJob(3, 4);

  @Test
  void longStepsLapseNoLeaseAndLengthenNoSuspicionTimeout() {
    for (int step = 0; step < 20; step++) {
      stallCoordinators(950);
      cluster.assertHoldsFor(960, this::hasAllLeases);
    }

    assertThat(cluster.listEpochs()).containsOnly(1);
    assertThat(cluster.getCoordinator().getQueries().collectHeartbeatStatistics().timeoutNanos())
        .containsOnly(ControlSettings.DEFAULT.getMinSuspicionTimeoutNanos());
  }

  @Test
  void stepsOfTwoSecondsLapseNoLease() {
    for (int step = 0; step < 10; step++) {
      stallCoordinators(2000);
      cluster.assertHoldsFor(2200 + 130 * step, this::hasAllLeases);
    }

    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  /**
   * Only the control thread reads the store, and so learns of a takeover (R12). That takes 3 s, and
   * the last lease 900 ms more.
   */
  @Test
  void controlThreadsThatHangEndTheGrants() {
    stallCoordinators(6750);

    cluster.runFor(3750);

    cluster.assertHoldsFor(2900, () -> cluster.countPublishingTasks() == 0);
    cluster.awaitRunningJob(1000);
    assertThat(cluster.listEpochs()).containsOnly(1);
  }

  @Test
  void workerThatIsKilledDuringALongStepIsFencedOneLeaseAfterItsLastGrant() {
    stallCoordinators(900);
    cluster.runFor(600);

    cluster.killProcess(cluster.workers.get(1));
    cluster.runFor(50);

    assertThat(50 + cluster.awaitRunningJob(2000)).isBetween(750L, 1000L);
  }

  @Test
  void jobThatStartsWhileMostLeasesHaveLapsedIsSpreadOverAllWorkers() {
    TestCluster large = new TestCluster(1, 3, 12, 12);
    large.awaitWorkers();
    List<TestWorker> lapsed = large.workers.subList(2, 12);
    Runnable heal = large.network.cutLinks((sender, receiver) -> lapsed.contains(receiver));
    large.runFor(2500);

    large.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 8, 12));
    large.runFor(1000);
    heal.run();

    large.awaitRunningJob(2000);
    assertThat(large.countTasksPerWorker()).allMatch(taskCount -> taskCount >= 2);
  }

  @Test
  void jobThatStartsWhileLeasesLapseInTurnIsSpreadOverAllWorkers() {
    TestCluster large = new TestCluster(1, 3, 12, 12);
    large.awaitWorkers();
    large.runFor(1000);
    // In every 5 s, each of two groups of five workers gets grants for 600 ms.
    Runnable heal =
        large.network.cutLinks(
            (sender, receiver) -> {
              int index = large.workers.indexOf(receiver);
              long phaseNanos =
                  large.scheduler.getNanos() + TestScheduler.toNanos(index % 2 * 2500L);
              return large.coordinators.contains(sender)
                  && index >= 2
                  && phaseNanos % TestScheduler.toNanos(5000) >= TestScheduler.toNanos(600);
            });
    large.runFor(5000);

    large.submitJob(TestCluster.createSubmission(TestCluster.JOB_NAME, 8, 12));
    large.runUntil(() -> !large.listEpochs().contains(0), 11_000);
    heal.run();

    large.awaitRunningJob(3000);
    assertThat(large.listEpochs()).containsOnly(1);
    assertThat(large.countTasksPerWorker()).allMatch(taskCount -> taskCount >= 2);
  }

  private void stallCoordinators(long millis) {
    cluster.coordinators.forEach(process -> process.submitAction(0, () -> {}));
    cluster.runFor(0);
    cluster.coordinators.forEach(process -> process.stallMainThread(millis));
  }

  private boolean hasAllLeases() {
    return cluster.workers.stream().allMatch(worker -> worker.agent.isReady());
  }
}
