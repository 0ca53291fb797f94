package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.health.ExternalService;
import dev.braid.core.health.WorkerHealth;
import dev.braid.core.health.WorkerHealth.Admission;
import dev.braid.core.health.WorkerHealth.SilentPeer;
import dev.braid.core.health.WorkerThread;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.WorkerSession;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's opinion of the workers that send heartbeats, but may be unable to run tasks. It
 * affects only which sessions are revoked and where tasks go, never whether that is safe.
 */
final class HealthTracker {
  /** The cluster is overloaded if more than one worker in this many is starved. */
  private static final int WORKERS_PER_STARVED_WORKER = 4;

  private final Clock clock;
  private final ServiceReachability services = new ServiceReachability();
  private final ImpairmentTracker impairments;
  private final Map<Integer, SessionHealth> sessions = new LinkedHashMap<>();
  private final Map<Integer, SessionHealth> recentSessions = new LinkedHashMap<>();
  private HealthStatus verdict = new HealthStatus();

  HealthTracker(Clock clock, BooleanSupplier hasHeadroom) {
    this.clock = clock;
    impairments = new ImpairmentTracker(hasHeadroom);
  }

  void recordHeartbeat(ControlMessage.Heartbeat heartbeat, ClusterState state) {
    if (state.isSessionActive(heartbeat.session())) {
      long nowNanos = clock.getNanos();
      sessions
          .computeIfAbsent(heartbeat.session(), id -> new SessionHealth(id, nowNanos))
          .recordHeartbeat(heartbeat, state, nowNanos);
    }
  }

  /**
   * Derives the verdict that the other methods use. Call it at the start of each planning round.
   */
  void updateVerdict(ClusterState state) {
    long nowNanos = clock.getNanos();
    sessions.keySet().removeIf(id -> !state.isSessionActive(id));
    recentSessions.clear();
    sessions.values().stream()
        .filter(session -> session.isRecent(nowNanos))
        .forEach(session -> recentSessions.put(session.id, session));
    verdict = new HealthStatus();
    services.addFindings(verdict, state, recentSessions, nowNanos);
    new SilentLinkGraph(recentSessions, nowNanos).addFindings(verdict, state);
    // The heartbeats of a lossy or starved worker have gaps, so its last one counts at any age.
    impairments.addFindings(verdict, state, sessions.values(), nowNanos);
    if (state.listActiveSessions().stream()
        .noneMatch(
            session ->
                recentSessions.containsKey(session.id())
                    && !session.isDraining()
                    && !verdict.excludedSessions().contains(session.id()))) {
      // The tasks would have no better worker to go to.
      verdict = new HealthStatus();
    }
  }

  /** Returns null before the session's first heartbeat, and once the session has ended. */
  @Nullable SessionHealth findSession(int sessionId) {
    return sessions.get(sessionId);
  }

  /** Returns the sessions to revoke now, each with its cause. */
  Map<Integer, String> getRevocationCauses() {
    return verdict.revocationCauses();
  }

  /** Returns whether the session gets no tasks for some time, after a revocation or a relief. */
  boolean isQuarantined(int sessionId) {
    return hasAdmission(sessionId, Admission.QUARANTINED) || impairments.isRelieved(sessionId);
  }

  /** Returns the sessions that should hand their tasks over. */
  Set<Integer> getImpairedSessions() {
    return verdict.impairedSessions();
  }

  /** Returns the sessions whose tasks should leave if they wait for the object store. */
  Set<Integer> getStoreCutSessions() {
    return verdict.storeCutSessions();
  }

  /**
   * Returns whether the {@code suspected} sessions are a minority that other workers cannot reach
   * either, while those have CPU time. Their silence is then a partition, and not overload.
   */
  boolean isPartitioned(List<WorkerSession> suspected, ClusterState state) {
    if (suspected.isEmpty()
        || 2 * recentSessions.size() <= state.getHeader().expectedWorkerCount()) {
      return false;
    }
    List<WorkerHealth> unstarvedReports =
        recentSessions.values().stream()
            .map(SessionHealth::getHealth)
            .filter(health -> !health.isStarved(WorkerThread.NETWORK))
            .toList();
    Set<Integer> silentSessions =
        unstarvedReports.stream()
            .flatMap(health -> health.silentPeers().stream())
            .map(SilentPeer::session)
            .collect(Collectors.toSet());
    return (recentSessions.size() - unstarvedReports.size()) * WORKERS_PER_STARVED_WORKER
            <= recentSessions.size()
        && suspected.stream().allMatch(session -> silentSessions.contains(session.id()));
  }

  /**
   * Returns those of the {@code live} sessions that are neither excluded nor in quarantine. If the
   * cluster has no such session, tasks are better off on any live one than on none.
   */
  List<WorkerSession> selectCandidates(List<WorkerSession> live, ClusterState state) {
    List<WorkerSession> included =
        live.stream()
            .filter(session -> !verdict.excludedSessions().contains(session.id()))
            .toList();
    List<WorkerSession> candidates = omitSessions(included, Admission.QUARANTINED);
    // A session that this coordinator does not hear may be a candidate for the other coordinators.
    if (!candidates.isEmpty()
        || live.size()
            < state.listActiveSessions().stream()
                .filter(session -> !session.isDraining())
                .count()) {
      return candidates;
    }
    return included.isEmpty() ? live : included;
  }

  /**
   * Leaves out the new processes that have not reached their peers and services yet, unless the
   * whole cluster is starting. A planned move needs no such filter, because it preloads first.
   */
  List<WorkerSession> selectRecoveryTargets(List<WorkerSession> candidates, ClusterState state) {
    List<WorkerSession> started =
        candidates.stream()
            .filter(
                worker ->
                    !hasAdmission(worker.id(), Admission.STARTING)
                        || missesOnlyFailedServices(worker.id()))
            .toList();
    return started.isEmpty()
            || started.size() == candidates.size()
            || state.countTasksBySession().isEmpty()
        ? candidates
        : started;
  }

  /** Returns whether the session reaches its peers, and misses only what all workers miss. */
  private boolean missesOnlyFailedServices(int sessionId) {
    SessionHealth session = recentSessions.get(sessionId);
    if (session == null || session.getHealth().silentServices().isEmpty()) {
      return false;
    }
    WorkerHealth health = session.getHealth();
    return health.silentPeers().stream()
            .noneMatch(peer -> recentSessions.containsKey(peer.session()))
        && health.silentServices().stream().allMatch(silent -> isMissedByAll(silent.service()));
  }

  private boolean isMissedByAll(ExternalService service) {
    return recentSessions.values().stream()
        .map(SessionHealth::getHealth)
        .allMatch(health -> !health.probesService(service) || health.isCutOffFrom(service));
  }

  private List<WorkerSession> omitSessions(List<WorkerSession> workers, Admission admission) {
    return workers.stream().filter(worker -> !hasAdmission(worker.id(), admission)).toList();
  }

  private boolean hasAdmission(int sessionId, Admission admission) {
    SessionHealth session = sessions.get(sessionId);
    return session != null && session.getHealth().admission() == admission;
  }
}
