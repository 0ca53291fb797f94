package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.Envelope;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.core.placement.StateDraft;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators on other addresses that are given the storage of an existing cluster. */
class SecondClusterTest {
  private static final List<String> OTHER_ADDRESSES = List.of("other:0", "other:1", "other:2");

  private final TestCluster cluster = TestCluster.startWithJob(3, 4);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondClusterIsRefusedAndInterruptsNoLease(boolean hasDeadCoordinator) {
    if (hasDeadCoordinator) {
      cluster.killProcess(cluster.coordinators.get(0));
    }
    List<TestCoordinator> second = startSecondCluster();

    cluster.assertHoldsFor(10_000, cluster::isJobRunning);

    assertThat(second)
        .allSatisfy(
            process ->
                assertThat(process.fatalError).contains("another cluster uses this storage"));
    assertThat(cluster.coordinators).allMatch(process -> process.fatalError == null);
    assertThat(cluster.getCoordinator().getClusterState().getCoordinators())
        .allMatch(holder -> holder.generation() == 0);
  }

  @Test
  void changeThatAnotherClusterHasWrittenToACopyOfTheStoreIsIgnored() {
    TestCoordinator receiver = cluster.coordinators.get(0);
    ClusterState state = receiver.coordinator.getClusterState();
    StateDraft draft = new StateDraft(state);
    draft.revokeSessions(state.listActiveSessions());
    byte[] message =
        MessageCodec.encodeEnvelope(
            new Envelope(
                state.getClusterId(),
                OTHER_ADDRESSES.get(1),
                new ControlMessage.StoredChange(draft.createChange(), "tag")));

    receiver.submitAction(0, () -> receiver.handleMessage(message));

    cluster.assertHoldsFor(
        3000, () -> receiver.coordinator.getClusterState().getVersion() == state.getVersion());
  }

  @Test
  void secondClusterStartsOnceTheFirstIsDead() {
    cluster.coordinators.forEach(cluster::killProcess);
    cluster.workers.forEach(cluster::killProcess);
    List<TestCoordinator> second = startSecondCluster();

    cluster.runFor(5000);

    assertThat(second).allMatch(process -> process.coordinator.isReady());
  }

  @Test
  void coordinatorOnANewAddressReplacesItsPredecessorOnlyWhileThatIsPaused() {
    TestCoordinator predecessor = cluster.coordinators.get(0);
    List<String> addresses = List.of("other:0", "coordinator-1:7000", "coordinator-2:7000");
    TestCoordinator refused = startCoordinator(0, addresses);
    cluster.assertHoldsFor(5000, cluster::isJobRunning);
    assertThat(refused.fatalError).contains("coordinator-0 still runs at coordinator-0:7000");

    predecessor.pauseProcess(6000);
    TestCoordinator replacement = startCoordinator(0, addresses);
    cluster.assertHoldsFor(8000, cluster::isJobRunning);

    assertThat(replacement.coordinator.isReady()).isTrue();
    assertThat(predecessor.fatalError).contains("was replaced");
  }

  private List<TestCoordinator> startSecondCluster() {
    return IntStream.range(0, 3).mapToObj(slot -> startCoordinator(slot, OTHER_ADDRESSES)).toList();
  }

  private TestCoordinator startCoordinator(int slot, List<String> addresses) {
    NodeInfo node = new NodeInfo("coordinator-" + slot, addresses.get(slot), "", "");
    TestCoordinator process =
        new TestCoordinator(
            cluster, node, addresses, new ProcessIdentity("other-" + slot, "other-" + slot));
    cluster.network.addProcess(process);
    return process;
  }
}
