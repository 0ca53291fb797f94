package dev.braid.simulation.cluster;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.health.ExternalService;
import dev.braid.core.health.HealthProber;
import dev.braid.core.health.WorkerThread;
import dev.braid.core.job.Endpoint;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulatedThread;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Sends a worker's health probes over the simulated network. The simulation has no network and no
 * Kafka thread, so the heartbeat thread sends and answers all of them.
 */
final class SimulatedProber implements HealthProber {
  private final SimulatedCluster cluster;
  private final WorkerProcess worker;
  private final byte[] emptyPacket;
  private final Map<String, PeerTraffic> trafficByAddress = new LinkedHashMap<>();

  /** By the name of the task whose requests go to it, when each broker has last answered. */
  private final Map<String, Long> brokerAnswerNanos = new LinkedHashMap<>();

  private static final class PeerTraffic {
    boolean hasPackets;
    boolean hasReceipt;
  }

  SimulatedProber(SimulatedCluster cluster, WorkerProcess worker) {
    this.cluster = cluster;
    this.worker = worker;
    ByteWriter packet = new ByteWriter();
    PacketFormat.writePreamble(packet, new Endpoint(worker.getMachine(), 0));
    emptyPacket = packet.toByteArray();
  }

  void addBroker(String taskName) {
    brokerAnswerNanos.put(taskName, getNanos());
  }

  @Override
  public Map<String, Long> collectBrokerSilenceMillis() {
    Map<String, Long> silences = new LinkedHashMap<>(brokerAnswerNanos);
    silences.replaceAll(
        (taskName, answerNanos) ->
            getNanos() - answerNanos < SECOND ? 0 : (getNanos() - answerNanos) / MILLISECOND);
    return silences;
  }

  private long getNanos() {
    return cluster.getInfrastructure().context().getNanos();
  }

  private void sendKafkaProbe(String target, Runnable onAnswer) {
    cluster
        .getInfrastructure()
        .kafka()
        .getService()
        .sendRequest(
            worker.getHeartbeatThread(),
            "probe",
            target,
            () -> true,
            Callback.of(answer -> onAnswer.run(), failure -> {}));
  }

  void recordTraffic(String address, boolean isPacket, boolean isReceipt) {
    PeerTraffic traffic = trafficByAddress.computeIfAbsent(address, absent -> new PeerTraffic());
    traffic.hasPackets |= isPacket;
    traffic.hasReceipt |= isReceipt;
  }

  @Override
  public void probeService(ExternalService service, Runnable onAnswer) {
    Infrastructure infrastructure = cluster.getInfrastructure();
    SimulatedThread thread = worker.getHeartbeatThread();
    if (service.kind() == ExternalService.Kind.KAFKA) {
      sendKafkaProbe("", onAnswer);
      for (String taskName : brokerAnswerNanos.keySet()) {
        sendKafkaProbe(taskName, () -> brokerAnswerNanos.put(taskName, getNanos()));
      }
    } else {
      HealthProber.probeStore(infrastructure.bucket().openClient(thread, request -> {}), onAnswer);
    }
  }

  @Override
  public void probePeer(String address, Runnable onAnswer) {
    WorkerProcess peer = cluster.getWorker(address);
    sendEcho(peer, () -> peer.getProber().sendEcho(worker, onAnswer));
  }

  @Override
  public List<Consumer<Runnable>> listExecutors(WorkerThread thread) {
    return thread == WorkerThread.TASKS
        ? worker.getLoops().stream()
            .<Consumer<Runnable>>map(loop -> loop.getThread()::post)
            .toList()
        : List.of();
  }

  @Override
  public void collectTraffic(TrafficListener listener) {
    trafficByAddress.forEach(
        (address, traffic) ->
            listener.recordTraffic(address, traffic.hasPackets, traffic.hasReceipt));
    trafficByAddress.clear();
  }

  private void sendEcho(WorkerProcess receiver, Runnable onArrival) {
    SimulatedThread receivingThread = receiver.getHeartbeatThread();
    cluster
        .getInfrastructure()
        .network()
        .sendMessage(
            worker.getHeartbeatThread(),
            receivingThread,
            SimulatedNetwork.Traffic.DATA,
            emptyPacket,
            packet -> "echo",
            () -> {
              receiver.getProber().recordTraffic(worker.getMachine(), false, true);
              receivingThread.post(onArrival);
            });
  }
}
