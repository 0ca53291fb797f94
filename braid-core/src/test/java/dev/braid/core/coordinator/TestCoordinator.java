package dev.braid.core.coordinator;

import dev.braid.core.placement.NodeInfo;
import java.util.List;

/** A process that runs a {@link Coordinator}. */
final class TestCoordinator extends TestProcess {
  final Coordinator coordinator;
  final String identityToken;
  String fatalError;

  TestCoordinator(
      TestCluster cluster, NodeInfo node, List<String> coordinatorAddresses, String identityToken) {
    super(cluster, node);
    this.identityToken = identityToken;
    coordinator =
        new Coordinator(
            createEnvironment(),
            cluster.settings,
            cluster.store.createClient(this),
            node,
            coordinatorAddresses,
            identityToken,
            message -> {
              fatalError = message;
              isAlive = false;
            });
  }

  @Override
  void handleMessage(byte[] message) {
    coordinator.handleMessage(message);
  }

  @Override
  long step() {
    return coordinator.step();
  }
}
