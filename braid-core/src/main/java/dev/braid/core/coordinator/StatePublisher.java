package dev.braid.core.coordinator;

import dev.braid.core.control.ControlMessage.StateUpdate;
import dev.braid.core.control.Messenger;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import java.util.List;

/** Sends workers the stored state: changes as they are written, and what a worker is missing. */
final class StatePublisher {
  private final Messenger messenger;
  private final StateReplica replica;

  /** Encoded once for each version, because all workers of a restarted cluster ask for one. */
  private byte[] snapshotMessage = new byte[0];

  private long snapshotVersion;

  StatePublisher(Messenger messenger, StateReplica replica) {
    this.messenger = messenger;
    this.replica = replica;
  }

  /** Sends a stored change to every worker with a session, a revoked one included. */
  void publishChange(StateChange change) {
    List<String> addresses =
        replica.getState().getSessions().stream()
            .map(session -> session.getNode().address())
            .distinct()
            .toList();
    messenger.broadcastMessage(addresses, new StateUpdate(List.of(change)));
  }

  void handleStateRequest(String workerAddress, long knownVersion) {
    ClusterState state = replica.getState();
    if (knownVersion >= state.getVersion()) {
      return;
    }
    List<StateChange> changes = replica.listChangesAfter(knownVersion);
    if (!changes.isEmpty()) {
      messenger.sendMessage(workerAddress, new StateUpdate(changes));
      return;
    }
    if (snapshotVersion != state.getVersion()) {
      snapshotVersion = state.getVersion();
      snapshotMessage = messenger.encodeMessage(new StateUpdate(List.of(state.createSnapshot())));
    }
    messenger.sendEncodedMessage(workerAddress, snapshotMessage);
  }
}
