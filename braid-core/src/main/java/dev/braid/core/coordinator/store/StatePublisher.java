package dev.braid.core.coordinator.store;

import dev.braid.core.control.ControlMessage.StateUpdate;
import dev.braid.core.control.Messenger;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sends workers the stored state: changes as they are written, and what a worker is missing. */
public final class StatePublisher {
  private final Messenger messenger;
  private final StateReplica replica;

  /**
   * The replies that lead to {@link #replyVersion}, by the version that they start from, or 0 for
   * the snapshot. All workers ask for the same one if a broadcast was lost or the cluster restarts.
   */
  private final Map<Long, byte[]> encodedReplies = new HashMap<>();

  private long replyVersion;

  public StatePublisher(Messenger messenger, StateReplica replica) {
    this.messenger = messenger;
    this.replica = replica;
  }

  /** Sends a stored change to every worker with a session, a revoked one included. */
  public void publishChange(StateChange change) {
    List<String> addresses =
        replica.getState().getSessions().stream()
            .map(session -> session.getNode().address())
            .distinct()
            .toList();
    messenger.broadcastMessage(addresses, new StateUpdate(List.of(change)));
  }

  public void handleStateRequest(String workerAddress, long knownVersion) {
    ClusterState state = replica.getState();
    if (knownVersion >= state.getVersion()) {
      return;
    }
    if (replyVersion != state.getVersion()) {
      replyVersion = state.getVersion();
      encodedReplies.clear();
    }
    List<StateChange> changes = replica.listChangesAfter(knownVersion);
    messenger.sendEncodedMessage(
        workerAddress,
        encodedReplies.computeIfAbsent(
            changes.isEmpty() ? 0 : knownVersion,
            baseVersion ->
                messenger.encodeMessage(
                    new StateUpdate(
                        changes.isEmpty() ? List.of(state.createSnapshot()) : changes))));
  }
}
