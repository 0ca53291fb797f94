package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.health.ExternalService;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that reach the coordinators, but not each other or Kafka. Times are simulated. */
class NetworkCutTest extends PartialFailureFixture {
  private final List<TestWorker> group = List.copyOf(workers.subList(4, 7));

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 10, 14})
  void smallerSideIsRevokedInOneWrite(int groupSize) {
    List<TestWorker> side = workers.subList(0, groupSize);

    cutOffGroup(side);

    assertRevokedTogether(side, 2100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWayCutIsResolvedLikeAnyOther(boolean isOutgoing) {
    cutWorkerLinks(
        (sender, receiver) ->
            group.contains(sender) == isOutgoing && group.contains(receiver) != isOutgoing);

    assertRevokedTogether(group, 2100);
    assertThat(group).allMatch(worker -> worker.agent.isCutOff());
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void tenWorkersAndACoordinatorLoseToTwentyWorkers(
      int coordinatorIndex, boolean losesOtherCoordinators) {
    List<TestProcess> side = new ArrayList<>(workers.subList(0, 10));
    side.add(cluster.coordinators.get(coordinatorIndex));
    List<TestWorker> otherSide = workers.subList(10, WORKER_COUNT);

    cluster.network.cutLinks(
        (sender, receiver) ->
            side.contains(sender) != side.contains(receiver)
                && (losesOtherCoordinators
                    || otherSide.contains(sender)
                    || otherSide.contains(receiver)));

    waitUntilTasksLeave(workers.subList(0, 10), 3000);
    cluster.assertHoldsFor(15_000, cluster::isJobRunning);
    assertThat(listRevokedWorkers()).isEqualTo(workers.subList(0, 10));
    // Without its peers, a coordinator cannot know that its view is worse than theirs.
    assertThat(cluster.coordinators)
        .allMatch(
            node ->
                node.coordinator.isCutOff() == (side.contains(node) && !losesOtherCoordinators));
  }

  @Test
  void onlyACoordinatorThatLosesItsPeersAndTheWorkersIsIsolated() {
    TestCoordinator first = cluster.coordinators.get(0);
    cluster.network.cutLinks((sender, receiver) -> (sender == first) != (receiver == first));
    cluster.runUntil(first.coordinator::isIsolated, 10_000);
    assertThat(cluster.coordinators)
        .filteredOn(node -> node.coordinator.isIsolated())
        .containsExactly(first);

    cluster.network.healLinks();
    cluster.runUntil(() -> !first.coordinator.isIsolated(), 10_000);
  }

  @Test
  void workerWithAllSourcesIsNotRevokedForTheLinksToAGroup() {
    cluster.network.exchangesPackets =
        (worker, peer) -> worker == workers.get(0) || peer == workers.get(0);
    cluster.runFor(15_000);

    cutOffGroup(group);

    waitUntilTasksLeave(group, 3000);
    assertThat(listRevokedWorkers()).isEqualTo(group);
  }

  @Test
  void singleBrokenLinkCostsOneOfItsEnds() {
    List<TestWorker> pair = group.subList(0, 2);

    cutWorkerLinks((sender, receiver) -> pair.contains(sender) && pair.contains(receiver));

    cluster.runFor(3100);
    assertThat(listRevokedWorkers()).singleElement().isIn(pair);
  }

  @Test
  void workerWithTheMostBrokenLinksIsRevokedAndOnlyItsTasksRestartOnce() {
    TestWorker worker = group.get(0);
    int taskCount = worker.epochs.size();
    List<TestWorker> peers = workers.subList(0, 2);

    cutWorkerLinks((sender, receiver) -> peers.contains(sender) && receiver == worker);
    cluster.runFor(10_000);

    assertThat(cluster.isJobRunning()).isTrue();
    assertThat(listRevokedWorkers()).containsExactly(worker);
    assertThat(worker.epochs).isEmpty();
    assertThat(cluster.listEpochs())
        .filteredOn(epoch -> epoch > 1)
        .hasSize(taskCount)
        .containsOnly(2);
  }

  @Test
  void shortRepeatedCutsRevokeNobody() {
    for (int round = 0; round < 8; round++) {
      Runnable heal = cutOffGroup(group);
      cluster.runFor(1200);
      heal.run();
      cluster.runFor((round % 2 == 0 ? 400 : 4500) + 200 * round);
    }

    assertNothingHasMoved();
  }

  @Test
  void shortCutsInQuickSuccessionRevokeOnlyTheGroup() {
    for (int round = 0; round < 8; round++) {
      Runnable heal = cutOffGroup(group);
      cluster.runFor(1200);
      heal.run();
      cluster.runFor(400 + 200 * round);
    }

    assertThat(listRevokedWorkers()).isEqualTo(group);
  }

  @Test
  void cutThatHealsBeforeItCanBeStoredRevokesNobody() {
    cluster.coordinators.forEach(coordinator -> coordinator.pauseProcess(5200));
    Runnable heal = cutOffGroup(group);
    cluster.runFor(5000);
    heal.run();
    cluster.runFor(5000);

    assertNothingHasMoved();
  }

  @Test
  void linksThatHealLastDoNotGetAHealthyWorkerRevoked() {
    Runnable healMostLinks = cutOffGroup(group);
    Runnable healLastLinks =
        cutWorkerLinks((sender, receiver) -> sender == workers.get(0) && group.contains(receiver));
    cluster.runFor(1200);
    healMostLinks.run();
    cluster.runFor(900);
    healLastLinks.run();
    cluster.runFor(5000);

    assertNothingHasMoved();
  }

  @Test
  void flappingCutFromKafkaIsResolvedInItsSecondPhase() {
    Set<ExternalService.Kind> unreachableServices = workers.get(0).prober.unreachableServices;
    for (int phase = 0; phase < 2; phase++) {
      unreachableServices.add(ExternalService.Kind.KAFKA);
      cluster.runFor(1500);
      unreachableServices.clear();
      cluster.runFor(500);
    }

    assertThat(listRevokedWorkers()).containsExactly(workers.get(0));
  }

  @Test
  void lossOfAllLinksRevokesNobody() {
    cutWorkerLinks((sender, receiver) -> true);
    cluster.runFor(15_000);

    assertNothingHasMoved();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void workersWithoutKafkaLoseTheirTasksButServeReads(int groupSize) {
    List<TestWorker> side = workers.subList(0, groupSize);

    side.forEach(worker -> worker.prober.unreachableServices.add(ExternalService.Kind.KAFKA));

    waitUntilTasksLeave(side, 2500);
    cluster.assertHoldsFor(15_000, cluster::isJobRunning);
    assertThat(listRevokedWorkers()).isEqualTo(side).noneMatch(worker -> worker.agent.isCutOff());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workerThatIsStillCutOffGetsNoTaskOfTheNextFailure(boolean restartsProcess) {
    cutWorkerLinks(
        (sender, receiver) ->
            sender.node.equals(group.get(0).node) != receiver.node.equals(group.get(0).node));
    cluster.runFor(20_000);
    if (restartsProcess) {
      cluster.killProcess(workers.get(4));
      cluster.startWorker(4);
      cluster.runFor(2000);
    }

    cluster.killProcess(workers.get(0));

    cluster.awaitRunningJob(2000);
    assertThat(workers.get(4).epochs).isEmpty();
  }

  @Test
  void quarantinedWorkerKeepsServingReadsWhileAnotherOneIsPaused() {
    TestWorker worker = group.get(0);
    Runnable heal = cutOffGroup(List.of(worker));
    cluster.runFor(3000);
    heal.run();
    cluster.runFor(3000);
    assertThat(getState(worker)).isEqualTo(ClusterStatus.WorkerState.QUARANTINED);

    workers.get(0).pauseProcess(10_000);
    cluster.network.isolateProcesses(workers.get(0));

    cluster.assertHoldsFor(5000, () -> !worker.agent.isCutOff());
  }

  @Test
  void quarantineStartsAtTheEndOfTheCutAndDoubles() {
    TestWorker worker = group.get(0);
    for (long expectedMillis = 10_000; expectedMillis <= 40_000; expectedMillis *= 2) {
      Runnable heal = cutOffGroup(List.of(worker));
      cluster.runFor(8000);
      assertThat(worker.agent.isCutOff()).isTrue();
      heal.run();

      cluster.runUntil(() -> !worker.agent.isCutOff(), 3000);
      assertThat(
              cluster.runUntil(
                  () -> getState(worker) == ClusterStatus.WorkerState.ACTIVE, 2 * expectedMillis))
          .isBetween(expectedMillis - 1500, expectedMillis + 1500);
    }
  }

  private ClusterStatus.WorkerState getState(TestWorker worker) {
    return cluster.getCoordinator().getQueries().getClusterStatus().workers().stream()
        .filter(status -> status.node().equals(worker.node))
        .findAny()
        .orElseThrow()
        .state();
  }

  private void assertRevokedTogether(List<TestWorker> side, long timeoutMillis) {
    cluster.checksEpochs = true;
    cluster.runUntil(() -> !listRevokedWorkers().isEmpty(), timeoutMillis);
    assertThat(listRevokedWorkers()).isEqualTo(side);
    waitUntilTasksLeave(side, 300);
    cluster.checksEpochs = false;
    cluster.assertHoldsFor(15_000, cluster::isJobRunning);
    assertThat(listRevokedWorkers()).isEqualTo(side);
  }
}
