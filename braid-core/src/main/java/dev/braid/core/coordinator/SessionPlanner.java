package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage.SessionEnded;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.peer.PeerTracker;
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
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides which sessions to fence, revoke and admit. Only a stored draft has an effect. */
final class SessionPlanner {
  private static final Logger LOG = LoggerFactory.getLogger(SessionPlanner.class);

  /** Every worker receives every write, so joins are written 500 ms apart at 2,000 workers. */
  private static final long JOIN_INTERVAL_PER_SESSION_NANOS = 250_000;

  /** A write takes about this long, and so collects the joins of a smaller cluster by itself. */
  private static final long MIN_JOIN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Clock clock;
  private final ControlSettings settings;
  private final FailureDetector detector;
  private final PeerTracker peers;
  private final HealthTracker health;
  private final RevocationThrottle throttle;
  private final Map<String, JoinAttempt> joinsByAddress = new LinkedHashMap<>();

  /** Why a draft revokes each session. Its write may be pending, or may have failed. */
  private final Map<Integer, String> revocationCauses = new TreeMap<>();

  /** The sessions that are proved to have ended, until the state no longer has them. */
  private final Set<Integer> endedSessionIds = new TreeSet<>();

  private final DuplicateIdDetector duplicateIds = new DuplicateIdDetector();
  private long nextJoinNanos = Long.MIN_VALUE;

  private record JoinAttempt(
      WorkerRegistration registration, long firstArrivalNanos, long arrivalNanos) {}

  SessionPlanner(
      Clock clock,
      ControlSettings settings,
      FailureDetector detector,
      PeerTracker peers,
      HealthTracker health) {
    this.clock = clock;
    this.settings = settings;
    this.detector = detector;
    this.peers = peers;
    this.health = health;
    throttle = new RevocationThrottle(clock);
  }

  void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {
    throttle.handleStateChange(previous, current);
    // A change that both revokes and fences a session is logged after this call.
    revocationCauses.keySet().removeIf(id -> previous.findSession(id) == null);
    endedSessionIds.removeIf(id -> current.findSession(id) == null);
    long joinIntervalNanos = current.getSessions().size() * JOIN_INTERVAL_PER_SESSION_NANOS;
    if (current.getHeader().lastSessionId() > previous.getHeader().lastSessionId()
        && joinIntervalNanos >= MIN_JOIN_INTERVAL_NANOS) {
      nextJoinNanos = clock.getNanos() + joinIntervalNanos;
    }
    for (WorkerSession session : change.sessions()) {
      JoinAttempt attempt = joinsByAddress.get(session.getNode().address());
      if (attempt != null && attempt.registration().equals(session.registration())) {
        joinsByAddress.remove(session.getNode().address());
      }
    }
  }

  /** Queues a request that has no session yet, and returns whether it is new. */
  boolean queueJoinRequest(WorkerRegistration registration) {
    long now = clock.getNanos();
    NodeInfo node = registration.node();
    JoinAttempt previous = joinsByAddress.get(node.address());
    boolean isNew = previous == null || !previous.registration().equals(registration);
    long firstArrivalNanos = previous == null || isNew ? now : previous.firstArrivalNanos();
    joinsByAddress.put(node.address(), new JoinAttempt(registration, firstArrivalNanos, now));
    WorkerSession holder = detector.findSessionByNodeId(node.id());
    if (holder != null) {
      duplicateIds.pollWarning(node, holder.getNode(), firstArrivalNanos, now).ifPresent(LOG::warn);
    }
    return isNew;
  }

  /** Takes the proof that a session has ended, and returns whether it is new. */
  boolean recordSessionEnd(SessionEnded ended, ClusterState state) {
    boolean isNew = ended.appliesTo(state) && endedSessionIds.add(ended.session());
    if (isNew) {
      LOG.info(
          "Session {} is proved to have ended, so nothing waits for its lease", ended.session());
    }
    return isNew;
  }

  /** Returns the sessions of {@code state} that can never hold a lease again (R12). */
  Set<Integer> listFencedSessions(ClusterState state) {
    Set<Integer> sessionIds = new TreeSet<>(endedSessionIds);
    sessionIds.addAll(peers.listConfirmedSessions(state));
    return sessionIds;
  }

  /** Adds what is due to {@code draft}, whose base is {@code state}. */
  void editDraft(StateDraft draft, ClusterState state) {
    List<WorkerSession> revoked = selectRevocations(state);
    revoked.removeIf(session -> endedSessionIds.contains(session.id()));
    for (int sessionId : endedSessionIds) {
      if (state.isSessionActive(sessionId)) {
        revoked.add(state.findSession(sessionId));
        revocationCauses.put(sessionId, "its process has exited");
      }
    }
    draft.revokeSessions(revoked);
    listFencedSessions(state).forEach(draft::fenceSession);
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
    List<WorkerSession> suspected = peers.listSuspectedSessions(state);
    boolean isPartitioned = health.isPartitioned(suspected, state);
    int tokenCount = isPartitioned ? suspected.size() : throttle.countAvailableTokens();
    // Revoking a part of them would only add work, and the others would still be stalled.
    boolean isClusterStalled =
        !suspected.isEmpty()
            && !isPartitioned
            && detector.countStalledSessions() > throttle.getCapacity();
    for (WorkerSession session : suspected) {
      // A worker that has restarted is no sign of overload, and its successor is waiting.
      if (detector.isSuperseded(session.id())
          || (detector.isUnreachable(session.id())
              && !(isClusterStalled && detector.mayBeStalled(session.id()))
              && tokenCount-- > 0)) {
        revoked.add(session);
        revocationCauses.put(session.id(), detector.describeSuspicion(session.id()));
      }
    }
    // Starved workers give no evidence of a cut, so these revocations need no throttle.
    health
        .getRevocationCauses()
        .forEach(
            (sessionId, cause) -> {
              WorkerSession session = state.findSession(sessionId);
              if (session != null && !session.isRevoked() && !revoked.contains(session)) {
                revoked.add(session);
                revocationCauses.put(sessionId, cause);
              }
            });
    return revoked;
  }

  /** Admits each waiting worker whose address and id no active session has. */
  private void addJoins(StateDraft draft) {
    long now = clock.getNanos();
    joinsByAddress.values().removeIf(join -> now - join.arrivalNanos() > settings.leaseNanos());
    if (now < nextJoinNanos && draft.isEmpty()) {
      return;
    }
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
