package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.health.ExternalService;
import dev.braid.core.health.HealthProber;
import dev.braid.core.health.WorkerThread;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A {@link TestWorker}'s probes. Workers that have tasks exchange packets all the time. */
final class TestProber implements HealthProber {
  /** How long each kind of thread lets work wait. */
  final Map<WorkerThread, Long> lagMillis = new EnumMap<>(WorkerThread.class);

  final Set<ExternalService.Kind> unreachableServices = EnumSet.noneOf(ExternalService.Kind.class);

  /** What the worker's network interface adds to each round trip. */
  long delayMillis;

  final Set<String> probedAddresses = new HashSet<>();

  /** The workers that do not answer this one's probes. */
  final Set<String> unansweredAddresses = new HashSet<>();

  /** By address, since when each broker that the worker uses is silent, or {@link Clock#NEVER}. */
  final Map<String, Long> brokerSilenceStartNanos = new TreeMap<>();

  int stolenPercent;
  boolean isSaturated;
  int peerProbeCount;
  int serviceProbeCount;
  int kafkaProbeCount;

  private final TestWorker worker;
  private final TestCluster cluster;

  TestProber(TestWorker worker) {
    this.worker = worker;
    cluster = worker.cluster;
  }

  @Override
  public void probeService(ExternalService service, Runnable onAnswer) {
    serviceProbeCount++;
    kafkaProbeCount += service.kind() == ExternalService.Kind.KAFKA ? 1 : 0;
    if (!unreachableServices.contains(service.kind())) {
      worker.submitAction(getLagNanos(service.kind().getThread()), onAnswer);
    }
  }

  @Override
  public void probePeer(String address, Runnable onAnswer) {
    peerProbeCount++;
    probedAddresses.add(address);
    TestWorker peer = cluster.network.getNewestWorker(address);
    if (!unansweredAddresses.contains(address)
        && cluster.network.isConnected(worker, peer)
        && cluster.network.isConnected(peer, worker)) {
      peer.submitAction(
          peer.prober.getDelayNanos(), () -> worker.submitAction(getDelayNanos(), onAnswer));
    }
  }

  @Override
  public List<Consumer<Runnable>> listExecutors(WorkerThread thread) {
    return lagMillis.containsKey(thread)
        ? List.of(action -> worker.submitAction(getLagNanos(thread), action))
        : List.of();
  }

  @Override
  public void collectTraffic(TrafficListener listener) {
    if (cluster.network.exchangesPackets == null || worker.epochs.isEmpty()) {
      return;
    }
    for (TestWorker peer : cluster.workers) {
      if (!peer.epochs.isEmpty() && cluster.network.exchangesPackets.test(worker, peer)) {
        boolean hasReceipt =
            peer.isAlive
                && peer.prober.getLagNanos(WorkerThread.NETWORK) == 0
                && cluster.network.isConnected(peer, worker);
        listener.recordTraffic(peer.node.address(), true, hasReceipt);
      }
    }
  }

  @Override
  public int measureStolenPercent() {
    return stolenPercent;
  }

  @Override
  public boolean isSaturated() {
    return isSaturated;
  }

  @Override
  public Map<String, Long> collectBrokerSilenceMillis() {
    Map<String, Long> silences = new TreeMap<>(brokerSilenceStartNanos);
    silences.replaceAll(
        (address, startNanos) ->
            Math.max(0, cluster.scheduler.getNanos() - startNanos) / 1_000_000);
    return silences;
  }

  private long getDelayNanos() {
    return TestScheduler.toNanos(1 + delayMillis) + getLagNanos(WorkerThread.NETWORK);
  }

  private long getLagNanos(WorkerThread thread) {
    return TestScheduler.toNanos(lagMillis.getOrDefault(thread, 0L));
  }
}
