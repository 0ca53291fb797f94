package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.health.ExternalService;
import dev.braid.core.health.WorkerThread;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starved and lossy workers. Times are simulated. */
class SlowWorkerTest extends PartialFailureFixture {
  @Test
  void workersThatRecoverLastFromStarvationAreNotRevoked() {
    workers.forEach(SlowWorkerTest::starveWorker);
    cluster.runFor(10_000);
    for (TestWorker worker : workers) {
      worker.prober.lagMillis.clear();
      cluster.runFor(100);
    }
    cluster.runFor(10_000);

    assertNothingHasMoved();
  }

  @Test
  void starvationDoesNotMultiplyProbes() {
    TestProber prober = workers.get(0).prober;
    prober.peerProbeCount = 0;
    prober.serviceProbeCount = 0;
    cluster.runFor(20_000);
    int normalPeerCount = prober.peerProbeCount;
    int normalServiceCount = prober.serviceProbeCount;

    workers.forEach(SlowWorkerTest::starveWorker);
    cluster.runFor(20_000);

    assertThat(prober.peerProbeCount - normalPeerCount).isLessThanOrEqualTo(normalPeerCount);
    assertThat(prober.serviceProbeCount - normalServiceCount)
        .isLessThanOrEqualTo(normalServiceCount + 1);
  }

  @Test
  void workersThatReconnectLastAfterAnOutageOfKafkaAreNotRevoked() {
    workers.forEach(worker -> worker.prober.unreachableServices.add(ExternalService.Kind.KAFKA));
    cluster.runFor(5000);
    for (TestWorker worker : workers) {
      worker.prober.unreachableServices.clear();
      cluster.runFor(400);
    }

    assertNothingHasMoved();
  }

  @Test
  void slowBrokerThatKeepsOneWorkerAfterAnotherWaitingGetsNoneRevoked() {
    for (int index = 0; index < WORKER_COUNT; index += 5) {
      List<TestWorker> group = workers.subList(index, index + 5);
      group.forEach(worker -> worker.prober.unreachableServices.add(ExternalService.Kind.KAFKA));
      cluster.runFor(index < WORKER_COUNT / 2 ? 1100 : 4000);
      group.forEach(worker -> worker.prober.unreachableServices.clear());
    }

    assertNothingHasMoved();
  }

  @ParameterizedTest
  @ValueSource(strings = {"network", "threads", "hypervisor"})
  void slowWorkerHandsItsTasksOverAndGetsNoOthers(String cause) {
    TestWorker worker = workers.get(3);
    switch (cause) {
      case "network" -> worker.prober.delayMillis = 200;
      case "threads" -> starveWorker(worker);
      default -> {
        worker.prober.stolenPercent = 70;
        worker.prober.lagMillis.put(WorkerThread.TASKS, 1200L);
      }
    }

    waitUntilTasksLeave(List.of(worker), 12_000);

    assertThat(listRevokedWorkers()).isEmpty();
    cluster.killProcess(workers.get(0));
    cluster.awaitRunningJob(2000);
    assertThat(worker.epochs).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 110})
  void stolenTimeMovesNoTaskThatIsOnTime(long delayMillis) {
    TestProber prober = workers.get(3).prober;
    prober.stolenPercent = 70;
    prober.delayMillis = delayMillis;

    cluster.runFor(60_000);

    assertNothingHasMoved();
  }

  @Test
  void workersWithStolenTimeDoNotPreventTheReliefOfASlowOne() {
    workers.subList(1, 13).forEach(worker -> worker.prober.stolenPercent = 70);
    starveWorker(workers.get(0));

    waitUntilTasksLeave(workers.subList(0, 1), 12_000);

    assertThat(listRevokedWorkers()).isEmpty();
  }

  @Test
  void slowWorkersAreRelievedOneAtATime() {
    List<TestWorker> slowWorkers = workers.subList(0, 3);
    slowWorkers.forEach(worker -> worker.prober.delayMillis = 200);

    cluster.assertHoldsFor(
        15_000,
        () ->
            slowWorkers.stream()
                    .filter(worker -> worker.epochs.stream().anyMatch(epoch -> epoch.isStopping))
                    .count()
                <= 1);

    assertThat(workers).filteredOn(worker -> worker.epochs.isEmpty()).isEqualTo(slowWorkers);
  }

  @Test
  void nobodyIsRelievedWhileManyAreSlow() {
    workers.subList(0, 12).forEach(SlowWorkerTest::starveWorker);
    cluster.runFor(20_000);

    assertNothingHasMoved();
  }

  private static void starveWorker(TestWorker worker) {
    List.of(WorkerThread.NETWORK, WorkerThread.KAFKA, WorkerThread.TASKS)
        .forEach(thread -> worker.prober.lagMillis.put(thread, 3000L));
  }
}
