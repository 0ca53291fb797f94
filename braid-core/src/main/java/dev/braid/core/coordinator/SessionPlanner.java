package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.WorkerRegistration;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which sessions to fence, revoke and admit. Only a stored draft has an effect. */
final class SessionPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(SessionPlanner.class);

  private final Clock clock;
  private final ControlSettings settings;
  private final FailureDetector detector;
  private final PeerTracker peers;
  private final BrokenLinkTracker brokenLinks;
  private final ServiceReachability services;
  private final RevocationThrottle throttle;
  private final Map<String, JoinAttempt> joinsByAddress = new LinkedHashMap<>();

  /** Why a draft revokes each session. Its write may be pending, or may have failed. */
  private final Map<Integer, String> revocationCauses = new TreeMap<>();

  private record JoinAttempt(WorkerRegistration registration, long arrivalNanos) {}

  SessionPlanner(
      Clock clock,
      ControlSettings settings,
      FailureDetector detector,
      PeerTracker peers,
      BrokenLinkTracker brokenLinks,
      ServiceReachability services) {
    this.clock = clock;
    this.settings = settings;
    this.detector = detector;
    this.peers = peers;
    this.brokenLinks = brokenLinks;
    this.services = services;
    throttle = new RevocationThrottle(clock);
  }

  void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {
    throttle.handleStateChange(previous, current);
    revocationCauses.keySet().removeIf(id -> current.findSession(id) == null);
    for (WorkerSession session : change.sessions()) {
      JoinAttempt attempt = joinsByAddress.get(session.getNode().address());
      if (attempt != null && attempt.registration().equals(session.registration())) {
        joinsByAddress.remove(session.getNode().address());
      }
    }
  }

  /** Queues a request that has no session yet, and returns whether it is new. */
  boolean queueJoinRequest(WorkerRegistration registration) {
    JoinAttempt previous =
        joinsByAddress.put(
            registration.node().address(), new JoinAttempt(registration, clock.getNanos()));
    return previous == null || !previous.registration().equals(registration);
  }

  /** Adds what is due to {@code draft}, whose base is {@code state}. */
  void editDraft(StateDraft draft, ClusterState state) {
    peers.listConfirmedSessions(state).forEach(draft::fenceSession);
    List<WorkerSession> revoked = selectRevocations(state);
    draft.revokeSessions(revoked);
    addJoins(draft);
  }

  void logRevocations(StateChange storedChange) {
    for (WorkerSession session : storedChange.sessions()) {
      if (session.isRevoked()) {
        LOG.info(
            "Revoked session {} of {}: {}",
            session.id(),
            session.getNode().id(),
            revocationCauses.get(session.id()));
      }
    }
  }

  private List<WorkerSession> selectRevocations(ClusterState state) {
    List<WorkerSession> revoked = new ArrayList<>();
    int tokenCount = throttle.countAvailableTokens();
    for (WorkerSession session : peers.listSuspectedSessions(state)) {
      // A worker that has restarted is no sign of overload, and its successor is waiting.
      if (detector.isSuperseded(session.id())
          || (detector.isUnreachable(session.id()) && tokenCount-- > 0)) {
        revoked.add(session);
        revocationCauses.put(session.id(), detector.describeSuspicion(session.id()));
      }
    }
    if (revoked.isEmpty() && tokenCount > 0) {
      WorkerSession cutOff = services.selectWorkerToMove(state);
      WorkerSession moved = cutOff != null ? cutOff : brokenLinks.selectWorkerToMove(state);
      if (moved != null) {
        revoked.add(moved);
        revocationCauses.put(
            moved.id(),
            cutOff != null
                ? "it cannot reach " + services.findCutOffSessions(state).get(moved.id())
                : "it has the most broken links to other workers");
      }
    }
    return revoked;
  }

  /** Admits each waiting worker whose address and id no active session has. */
  private void addJoins(StateDraft draft) {
    long now = clock.getNanos();
    joinsByAddress.values().removeIf(join -> now - join.arrivalNanos() > settings.leaseNanos());
    Set<String> addedNodeIds = new HashSet<>();
    for (JoinAttempt join : joinsByAddress.values()) {
      NodeInfo node = join.registration().node();
      if (detector.findSessionByAddress(node.address()) == null
          && !detector.hasSessionWithNodeId(node.id())
          && addedNodeIds.add(node.id())) {
        draft.addSession(join.registration());
      }
    }
    if (!addedNodeIds.isEmpty()) {
      ClusterState edited = draft.getState();
      draft.setExpectedWorkerCount(
          Math.max(edited.getHeader().expectedWorkerCount(), edited.listActiveSessions().size()));
    }
  }
}
