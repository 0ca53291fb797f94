package dev.braid.core.health;

import static dev.braid.core.health.MonitoredLink.REPORTED_SILENCE_NANOS;

import dev.braid.base.runtime.Clock;
import dev.braid.core.health.WorkerHealth.SilentPeer;
import dev.braid.core.placement.WorkerSession;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Finds the peers from which nothing arrives, and measures round trips. It monitors the links that
 * carry packets, and those to a few neighbors on a ring of all workers. The neighbors show which
 * side of a cut a worker is on, even if it has no tasks.
 *
 * <p>A round has a fixed budget of probes, so neither the cluster's size nor overload raises their
 * rate beyond it.
 */
final class LinkMonitor {
  private static final int NEIGHBORS_PER_SIDE = 8;
  private static final int PROBES_PER_ROUND = 2;

  /** A worker that proves its links has no tasks, and so has CPU time to spare. */
  private static final int PROOF_PROBES_PER_ROUND = 8;

  private static final int MAX_REPORTED_PEER_COUNT = 64;
  private static final int RECENT_SAMPLE_COUNT = 6;
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long NEIGHBOR_PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Clock clock;
  private final ThreadMonitor network;
  private final HealthProber prober;
  private final String ownAddress;

  /** The other workers, in the order of hashed addresses, so that neighbors are in random racks. */
  private final NavigableSet<String> ring =
      new TreeSet<>(
          Comparator.<String>comparingInt(address -> HashCommon.murmurHash3(address.hashCode()))
              .thenComparing(Comparator.naturalOrder()));

  private final Map<String, MonitoredLink> links = new LinkedHashMap<>();
  private final List<MonitoredLink> neighbors = new ArrayList<>();
  private final SampleWindow recentRoundTripNanos = new SampleWindow(RECENT_SAMPLE_COUNT);
  private Map<String, Integer> sessionsByAddress = new HashMap<>();
  private int neighborIndex;
  private long nextSampleNanos;
  private long nextNeighborProbeNanos;

  LinkMonitor(Clock clock, ThreadMonitor network, HealthProber prober, String ownAddress) {
    this.clock = clock;
    this.network = network;
    this.prober = prober;
    this.ownAddress = ownAddress;
  }

  static boolean areAllNeighbors(int workerCount) {
    return workerCount <= 2 * NEIGHBORS_PER_SIDE + 1;
  }

  /** Monitors links to {@code sessions} only. */
  void handleSessions(List<WorkerSession> sessions) {
    Map<String, Integer> previous = sessionsByAddress;
    sessionsByAddress = new HashMap<>(2 * sessions.size());
    for (WorkerSession session : sessions) {
      String address = session.getNode().address();
      if (!address.equals(ownAddress)) {
        sessionsByAddress.put(address, session.id());
        if (previous.remove(address) == null) {
          ring.add(address);
        }
      }
    }
    previous.keySet().forEach(ring::remove);
    links
        .values()
        .removeIf(
            link ->
                sessionsByAddress.getOrDefault(link.address, WorkerSession.NONE) != link.session);
    selectNeighbors();
  }

  /** Sends the probes that are due. The links to {@code requiredSessions} are probed regularly. */
  void runRound(Set<Integer> requiredSessions) {
    long nowNanos = network.getRunningNanos();
    prober.collectTraffic(
        (address, hasPackets, hasReceipt) -> {
          if (hasPackets ? sessionsByAddress.containsKey(address) : links.containsKey(address)) {
            getLink(address).recordTraffic(hasPackets, hasReceipt);
          }
        });
    links.values().forEach(link -> link.endRound(nowNanos));
    links.values().removeIf(link -> link.isObsolete() && !requiredSessions.contains(link.session));
    ToLongFunction<MonitoredLink> dueNanos =
        link -> link.computeProbeDueNanos(requiredSessions.contains(link.session));
    links.values().stream()
        .filter(link -> dueNanos.applyAsLong(link) <= nowNanos)
        .sorted(Comparator.comparing(MonitoredLink::isAwaitingReceipt).thenComparingLong(dueNanos))
        .limit(requiredSessions.isEmpty() ? PROBES_PER_ROUND : PROOF_PROBES_PER_ROUND)
        .toList()
        .forEach(link -> sendProbe(link, () -> {}));
    if (nowNanos >= nextNeighborProbeNanos
        && links.values().stream().anyMatch(this::hasJustFallenSilent)) {
      nextNeighborProbeNanos = nowNanos + NEIGHBOR_PROBE_INTERVAL_NANOS;
      probeNeighbors(link -> !link.hasReceiptInLastRound() && !link.isAwaitingReceipt());
    }
    if (nowNanos >= nextSampleNanos && !neighbors.isEmpty()) {
      nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
      sampleRoundTrip();
    }
  }

  void probeNeighbors(Predicate<MonitoredLink> filter) {
    neighbors.stream().filter(filter).forEach(link -> sendProbe(link, () -> {}));
  }

  /** Returns the peers that have been silent longest. */
  List<SilentPeer> listSilentPeers() {
    long nowNanos = network.getRunningNanos();
    return links.values().stream()
        .filter(link -> link.measureSilenceNanos(nowNanos) >= REPORTED_SILENCE_NANOS)
        .map(
            link ->
                new SilentPeer(
                    link.session,
                    WorkerHealth.toMillis(link.measureSilenceNanos(nowNanos)),
                    link.isUsed(),
                    link.isFlapping()))
        .sorted(Comparator.comparingInt(SilentPeer::silenceMillis).reversed())
        .limit(MAX_REPORTED_PEER_COUNT)
        .toList();
  }

  List<MonitoredLink> listLinks(Set<Integer> sessions) {
    return links.values().stream().filter(link -> sessions.contains(link.session)).toList();
  }

  int countLinks() {
    return links.size();
  }

  /**
   * Returns the median over the neighbors, which a few slow peers do not raise, but a slow
   * interface does. The newest samples bound it, so that it follows the start and the end of a
   * fault quickly.
   */
  int computeRoundTripMillis() {
    long[] sorted =
        neighbors.stream()
            .mapToLong(link -> link.roundTripNanos.computeMaximum())
            .sorted()
            .toArray();
    long medianNanos = sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
    long cappedNanos = Math.min(medianNanos, recentRoundTripNanos.computeMaximum());
    return WorkerHealth.toMillis(Math.max(cappedNanos, recentRoundTripNanos.computeMinimum()));
  }

  private boolean hasJustFallenSilent(MonitoredLink link) {
    long silenceNanos = link.measureSilenceNanos(network.getRunningNanos());
    return silenceNanos >= REPORTED_SILENCE_NANOS && silenceNanos < 2 * REPORTED_SILENCE_NANOS;
  }

  /** The successors of this worker on the ring come first, and its nearest predecessor last. */
  private void selectNeighbors() {
    neighbors.forEach(link -> link.isNeighbor = false);
    neighbors.clear();
    NavigableSet<String> before = ring.headSet(ownAddress, false);
    NavigableSet<String> after = ring.tailSet(ownAddress, false);
    List<String> addresses = listNearest(after, before, NEIGHBORS_PER_SIDE);
    List<String> predecessors =
        listNearest(
            before.descendingSet(),
            after.descendingSet(),
            Math.min(NEIGHBORS_PER_SIDE, ring.size() - addresses.size()));
    Collections.reverse(predecessors);
    addresses.addAll(predecessors);
    for (String address : addresses) {
      MonitoredLink link = getLink(address);
      link.isNeighbor = true;
      neighbors.add(link);
    }
  }

  private static List<String> listNearest(Set<String> first, Set<String> second, int maxCount) {
    List<String> nearest = new ArrayList<>();
    for (Set<String> part : List.of(first, second)) {
      for (Iterator<String> each = part.iterator(); nearest.size() < maxCount && each.hasNext(); ) {
        nearest.add(each.next());
      }
    }
    return nearest;
  }

  private MonitoredLink getLink(String address) {
    return links.computeIfAbsent(
        address,
        absent ->
            new MonitoredLink(Objects.requireNonNull(sessionsByAddress.get(address)), address));
  }

  private void sampleRoundTrip() {
    long sendNanos = clock.getNanos();
    neighborIndex = (neighborIndex + 1) % neighbors.size();
    MonitoredLink link = neighbors.get(neighborIndex);
    // The first round trip includes the connection's handshake.
    boolean isSample = link.hasEverReceived();
    sendProbe(
        link,
        () -> {
          if (isSample) {
            long roundTripNanos = clock.getNanos() - sendNanos;
            link.roundTripNanos.addSample(roundTripNanos);
            recentRoundTripNanos.addSample(roundTripNanos);
          }
        });
  }

  private void sendProbe(MonitoredLink link, Runnable onAnswer) {
    link.recordProbe(network.getRunningNanos());
    prober.probePeer(
        link.address,
        () -> {
          link.recordAnswer(network.getRunningNanos());
          onAnswer.run();
        });
  }
}
