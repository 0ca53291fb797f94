package dev.braid.core.coordinator.liveness;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.health.WorkerHealth;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerRegistration;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's opinion of which workers are alive. It affects only when a session is revoked,
 * never whether that is safe.
 *
 * <p>A coordinator that has just started, was paused or has heard from no worker at all blames
 * itself: it starts a new observation, in which every worker gets extra time to reconnect. Its
 * shorter stalls count toward no worker's silence, since heartbeats may be waiting to be read.
 */
public final class FailureDetector {
  private static final long NO_HEARTBEAT = -1;

  /** How long a worker that was revoked for its silence keeps its timeout for its next session. */
  private static final long HISTORY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /**
   * The first tasks of a new job make a cold JVM load classes and connect to every source worker.
   * They have published nothing, so a longer timeout delays only the job's start.
   */
  private static final long JOB_START_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A cold JVM needs seconds to decode and apply the state of a large cluster. */
  private static final long FIRST_HEARTBEAT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Among this many workers, a job's start is likely to find one that lacks CPU time. */
  private static final int JOB_START_MIN_WORKER_COUNT = 128;

  /** The workers of a smaller rack can all be silent by coincidence. */
  private static final int MIN_SILENT_RACK_SIZE = 3;

  private final Clock clock;
  private final ControlSettings settings;
  private final Map<Integer, Liveness> sessions = new LinkedHashMap<>();
  private final Map<String, Liveness> sessionsByAddress = new HashMap<>();
  private final Map<String, Liveness> sessionsByNodeId = new HashMap<>();
  private final Map<String, Liveness> revokedByNodeId = new HashMap<>();
  private final GapHistogram gaps = new GapHistogram();
  private final LeaseLapseTracker lapses;

  /** What the cluster's size adds to the heartbeat interval. It is no part of a gap or silence. */
  private long intervalExtensionNanos;

  private long lastActivityNanos;
  private long stalledNanos;
  private long observationStartNanos;
  private long lastContactNanos;
  private long lastRevokedHeartbeatNanos = NO_HEARTBEAT;

  private static final class Liveness {
    final WorkerSession session;
    final long joinNanos;
    final SuspicionTimeout timeout;

    /** Its worker repeats the request until it has the state, for which it may have to wait. */
    long joinRequestNanos;

    long firstHeartbeatNanos = Clock.NEVER;
    long lastHeartbeatNanos = NO_HEARTBEAT;
    long lastArrivalNanos;
    long stalledNanosAtHeartbeat;

    /** Until then, a gap in its heartbeats or a lapse for lack of CPU time counts as a stall. */
    long stallEndNanos = Long.MIN_VALUE;

    /** Until then, neither its silence nor a lapsed lease makes it a suspect. */
    long jobStartEndNanos = Long.MIN_VALUE;

    /** The upper bound of its timeout while its whole rack is silent. */
    long rackTimeoutNanos = Long.MAX_VALUE;

    long peerContactNanos = NO_HEARTBEAT;
    boolean isDisconnected;
    boolean hasHadLease;

    /** Whether it has run a task, or has been the target of a move. */
    boolean hasHadTasks;

    /** Whether another process asks to join as this worker. */
    boolean isSuperseded;

    Liveness(WorkerSession session, long joinNanos, SuspicionTimeout timeout) {
      this.timeout = timeout;
      this.session = session;
      this.joinNanos = joinNanos;
      joinRequestNanos = joinNanos;
    }
  }

  public FailureDetector(Clock clock, ControlSettings settings) {
    this.clock = clock;
    this.settings = settings;
    lapses = new LeaseLapseTracker(settings);
    lastActivityNanos = clock.getNanos();
  }

  /** Tracks the active sessions of {@code state}, to which {@code change} has led. */
  public void handleStateChange(ClusterState previous, ClusterState state, StateChange change) {
    intervalExtensionNanos =
        settings.computeHeartbeatIntervalNanos(state) - settings.heartbeatIntervalNanos();
    revokedByNodeId
        .values()
        .removeIf(revoked -> clock.getNanos() - revoked.lastHeartbeatNanos > HISTORY_NANOS);
    Set<String> failingRacks = new HashSet<>();
    for (Liveness liveness : List.copyOf(sessions.values())) {
      if (!state.isSessionActive(liveness.session.id())) {
        sessions.remove(liveness.session.id());
        lapses.resetLapse(liveness.session.id());
        sessionsByAddress.remove(liveness.session.getNode().address());
        sessionsByNodeId.remove(liveness.session.getNode().id());
        lastRevokedHeartbeatNanos =
            Math.max(lastRevokedHeartbeatNanos, liveness.lastHeartbeatNanos);
        if (isObserved(liveness) && !liveness.isDisconnected && !liveness.isSuperseded) {
          revokedByNodeId.put(liveness.session.getNode().id(), liveness);
          failingRacks.add(liveness.session.getNode().rack());
        }
      }
    }
    shortenTimeoutsInLostRacks(failingRacks);
    for (WorkerSession session : state.listActiveSessions()) {
      if (!sessions.containsKey(session.id())) {
        Liveness revoked = revokedByNodeId.remove(session.getNode().id());
        SuspicionTimeout timeout =
            revoked == null ? new SuspicionTimeout(settings) : revoked.timeout;
        timeout.recordNewWork();
        Liveness liveness = new Liveness(session, clock.getNanos(), timeout);
        sessions.put(session.id(), liveness);
        sessionsByAddress.put(session.getNode().address(), liveness);
        sessionsByNodeId.put(session.getNode().id(), liveness);
      }
    }
    for (TaskPlacement task : change.tasks()) {
      TaskPlacement old = previous.findPlacement(task.getKey());
      Liveness liveness = sessions.get(task.session());
      if (liveness != null && (old == null || old.session() != task.session())) {
        if (!liveness.hasHadTasks
            && task.epoch() == 1
            && !change.isSnapshot()
            && sessions.size() >= JOB_START_MIN_WORKER_COUNT) {
          liveness.jobStartEndNanos = clock.getNanos() + JOB_START_TIMEOUT_NANOS;
        }
        liveness.timeout.recordNewWork();
        liveness.hasHadTasks = true;
      }
      Liveness target = sessions.get(task.getSuccessorSession());
      if (target != null) {
        target.hasHadTasks = true;
      }
    }
  }

  /**
   * A long timeout allows for a stall. That is no likely cause once most of a worker's rack went
   * silent when it did, and has been revoked for that. See journal/slow-sources.md.
   */
  private void shortenTimeoutsInLostRacks(Set<String> racks) {
    if (racks.isEmpty()) {
      return;
    }
    Map<String, List<Liveness>> revokedByRack = groupByRack(revokedByNodeId.values(), racks);
    groupByRack(sessions.values(), racks)
        .forEach(
            (rack, active) -> {
              for (Liveness liveness : active) {
                long revokedCount =
                    revokedByRack.getOrDefault(rack, List.of()).stream()
                        .filter(revoked -> !revoked.isSuperseded)
                        .mapToLong(
                            revoked -> revoked.lastHeartbeatNanos - liveness.lastHeartbeatNanos)
                        .filter(offsetNanos -> Math.abs(offsetNanos) < settings.leaseNanos())
                        .count();
                if (revokedCount > active.size()) {
                  liveness.timeout.shortenUntilHeartbeat();
                }
              }
            });
  }

  /**
   * While no worker of a rack is heard, all of them are suspected once the shortest of their
   * timeouts has passed since the rack's last heartbeat. So one plan places all of their tasks.
   * Call it before each round. See journal/silent-racks.md.
   */
  public void updateRackTimeouts() {
    long now = clock.getNanos();
    Map<String, Long> lastHeartbeatNanosByRack = new HashMap<>();
    for (Liveness liveness : sessions.values()) {
      liveness.rackTimeoutNanos = Long.MAX_VALUE;
      lastHeartbeatNanosByRack.merge(
          liveness.session.getNode().rack(),
          isObserved(liveness) ? liveness.lastHeartbeatNanos : now,
          Math::max);
    }
    lastHeartbeatNanosByRack
        .values()
        .removeIf(lastNanos -> now - lastNanos < settings.heartbeatIntervalNanos());
    if (lastHeartbeatNanosByRack.isEmpty()) {
      return;
    }
    List<Liveness> workers = new ArrayList<>(sessions.values());
    revokedByNodeId.values().stream().filter(each -> !each.isSuperseded).forEach(workers::add);
    groupByRack(workers, lastHeartbeatNanosByRack.keySet())
        .forEach(
            (rack, members) ->
                shareShortestTimeout(members, lastHeartbeatNanosByRack.getOrDefault(rack, now)));
  }

  /** Applies to the {@code members} that went silent within a lease of {@code lastNanos}. */
  private void shareShortestTimeout(List<Liveness> members, long lastNanos) {
    List<Liveness> silent =
        members.stream()
            .filter(each -> lastNanos - each.lastHeartbeatNanos < settings.leaseNanos())
            .toList();
    if (silent.size() >= MIN_SILENT_RACK_SIZE) {
      long timeoutNanos =
          silent.stream().mapToLong(each -> each.timeout.getNanos()).min().orElseThrow();
      silent.forEach(
          each -> each.rackTimeoutNanos = timeoutNanos + lastNanos - each.lastHeartbeatNanos);
    }
  }

  private static Map<String, List<Liveness>> groupByRack(
      Collection<Liveness> workers, Set<String> racks) {
    return workers.stream()
        .filter(liveness -> racks.contains(liveness.session.getNode().rack()))
        .collect(Collectors.groupingBy(liveness -> liveness.session.getNode().rack()));
  }

  /** Call it before each event. A coordinator that runs has one in every heartbeat interval. */
  public void recordActivity() {
    long now = clock.getNanos();
    stalledNanos += Math.max(0, now - lastActivityNanos - settings.heartbeatIntervalNanos());
    lastActivityNanos = now;
  }

  public void restartObservation() {
    observationStartNanos = clock.getNanos();
    lastContactNanos = observationStartNanos;
    sessions.values().forEach(liveness -> liveness.isDisconnected = false);
  }

  /** The time since {@code arrivalNanos} is no part of a gap, and no part of a silence. */
  public void recordHeartbeat(int sessionId, WorkerHealth health, long arrivalNanos) {
    long now = recordContact(arrivalNanos);
    Liveness liveness = sessions.get(sessionId);
    if (liveness != null) {
      recordGap(liveness, arrivalNanos);
      liveness.lastArrivalNanos = arrivalNanos;
      liveness.timeout.recordHeartbeat(health, now);
      liveness.stalledNanosAtHeartbeat = stalledNanos;
      liveness.firstHeartbeatNanos = Math.min(liveness.firstHeartbeatNanos, now);
      liveness.lastHeartbeatNanos = now;
      liveness.rackTimeoutNanos = Long.MAX_VALUE;
      liveness.isDisconnected = false;
      liveness.isSuperseded = false;
    }
  }

  /** A lapse of the lease counts against a worker only while its heartbeats are granted. */
  public void recordLeaseStatus(int sessionId, boolean isGranted, boolean hadLease) {
    Liveness liveness = sessions.get(sessionId);
    if (isGranted && liveness != null) {
      liveness.hasHadLease |= hadLease;
      lapses.recordGrantedHeartbeat(sessionId, hadLease, clock.getNanos());
      if (!hadLease && liveness.timeout.lacksCpuTime()) {
        recordStall(liveness);
      }
    } else {
      lapses.resetLapse(sessionId);
    }
  }

  /** Suspects the session that {@code registration} would succeed, until its next heartbeat. */
  public void recordJoinRequest(WorkerRegistration registration) {
    long now = recordContact(clock.getNanos());
    Liveness revoked = revokedByNodeId.get(registration.node().id());
    if (revoked != null && !revoked.isSuperseded) {
      revoked.isSuperseded = true;
      recordGap(revoked, now);
    }
    Liveness sameAddress = sessionsByAddress.get(registration.node().address());
    Liveness sameId = sessionsByNodeId.get(registration.node().id());
    if (sameAddress != null) {
      sameAddress.isSuperseded = !sameAddress.session.registration().equals(registration);
      sameAddress.joinRequestNanos = now;
    } else if (sameId != null && sameId.lastHeartbeatNanos < observationStartNanos) {
      sameId.isSuperseded = true;
    }
  }

  public void recordClosedConnection(String address) {
    Liveness liveness = sessionsByAddress.get(address);
    if (liveness != null && isObserved(liveness)) {
      liveness.isDisconnected = true;
    }
  }

  public @Nullable WorkerSession findSessionByAddress(String address) {
    Liveness liveness = sessionsByAddress.get(address);
    return liveness == null ? null : liveness.session;
  }

  public @Nullable WorkerSession findSessionByNodeId(String nodeId) {
    Liveness liveness = sessionsByNodeId.get(nodeId);
    return liveness == null ? null : liveness.session;
  }

  public boolean hasSessionWithNodeId(String nodeId) {
    return sessionsByNodeId.containsKey(nodeId);
  }

  public boolean isSuperseded(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    return liveness != null && liveness.isSuperseded;
  }

  /** Returns when the session's last heartbeat arrived, or the current time if none did. */
  public long getLastHeartbeatNanos(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    return liveness == null || liveness.lastHeartbeatNanos == NO_HEARTBEAT
        ? clock.getNanos()
        : liveness.lastHeartbeatNanos;
  }

  /** Returns for how long this coordinator has known the active session, or 0. */
  public long measureMembershipNanos(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    return liveness == null ? 0 : clock.getNanos() - liveness.joinNanos;
  }

  /** Returns whether the session is revoked, or looks dead from this coordinator. */
  public boolean isUnreachable(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    return liveness == null || isUnreachable(liveness, clock.getNanos());
  }

  /** Returns the sessions that this coordinator votes to revoke. */
  public List<Integer> listSuspectedSessions() {
    long now = clock.getNanos();
    if (isIsolated(now)) {
      return List.of();
    }
    return sessions.values().stream()
        .filter(liveness -> isUnreachable(liveness, now))
        .map(liveness -> liveness.session.id())
        .toList();
  }

  /** Returns the sessions that have been silent for longer than a reconnection takes. */
  public List<Integer> listUnheardSessions() {
    long limitNanos = clock.getNanos() - getReconnectTimeoutNanos();
    return sessions.values().stream()
        .filter(each -> Math.max(each.joinNanos, each.lastHeartbeatNanos) < limitNanos)
        .map(liveness -> liveness.session.id())
        .toList();
  }

  /** Returns the sessions that are not suspected yet, but will be unless they are heard in time. */
  public List<WorkerSession> listSessionsSuspectedWithin(long durationNanos) {
    long now = clock.getNanos();
    return sessions.values().stream()
        .filter(this::isObserved)
        .filter(each -> !isUnreachable(each, now) && isUnreachable(each, now + durationNanos))
        .map(liveness -> liveness.session)
        .toList();
  }

  /** Returns the number of sessions that may be in a stall, or have just returned from one. */
  public long countStalledSessions() {
    long now = clock.getNanos();
    return sessions.values().stream()
        .filter(liveness -> now < liveness.stallEndNanos || mayBeStalled(liveness, now))
        .count();
  }

  /**
   * Returns whether the session is connected and within the longest timeout, but is silent or too
   * short of CPU time to keep its lease.
   */
  public boolean mayBeStalled(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    return liveness != null && mayBeStalled(liveness, clock.getNanos());
  }

  /** Returns the next time at which a silence reaches its timeout. */
  public long findNextTimeoutNanos() {
    long now = clock.getNanos();
    return sessions.values().stream()
        .filter(this::isObserved)
        .mapToLong(this::computeSuspicionNanos)
        .filter(deadlineNanos -> deadlineNanos > now)
        .min()
        .orElse(Clock.NEVER);
  }

  public HeartbeatStatistics collectStatistics() {
    return new HeartbeatStatistics(
        gaps.createSnapshot(),
        sessions.values().stream().map(liveness -> liveness.timeout.getNanos()).sorted().toList());
  }

  /** Returns whether the session has sent a heartbeat within a lease period and may get tasks. */
  public boolean isHealthy(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    long now = clock.getNanos();
    return liveness != null
        && liveness.hasHadLease
        && now - liveness.lastHeartbeatNanos < settings.leaseNanos()
        && lapses.measureLapseNanos(sessionId) < settings.leaseNanos()
        && !isUnreachable(liveness, now);
  }

  /** Returns whether the session is not suspected, and has had a lease in the last seconds. */
  public boolean hasHadRecentLease(int sessionId) {
    return hasHadLease(sessionId)
        && !isUnreachable(sessionId)
        && lapses.measureLapseNanos(sessionId) < getReconnectTimeoutNanos();
  }

  public boolean hasHadLease(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    return liveness != null && liveness.hasHadLease;
  }

  /** Records that a session which this coordinator does not hear is healthy at a peer. */
  public void recordPeerContact(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    if (liveness != null) {
      liveness.peerContactNanos = clock.getNanos();
    }
  }

  /** Returns whether a peer relays the session's task reports, so that they are current. */
  public boolean isHealthyAtPeer(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    return liveness != null
        && liveness.peerContactNanos != NO_HEARTBEAT
        && clock.getNanos() - liveness.peerContactNanos < settings.leaseNanos();
  }

  /** Returns whether this process has ever received a heartbeat of the session. */
  public boolean hasSentHeartbeat(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    return liveness != null && liveness.lastHeartbeatNanos != NO_HEARTBEAT;
  }

  /** Returns whether the session was already alive before the last revoked one went silent. */
  public boolean isSurvivor(int sessionId) {
    Liveness liveness = sessions.get(sessionId);
    return liveness != null && liveness.firstHeartbeatNanos <= lastRevokedHeartbeatNanos;
  }

  /** Returns whether every healthy worker has had the time to send a heartbeat. */
  public boolean hasObservedAllWorkers() {
    return clock.getNanos() >= getWarmUpEndNanos();
  }

  /** Returns why an active session {@link #isUnreachable(int)}. */
  public String describeSuspicion(int sessionId) {
    Liveness liveness = Objects.requireNonNull(sessions.get(sessionId));
    if (liveness.isSuperseded) {
      return "a new session has asked to join in its place";
    }
    if (liveness.isDisconnected) {
      return "its connection has closed";
    }
    if (hasTasksWithoutLease(liveness)) {
      return "it has had no lease for %d ms, while other workers had one"
          .formatted(TimeUnit.NANOSECONDS.toMillis(lapses.measureLapseNanos(sessionId)));
    }
    return isObserved(liveness)
        ? "it has sent no heartbeat for "
            + TimeUnit.NANOSECONDS.toMillis(clock.getNanos() - liveness.lastHeartbeatNanos)
            + " ms"
        : "it has sent no heartbeat since this coordinator began to watch it";
  }

  private boolean isUnreachable(Liveness liveness, long now) {
    if (liveness.isDisconnected || liveness.isSuperseded || hasTasksWithoutLease(liveness)) {
      return true;
    }
    return isObserved(liveness)
        ? now >= computeSuspicionNanos(liveness)
        : now - Math.max(observationStartNanos, liveness.joinRequestNanos)
            >= (isStartingInLargeCluster(liveness)
                ? FIRST_HEARTBEAT_TIMEOUT_NANOS
                : getReconnectTimeoutNanos());
  }

  /** Such a session gets no tasks before it has a lease, so its silence delays none. */
  private boolean isStartingInLargeCluster(Liveness liveness) {
    return liveness.lastHeartbeatNanos == NO_HEARTBEAT
        && !liveness.hasHadTasks
        && sessions.size() >= JOB_START_MIN_WORKER_COUNT;
  }

  /** A session without tasks is kept, since its successor would get no lease either. */
  private boolean hasTasksWithoutLease(Liveness liveness) {
    return liveness.hasHadTasks
        && clock.getNanos() >= liveness.jobStartEndNanos
        && lapses.measureLapseNanos(liveness.session.id()) >= getReconnectTimeoutNanos();
  }

  private boolean mayBeStalled(Liveness liveness, long now) {
    long silenceNanos = now - liveness.lastHeartbeatNanos;
    return isObserved(liveness)
        && !liveness.isDisconnected
        && silenceNanos < settings.getMaxSuspicionTimeoutNanos()
        && (silenceNanos >= getMinStallNanos()
            || (liveness.timeout.lacksCpuTime() && hasTasksWithoutLease(liveness)));
  }

  private void recordStall(Liveness liveness) {
    liveness.stallEndNanos = clock.getNanos() + settings.getMaxSuspicionTimeoutNanos();
  }

  private long getMinStallNanos() {
    return 3 * settings.heartbeatIntervalNanos() + intervalExtensionNanos;
  }

  private long getReconnectTimeoutNanos() {
    return Math.max(settings.suspicionTimeoutNanos(), settings.joinSettleNanos());
  }

  private long computeSuspicionNanos(Liveness liveness) {
    return Math.max(
        liveness.jobStartEndNanos,
        liveness.lastHeartbeatNanos
            + intervalExtensionNanos
            + Math.min(liveness.timeout.getNanos(), liveness.rackTimeoutNanos)
            + (stalledNanos - liveness.stalledNanosAtHeartbeat));
  }

  private void recordGap(Liveness liveness, long arrivalNanos) {
    if (isObserved(liveness)) {
      long gapNanos = arrivalNanos - liveness.lastArrivalNanos;
      gaps.recordGap(gapNanos);
      if (gapNanos >= getMinStallNanos() && gapNanos < settings.getMaxSuspicionTimeoutNanos()) {
        recordStall(liveness);
      }
      liveness.timeout.recordGap(gapNanos - intervalExtensionNanos, clock.getNanos());
    }
  }

  /** A heartbeat during the warm-up does not count, since it may have been queued in a pause. */
  private boolean isObserved(Liveness liveness) {
    return liveness.lastHeartbeatNanos >= getWarmUpEndNanos();
  }

  private long getWarmUpEndNanos() {
    return observationStartNanos + 2 * (settings.heartbeatIntervalNanos() + intervalExtensionNanos);
  }

  private boolean isIsolated(long now) {
    return now - lastContactNanos > settings.leaseNanos();
  }

  private long recordContact(long arrivalNanos) {
    if (isIsolated(arrivalNanos)) {
      restartObservation();
    }
    lastContactNanos = clock.getNanos();
    return lastContactNanos;
  }
}
