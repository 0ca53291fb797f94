package dev.braid.core.coordinator.peer;

import dev.braid.core.control.ControlMessage.PeerStatus;
import dev.braid.core.control.ControlMessage.RelayedStatus;
import dev.braid.core.control.Messenger;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.WorkerSession;
import java.util.List;

/**
 * Exchanges statuses through workers with the peers that this coordinator does not hear in time. A
 * cut or slow link between two coordinators therefore does not look like a lost majority.
 */
public final class StatusRelay {
  private static final int RELAY_WORKER_COUNT = 2;

  private final Messenger messenger;
  private final PeerTracker peers;
  private final FailureDetector detector;
  private long roundCount;

  public StatusRelay(Messenger messenger, PeerTracker peers, FailureDetector detector) {
    this.messenger = messenger;
    this.peers = peers;
    this.detector = detector;
  }

  /** Uses other workers for each status, since some of them may miss the peer too. */
  public void sendToUnheardPeers(PeerStatus status, ClusterState state) {
    roundCount++;
    List<NodeInfo> nodes = state.listCoordinatorNodes();
    for (int slot = 0; slot < nodes.size(); slot++) {
      if (slot == status.slot()
          || (peers.isReachable(slot) && !peers.isLinkSlow(slot, status.slot()))) {
        continue;
      }
      List<WorkerSession> workers =
          state.listActiveSessions().stream()
              .filter(session -> detector.isHealthy(session.id()))
              .toList();
      RelayedStatus message =
          new RelayedStatus(
              nodes.get(status.slot()).address(), nodes.get(slot).address(), status, true);
      for (int count = 0; count < Math.min(RELAY_WORKER_COUNT, workers.size()); count++) {
        int index = Math.floorMod(roundCount * RELAY_WORKER_COUNT + count, workers.size());
        messenger.sendMessage(workers.get(index).getNode().address(), message);
      }
    }
  }

  /** Answers through the same worker, because the link may be cut in one direction only. */
  public void sendReply(String workerAddress, RelayedStatus request, PeerStatus status) {
    messenger.sendMessage(
        workerAddress,
        new RelayedStatus(
            /* originAddress= */ request.targetAddress(),
            /* targetAddress= */ request.originAddress(),
            status,
            false));
  }
}
