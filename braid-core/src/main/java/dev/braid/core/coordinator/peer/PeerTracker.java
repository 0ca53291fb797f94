package dev.braid.core.coordinator.peer;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage.PeerStatus;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.CoordinatorRecord;
import dev.braid.core.placement.WorkerSession;
import dev.braid.state.store.HedgedRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest status of every coordinator, this one included, and what a majority of them says. */
public final class PeerTracker {
  private static final int TIMEOUT_HEARTBEAT_COUNT = 3;
  private static final int MAX_READ_TIMEOUT_RATIO = 4;
  private static final long NO_STAMP = 0;

  private final Clock clock;
  private final StatusClock statusClock;
  private final long timeoutNanos;
  private final Map<Integer, Peer> peers = new TreeMap<>();

  /** The sessions that the valid statuses of a majority have confirmed at one time. */
  private final Set<Integer> confirmedSessionIds = new TreeSet<>();

  /** By slot, the last status that arrived without a relay. */
  private final Map<Integer, Peer> directPeers = new TreeMap<>();

  private boolean hasHadMajority;

  private record Peer(PeerStatus status, long arrivalNanos) {}

  public PeerTracker(Clock clock, ControlSettings settings, StatusClock statusClock) {
    this.statusClock = statusClock;
    this.clock = clock;
    timeoutNanos = TIMEOUT_HEARTBEAT_COUNT * settings.heartbeatIntervalNanos();
  }

  public void handleState(ClusterState state) {
    confirmedSessionIds.removeIf(sessionId -> state.findSession(sessionId) == null);
  }

  public void recordStatus(PeerStatus status, boolean isRelayed, ClusterState state) {
    List<CoordinatorRecord> records = state.getCoordinators();
    int slot = status.slot();
    if (slot >= records.size() || status.generation() < records.get(slot).generation()) {
      return;
    }
    if (!isRelayed) {
      directPeers.put(slot, new Peer(status, clock.getNanos()));
    }
    PeerStatus previous = findRecentStatus(slot);
    if (previous == null || status.sequence() > previous.sequence()) {
      peers.put(slot, new Peer(status, clock.getNanos()));
    }
    hasHadMajority = hasHadMajority || hasMajorityStatus(state);
  }

  /** Call it after each recorded status. */
  public void updateConfirmations(int ownSlot, ClusterState state) {
    Map<Integer, BitSet> confirmations = new TreeMap<>();
    for (PeerStatus status : listValidStatuses(ownSlot)) {
      for (int sessionId : status.confirmedSessions()) {
        BitSet slots = confirmations.computeIfAbsent(sessionId, key -> new BitSet());
        slots.set(status.slot());
        if (slots.cardinality() >= state.getMajorityCount()
            && state.findSession(sessionId) != null) {
          confirmedSessionIds.add(sessionId);
        }
      }
    }
  }

  /** Returns the last status of each slot, if it still counts toward a majority. */
  List<PeerStatus> listValidStatuses(int ownSlot) {
    return peers.values().stream()
        .map(Peer::status)
        .filter(status -> statusClock.isValid(status, ownSlot))
        .toList();
  }

  /** Returns the {@link PeerStatus#stamps} for the next status of {@code ownSlot}. */
  public List<Long> listStamps(int ownSlot, ClusterState state) {
    return IntStream.range(0, state.getCoordinators().size())
        .mapToObj(slot -> slot == ownSlot ? statusClock.createStamp() : findLastStamp(slot))
        .toList();
  }

  public void recordClosedConnection(String address, ClusterState state) {
    List<CoordinatorRecord> records = state.getCoordinators();
    // A failed attempt to reconnect says nothing about a peer whose statuses are relayed.
    peers
        .keySet()
        .removeIf(slot -> isReachable(slot) && records.get(slot).node().address().equals(address));
    directPeers.keySet().retainAll(peers.keySet());
  }

  public boolean isKnownToMajority(long stateVersion, ClusterState state) {
    return peers.values().stream()
            .filter(peer -> peer.status().stateVersion() >= stateVersion)
            .count()
        >= state.getMajorityCount();
  }

  /**
   * Counts the slots in which every process that can extend a lease knows {@code stateVersion}. An
   * unused slot reads the store before it grants.
   */
  public int countInformedSlots(long stateVersion, int ownSlot, ClusterState state) {
    List<CoordinatorRecord> records = state.getCoordinators();
    int informedCount = state.getHeader().coordinatorCount() - records.size();
    for (PeerStatus status : listValidStatuses(ownSlot)) {
      CoordinatorRecord other = records.get(status.slot());
      if (other.isAdmitted()
          && status.generation() == other.generation()
          && status.stateVersion() >= stateVersion) {
        informedCount++;
      }
    }
    return informedCount;
  }

  /** Returns whether a recent status of {@code slot} has arrived without a relay. */
  public boolean isReachable(int slot) {
    Peer peer = directPeers.get(slot);
    return peer != null && clock.getNanos() - peer.arrivalNanos() < timeoutNanos;
  }

  /** Returns whether the last direct status of {@code slot} echoes a stamp that has expired. */
  boolean isLinkSlow(int slot, int ownSlot) {
    Peer peer = directPeers.get(slot);
    return peer != null
        && ownSlot < peer.status().stamps().size()
        && peer.status().stamps().get(ownSlot) != NO_STAMP
        && !statusClock.isValid(peer.status(), ownSlot);
  }

  public boolean knowsVersionAbove(long stateVersion) {
    return streamRecentStatuses().anyMatch(status -> status.stateVersion() > stateVersion);
  }

  public boolean hasMajorityStatus(ClusterState state) {
    return streamRecentStatuses().count() >= state.getMajorityCount();
  }

  public boolean isPeerWritingSlowly(int ownSlot) {
    return streamRecentStatuses().anyMatch(status -> hasAwaitedWrite(status, ownSlot));
  }

  /** A peer whose reads are much slower than this coordinator's has a slow path to a fast store. */
  private boolean hasAwaitedWrite(PeerStatus status, int ownSlot) {
    PeerStatus own = findRecentStatus(ownSlot);
    long ownTimeoutNanos =
        Math.max(HedgedRequest.HEDGE_DELAY_NANOS, own == null ? 0 : own.readTimeoutNanos());
    return status.isWritingSlowly()
        && status.slot() != ownSlot
        && status.readTimeoutNanos() <= MAX_READ_TIMEOUT_RATIO * ownTimeoutNanos;
  }

  public boolean hasExitingCoordinator() {
    return streamRecentStatuses().anyMatch(PeerStatus::isExiting);
  }

  /** Returns the {@link PeerStatus#exitingSlots} for the next status of {@code ownSlot}. */
  public List<Integer> listExitingSlots(int ownSlot, boolean isExiting) {
    return Stream.concat(
            isExiting ? Stream.of(ownSlot) : Stream.empty(),
            streamRecentStatuses()
                .filter(status -> status.isExiting() && status.slot() != ownSlot)
                .map(PeerStatus::slot))
        .toList();
  }

  /**
   * A peer counts only once it knows of the exit of {@code ownSlot}. So of two coordinators that
   * exit together, at most one counts on the other. A peer that misses both the store and a state
   * version does not count, because a copied state never gets the later sessions.
   */
  public RemainingMajority checkRemainingMajority(int ownSlot, ClusterState state) {
    List<PeerStatus> remaining =
        streamRecentStatuses()
            .filter(status -> status.slot() != ownSlot && !status.isExiting())
            .filter(status -> !isCutOffFromWorkers(status.slot(), state))
            .toList();
    if (remaining.size() < state.getMajorityCount()) {
      return RemainingMajority.ABSENT;
    }

    long informedCount =
        remaining.stream()
            .filter(status -> status.exitingSlots().contains(ownSlot))
            .filter(
                status -> status.isStoreReachable() || status.stateVersion() >= state.getVersion())
            .count();
    return informedCount >= state.getMajorityCount()
        ? RemainingMajority.CONFIRMED
        : RemainingMajority.UNCONFIRMED;
  }

  /**
   * Returns how many coordinators that appear as able to write precede {@code ownSlot}. Those that
   * hear the most workers come first, since planning needs the workers' reports, and then lower
   * slots.
   */
  public int computeWriterRank(int ownSlot) {
    PeerStatus own = findRecentStatus(ownSlot);
    int ownCount = own == null ? 0 : own.unheardSessions().size();
    boolean missesStore = own != null && !own.isStoreReachable();
    int rank = 0;
    for (int slot : peers.keySet()) {
      PeerStatus status = findRecentStatus(slot);
      if (status != null
          && (status.isStoreReachable() || hasAwaitedWrite(status, ownSlot) || missesStore)
          && (status.unheardSessions().size() == ownCount
              ? slot < ownSlot
              : status.unheardSessions().size() < ownCount)) {
        rank++;
      }
    }
    return rank;
  }

  /** Returns the active sessions that a majority suspects, in ascending order of id. */
  public List<WorkerSession> listSuspectedSessions(ClusterState state) {
    Map<Integer, Integer> votes = new TreeMap<>();
    for (int slot : peers.keySet()) {
      PeerStatus status = findRecentStatus(slot);
      if (status != null) {
        status.suspectedSessions().forEach(sessionId -> votes.merge(sessionId, 1, Integer::sum));
      }
    }
    List<WorkerSession> suspected = new ArrayList<>();
    votes.forEach(
        (sessionId, voteCount) -> {
          WorkerSession session = state.findSession(sessionId);
          if (session != null && !session.isRevoked() && voteCount >= state.getMajorityCount()) {
            suspected.add(session);
          }
        });
    return suspected;
  }

  /**
   * Returns whether {@code slot} suspects most workers, while a majority of the coordinators does
   * not.
   */
  public boolean isCutOffFromWorkers(int slot, ClusterState state) {
    int maxCount = state.getSessions().size() / 2;
    PeerStatus status = findRecentStatus(slot);
    return status != null
        && status.suspectedSessions().size() > maxCount
        && streamRecentStatuses()
                .filter(peer -> peer.suspectedSessions().size() <= maxCount)
                .count()
            >= state.getMajorityCount();
  }

  /**
   * Returns whether {@code ownSlot} has lost its majority, and hears no heartbeats of most workers,
   * or of some while it misses the store too. Coordinators that start one by one have lost no
   * majority.
   */
  public boolean isIsolated(int ownSlot, ClusterState state) {
    PeerStatus own = findRecentStatus(ownSlot);
    return own != null
        && hasHadMajority
        && own.unheardSessions().size()
            > (own.isStoreReachable() ? state.getSessions().size() / 2 : 0)
        && !hasMajorityStatus(state);
  }

  /** Returns the revoked sessions that a majority has confirmed, which fences them. */
  public List<Integer> listConfirmedSessions(ClusterState state) {
    return confirmedSessionIds.stream()
        .filter(sessionId -> !state.isSessionActive(sessionId))
        .toList();
  }

  private long findLastStamp(int slot) {
    Peer peer = peers.get(slot);
    return peer == null || slot >= peer.status().stamps().size()
        ? NO_STAMP
        : peer.status().stamps().get(slot);
  }

  private Stream<PeerStatus> streamRecentStatuses() {
    return peers.keySet().stream().flatMap(slot -> Stream.ofNullable(findRecentStatus(slot)));
  }

  private @Nullable PeerStatus findRecentStatus(int slot) {
    Peer peer = peers.get(slot);
    return peer != null && clock.getNanos() - peer.arrivalNanos() < timeoutNanos
        ? peer.status()
        : null;
  }
}
