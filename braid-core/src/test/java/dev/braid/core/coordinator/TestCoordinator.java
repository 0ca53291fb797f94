package dev.braid.core.coordinator;

import dev.braid.base.runtime.CriticalSection;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.ProcessIdentity;
import java.util.List;

/** A process that runs a {@link Coordinator}. */
final class TestCoordinator extends TestProcess {
  final Coordinator coordinator;
  final ProcessIdentity identity;
  String fatalError;

  TestCoordinator(
      TestCluster cluster,
      NodeInfo node,
      List<String> coordinatorAddresses,
      ProcessIdentity identity) {
    super(cluster, node);
    this.identity = identity;
    coordinator =
        new Coordinator(
            createEnvironment(),
            cluster.settings,
            cluster.store.createClient(this),
            node,
            coordinatorAddresses,
            identity,
            CriticalSection.SINGLE_THREADED,
            message -> {
              fatalError = message;
              isAlive = false;
            });
  }

  @Override
  void handleMessage(byte[] message) {
    receiveMessage(message).run();
  }

  @Override
  Runnable receiveMessage(byte[] message) {
    return coordinator.receiveMessage(message);
  }

  @Override
  long step() {
    return coordinator.step();
  }
}
