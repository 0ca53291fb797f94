package dev.braid.simulation.scale;

import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.PacketFormat;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.runtime.SimulatedThread;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Counts each node's steps, packets, bytes, peers and store requests within a window of time. */
final class TrafficMeter {
  private static final Set<String> STORE_READS = Set.of("get", "getRange", "list");

  private static final class NodeCounters {
    final int index;
    final BitSet peers = new BitSet();
    final long initialStepCount;
    long sentPacketCount;
    long receivedPacketCount;
    long dataBytes;
    long controlBytes;
    long storeRequestCount;

    NodeCounters(int index, long initialStepCount) {
      this.index = index;
      this.initialStepCount = initialStepCount;
    }
  }

  private final SimulatedCluster cluster;
  private final Map<SimulatedProcess, NodeCounters> nodes = new LinkedHashMap<>();
  private final Map<MessageType, long[]> messageCounts = new EnumMap<>(MessageType.class);
  private LongSummaryStatistics readRates = new LongSummaryStatistics();
  private LongSummaryStatistics writeRates = new LongSummaryStatistics();
  private long startNanos;
  private int firstStoreRequest;
  private int firstUnpolledStoreRequest;

  /** Starts to count. The cluster's nodes must have been started. */
  TrafficMeter(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getInfrastructure().network().addSendListener(this::countPacket);
    startWindow();
  }

  void startWindow() {
    startNanos = getNanos();
    firstStoreRequest = listStoreRequests().size();
    firstUnpolledStoreRequest = firstStoreRequest;
    readRates = new LongSummaryStatistics();
    writeRates = new LongSummaryStatistics();
    messageCounts.clear();
    nodes.clear();
    cluster
        .listProcesses()
        .forEach(
            process -> nodes.put(process, new NodeCounters(nodes.size(), countSteps(process))));
  }

  /** Counts the store's requests since the last call, or the window's start, as one second's. */
  void recordSecond() {
    List<RemoteService.Request> requests = listStoreRequests();
    List<RemoteService.Request> recent =
        requests.subList(firstUnpolledStoreRequest, requests.size());
    long readCount =
        recent.stream().filter(request -> STORE_READS.contains(request.operation())).count();
    readRates.accept(readCount);
    writeRates.accept(recent.size() - readCount);
    firstUnpolledStoreRequest = requests.size();
  }

  /** Prints the window's totals, and the mean rates of each kind of node. */
  void printWindow(PrintWriter output, Set<String> sourceMachines) {
    Map<String, Long> requestCounts = new TreeMap<>();
    List<RemoteService.Request> requests = listStoreRequests();
    for (RemoteService.Request request : requests.subList(firstStoreRequest, requests.size())) {
      getCounters(request.sender()).storeRequestCount++;
      requestCounts.merge(
          request.target().split("/", 2)[0] + " " + request.operation(), 1L, Long::sum);
    }
    Map<MessageType, Long> totals = new EnumMap<>(MessageType.class);
    messageCounts.forEach((type, count) -> totals.put(type, count[0]));
    output.println("  messages: " + totals);
    output.println("  store requests: " + requestCounts);
    if (readRates.getCount() > 0) {
      output.printf(
          Locale.ROOT,
          "  store requests a second: reads mean %.1f, max %d; writes mean %.1f, max %d%n",
          readRates.getAverage(),
          readRates.getMax(),
          writeRates.getAverage(),
          writeRates.getMax());
    }

    Map<String, List<SimulatedProcess>> roles = new LinkedHashMap<>();
    for (SimulatedProcess process : nodes.keySet()) {
      String machine = process.getMachine();
      String role =
          cluster.listCoordinatorMachines().contains(machine)
              ? "coordinator"
              : sourceMachines.contains(machine) ? "source worker" : "other worker";
      if (process.isAlive()) {
        roles.computeIfAbsent(role, key -> new ArrayList<>()).add(process);
      }
    }
    output.println(
        "  mean a second   count    steps  packets out  packets in  data KB  control KB"
            + "  store requests  peers (total)");
    roles.forEach((role, processes) -> printRole(output, role, processes));
  }

  private void printRole(PrintWriter output, String role, List<SimulatedProcess> processes) {
    List<NodeCounters> members = processes.stream().map(nodes::get).toList();
    double nodeSeconds = (double) members.size() * (getNanos() - startNanos) / SECOND;
    long stepCount =
        processes.stream().mapToLong(TrafficMeter::countSteps).sum()
            - sumCounter(members, node -> node.initialStepCount);
    output.printf(
        Locale.ROOT,
        "  %-14s %6d %8.0f %12.0f %11.0f %8.1f %11.1f %15.2f %14d%n",
        role,
        members.size(),
        stepCount / nodeSeconds,
        sumCounter(members, node -> node.sentPacketCount) / nodeSeconds,
        sumCounter(members, node -> node.receivedPacketCount) / nodeSeconds,
        sumCounter(members, node -> node.dataBytes) / nodeSeconds / 1000,
        sumCounter(members, node -> node.controlBytes) / nodeSeconds / 1000,
        sumCounter(members, node -> node.storeRequestCount) / nodeSeconds,
        sumCounter(members, node -> node.peers.cardinality()) / members.size());
  }

  /** Bytes count for both the sender and the receiver. */
  private void countPacket(SimulatedNetwork.Message packet) {
    NodeCounters sender = getCounters(packet.sender());
    NodeCounters receiver = getCounters(packet.receiver());
    sender.sentPacketCount++;
    receiver.receivedPacketCount++;
    sender.peers.set(receiver.index);
    receiver.peers.set(sender.index);
    if (packet.traffic() == SimulatedNetwork.Traffic.CONTROL) {
      sender.controlBytes += packet.content().length;
      receiver.controlBytes += packet.content().length;
    } else {
      sender.dataBytes += packet.content().length;
      receiver.dataBytes += packet.content().length;
      PacketFormat.readMessages(packet.content(), this::countMessage);
    }
  }

  private void countMessage(Message message) {
    messageCounts.computeIfAbsent(message.header().type(), type -> new long[1])[0]++;
  }

  private NodeCounters getCounters(SimulatedThread thread) {
    return Objects.requireNonNull(nodes.get(thread.getProcess()));
  }

  private List<RemoteService.Request> listStoreRequests() {
    return cluster.getInfrastructure().bucket().getRequestLog();
  }

  private long getNanos() {
    return cluster.getInfrastructure().context().getNanos();
  }

  private static long countSteps(SimulatedProcess process) {
    return process.getThreads().stream().mapToLong(SimulatedThread::getStepCount).sum();
  }

  private static long sumCounter(List<NodeCounters> members, ToLongFunction<NodeCounters> counter) {
    return members.stream().mapToLong(counter).sum();
  }
}
