package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage.PeerStatus;
import dev.braid.core.control.ControlMessage.RelayedStatus;
import dev.braid.core.control.Messenger;
import dev.braid.core.coordinator.grant.GrantLog;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.peer.Membership;
import dev.braid.core.coordinator.peer.PeerTracker;
import dev.braid.core.coordinator.peer.RemainingMajority;
import dev.braid.core.coordinator.peer.ReportRelay;
import dev.braid.core.coordinator.peer.StatusRelay;
import dev.braid.core.coordinator.store.StateReplica;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.NodeInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends this coordinator's status to its peers, and takes theirs. */
final class PeerExchange {
  private final Clock clock;
  private final StateReplica replica;
  private final Messenger messenger;
  private final RoundSchedule rounds;
  private final Membership membership;
  private final PeerTracker peers;
  private final FailureDetector detector;
  private final GrantLog grants;
  private final ShutdownTracker shutdown;
  private final ReportRelay reportRelay;
  private final StatusRelay statusRelay;
  private @Nullable PeerStatus lastStatus;
  private boolean isExiting;

  PeerExchange(
      Clock clock,
      StateReplica replica,
      Messenger messenger,
      RoundSchedule rounds,
      Membership membership,
      PeerTracker peers,
      FailureDetector detector,
      GrantLog grants,
      ShutdownTracker shutdown,
      ReportRelay reportRelay) {
    this.clock = clock;
    this.replica = replica;
    this.messenger = messenger;
    this.rounds = rounds;
    this.membership = membership;
    this.peers = peers;
    this.detector = detector;
    this.grants = grants;
    this.shutdown = shutdown;
    this.reportRelay = reportRelay;
    statusRelay = new StatusRelay(messenger, peers, detector);
  }

  RemainingMajority announceExit() {
    isExiting = true;
    return peers.checkRemainingMajority(membership.getSlot(), replica.getState());
  }

  /**
   * Tells the peers at every tick, and at once when a suspicion, confirmation or slow write has
   * changed.
   */
  void publishStatus(boolean isTick) {
    ClusterState state = replica.getState();
    PeerStatus previous = lastStatus;
    PeerStatus status =
        new PeerStatus(
            membership.getSlot(),
            membership.getGeneration(),
            previous == null ? 1 : previous.sequence() + 1,
            state.getVersion(),
            replica.isStoreReachable(),
            replica.isWritingSlowly(),
            replica.computeReadTimeoutNanos(),
            reportRelay.listUnheardSessions(),
            detector.listSuspectedSessions(),
            grants.listConfirmedSessions(membership.getAdmissionNanos(), clock.getNanos()),
            peers.listExitingSlots(membership.getSlot(), isExiting || shutdown.hasOwnRequest()),
            peers.listStamps(membership.getSlot(), state));
    lastStatus = status;
    peers.recordStatus(status, /* isRelayed= */ false, state);
    peers.updateConfirmations(membership.getSlot(), state);
    if (isTick
        || previous == null
        || status.isWritingSlowly() != previous.isWritingSlowly()
        || !status.suspectedSessions().equals(previous.suspectedSessions())
        || !status.confirmedSessions().equals(previous.confirmedSessions())) {
      messenger.broadcastMessage(listPeerAddresses(), status);
      statusRelay.sendToUnheardPeers(status, state);
    }
  }

  void handlePeerStatus(String sender, PeerStatus status) {
    recordStatus(status, /* isRelayed= */ false);
    reportRelay.sendReports(sender, status.unheardSessions());
  }

  private void recordStatus(PeerStatus status, boolean isRelayed) {
    peers.recordStatus(status, isRelayed, replica.getState());
    peers.updateConfirmations(membership.getSlot(), replica.getState());
    if (status.stateVersion() > replica.getState().getVersion() && replica.isStoreReachable()) {
      replica.requestRead();
    }
    if (!status.suspectedSessions().isEmpty() || !status.confirmedSessions().isEmpty()) {
      rounds.requestRound();
    }
  }

  void handleRelayedStatus(String workerAddress, RelayedStatus relayed, boolean isGranting) {
    if (!listPeerAddresses().contains(relayed.originAddress())) {
      return;
    }

    recordStatus(relayed.status(), /* isRelayed= */ true);
    if (relayed.needsReply() && isGranting && lastStatus != null) {
      statusRelay.sendReply(workerAddress, relayed, lastStatus);
    }
  }

  List<String> listPeerAddresses() {
    List<NodeInfo> nodes = replica.getState().listCoordinatorNodes();
    return IntStream.range(0, nodes.size())
        .filter(slot -> slot != membership.getSlot())
        .mapToObj(slot -> nodes.get(slot).address())
        .toList();
  }
}
