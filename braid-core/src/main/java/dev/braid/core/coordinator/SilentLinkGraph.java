package dev.braid.core.coordinator;

import dev.braid.core.health.WorkerHealth.SilentPeer;
import dev.braid.core.health.WorkerThread;
import dev.braid.core.placement.ClusterState;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The graph of the silent links between live workers at one moment. It keeps a largest set of
 * workers that has no silent link, and excludes all others, so that one write resolves a cut.
 */
final class SilentLinkGraph {
  /** A worker is revoked once two of its links have been silent for this long. */
  static final int CUT_TIMEOUT_MILLIS = 1500;

  /** One silent link can be a series of lost packets, or a connection that a new one replaces. */
  private static final int SINGLE_LINK_EXTRA_MILLIS = 1000;

  /** The timeout for the third outage of a link. The other ends have reported it by then. */
  private static final int FLAPPING_TIMEOUT_MILLIS = 700;

  /** The rest of a cut that is healing would blame the wrong workers. */
  private static final int HEALING_EXTRA_MILLIS = 1200;

  /** A saturated machine drops packets, and TCP doubles its delay with each retransmission. */
  private static final int SATURATION_EXTRA_MILLIS = 1500;

  /** The links of one cut are noticed up to this far apart. */
  private static final int REPORT_SKEW_MILLIS = 600;

  /**
   * A starved worker answers late, but one that is also cut off must not keep its tasks for good.
   */
  private static final int STARVED_TIMEOUT_FACTOR = 4;

  /** No cut is resolved that leaves fewer than one worker in this many, which could not cope. */
  private static final int MAX_SHRINK_FACTOR = 3;

  private final Map<Integer, SessionHealth> sessions;
  private final long nowNanos;
  private final Map<Integer, Map<Integer, SilentLink>> linksBySession = new TreeMap<>();

  /** {@code overdueMillis} is negative until the link's timeout has passed. */
  private record SilentLink(long overdueMillis, boolean isUsed) {
    SilentLink mergeReports(SilentLink other) {
      return new SilentLink(Math.max(overdueMillis, other.overdueMillis), isUsed || other.isUsed);
    }
  }

  /** {@code sessions} are those with a recent heartbeat. */
  SilentLinkGraph(Map<Integer, SessionHealth> sessions, long nowNanos) {
    this.sessions = sessions;
    this.nowNanos = nowNanos;
    for (SessionHealth reporter : sessions.values()) {
      if (reporter.isAdmitted() && !reporter.getHealth().isStarved(WorkerThread.NETWORK)) {
        reporter.getHealth().silentPeers().forEach(report -> addLink(reporter, report));
      }
    }
  }

  void addFindings(HealthStatus verdict, ClusterState state) {
    if (linksBySession.isEmpty()) {
      return;
    }
    Set<Integer> excluded =
        selectVertexCover(state.countTasksBySession(), verdict.excludedSessions());
    long keptCount =
        sessions.values().stream().filter(SessionHealth::isAdmitted).count() - excluded.size();
    if (keptCount * MAX_SHRINK_FACTOR < state.listActiveSessions().size()) {
      return;
    }
    verdict.excludedSessions().addAll(excluded);
    if (excluded.stream().noneMatch(session -> isCutOff(session, 0))) {
      return;
    }
    for (int session : excluded) {
      if (isCutOff(session, -REPORT_SKEW_MILLIS)) {
        verdict
            .revocationCauses()
            .put(
                session,
                "its links to %d other workers are broken".formatted(getLinks(session).size()));
      }
    }
  }

  private void addLink(SessionHealth reporter, SilentPeer report) {
    SessionHealth peer = sessions.get(report.session());
    if (peer == null || peer.id == reporter.id || !peer.isAdmitted()) {
      return;
    }
    boolean isStarved = peer.getHealth().isStarved(WorkerThread.NETWORK);
    long lagMillis =
        Math.max(
            reporter.getHealth().getLagMillis(WorkerThread.NETWORK),
            peer.getHealth().getLagMillis(WorkerThread.NETWORK));
    long timeoutMillis =
        (CUT_TIMEOUT_MILLIS + 2 * lagMillis) * (isStarved ? STARVED_TIMEOUT_FACTOR : 1);
    if (reporter.isHealing(nowNanos) || peer.isHealing(nowNanos)) {
      timeoutMillis += HEALING_EXTRA_MILLIS;
    }
    if (!isStarved && (reporter.getHealth().isContended() || peer.getHealth().isContended())) {
      timeoutMillis += SATURATION_EXTRA_MILLIS;
    }
    if (report.isFlapping()
        && reporter.rulesOutOwnDelay(report.silenceMillis(), nowNanos)
        && peer.rulesOutOwnDelay(report.silenceMillis(), nowNanos)) {
      timeoutMillis = FLAPPING_TIMEOUT_MILLIS;
    }
    long steadyMillis =
        Math.min(reporter.measureSteadyMillis(nowNanos), peer.measureSteadyMillis(nowNanos));
    SilentLink link =
        new SilentLink(
            Math.min(report.silenceMillis(), steadyMillis) - timeoutMillis, report.isUsed());
    if (!isStarved || link.overdueMillis() >= 0) {
      getLinks(reporter.id).merge(peer.id, link, SilentLink::mergeReports);
      getLinks(peer.id).merge(reporter.id, link, SilentLink::mergeReports);
    }
  }

  private boolean isCutOff(int session, long minOverdueMillis) {
    Collection<SilentLink> links = getLinks(session).values();
    return links.stream().filter(link -> link.overdueMillis() >= minOverdueMillis).count() >= 2
        || links.stream()
            .anyMatch(
                link ->
                    link.isUsed()
                        && link.overdueMillis() >= minOverdueMillis + SINGLE_LINK_EXTRA_MILLIS);
  }

  /**
   * Returns sessions without which no silent link remains. A minimum vertex cover is NP-hard, so
   * this repeatedly takes the session that has lost the largest share of its links. When a cut has
   * two sides, those are the sessions of the smaller one. A count in place of the share would blame
   * a worker with sources, which has links to everyone.
   *
   * @param unusableSessions those that miss a service. They are taken first.
   */
  private Set<Integer> selectVertexCover(
      Map<Integer, Integer> taskCounts, Set<Integer> unusableSessions) {
    Map<Integer, Integer> degrees = new HashMap<>();
    linksBySession.forEach((session, links) -> degrees.put(session, links.size()));
    TreeSet<Integer> remaining =
        new TreeSet<>(
            Comparator.<Integer, Boolean>comparing(unusableSessions::contains)
                .thenComparingDouble(id -> computeLostShare(id, degrees.getOrDefault(id, 0)))
                .thenComparingInt(id -> getSession(id).countFaultSigns(nowNanos))
                .thenComparingInt(id -> -taskCounts.getOrDefault(id, 0))
                .thenComparingInt(id -> -id));
    remaining.addAll(degrees.keySet());
    Deque<Integer> selected = new ArrayDeque<>();
    while (!remaining.isEmpty()) {
      int session = Objects.requireNonNull(remaining.pollLast());
      selected.addFirst(session);
      for (int peer : getLinks(session).keySet()) {
        // The order depends on the degree, which may change only outside the set.
        if (remaining.remove(peer) && degrees.merge(peer, -1, Integer::sum) > 0) {
          remaining.add(peer);
        }
      }
    }
    Set<Integer> cover = new TreeSet<>(selected);
    for (int session : selected) {
      if (cover.containsAll(getLinks(session).keySet())) {
        cover.remove(session);
      }
    }
    return cover;
  }

  /** A session's only silent link says nothing about which of its ends is at fault. */
  private double computeLostShare(int session, int uncoveredLinkCount) {
    int silentCount = getLinks(session).size();
    return silentCount == 1
        ? 0
        : (double) uncoveredLinkCount
            / Math.max(silentCount, getSession(session).getHealth().linkCount());
  }

  private SessionHealth getSession(int session) {
    return Objects.requireNonNull(sessions.get(session));
  }

  private Map<Integer, SilentLink> getLinks(int session) {
    return linksBySession.computeIfAbsent(session, absent -> new TreeMap<>());
  }
}
