package dev.braid.core.coordinator;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;

/** Delivers a message to every live process with its address, a replaced coordinator included. */
final class TestNetwork {
  /** The probability with which a message is lost, and with which it is repeated or held up. */
  double faultProbability;

  /** Selects the pairs of workers whose tasks exchange packets. If it is null, none do. */
  BiPredicate<TestWorker, TestWorker> exchangesPackets;

  /** The additional delay of each message between two coordinators. */
  long coordinatorDelayNanos;

  private final TestCluster cluster;
  private final Map<String, List<TestProcess>> processes = new HashMap<>();
  private final List<BiPredicate<TestProcess, TestProcess>> cuts = new ArrayList<>();

  TestNetwork(TestCluster cluster) {
    this.cluster = cluster;
  }

  void addProcess(TestProcess process) {
    processes.computeIfAbsent(process.node.address(), address -> new ArrayList<>()).add(process);
  }

  /** Drops what {@code isCut} selects, by sender and receiver, until the result is run. */
  Runnable cutLinks(BiPredicate<TestProcess, TestProcess> isCut) {
    cuts.add(isCut);
    return () -> cuts.remove(isCut);
  }

  /** Cuts every link between {@code side} and the other processes, until the result is run. */
  Runnable isolateProcesses(TestProcess... side) {
    List<TestProcess> members = List.of(side);
    return cutLinks((sender, receiver) -> members.contains(sender) != members.contains(receiver));
  }

  void healLinks() {
    cuts.clear();
    faultProbability = 0;
  }

  boolean isConnected(TestProcess sender, TestProcess receiver) {
    return cuts.stream().noneMatch(cut -> cut.test(sender, receiver));
  }

  TestWorker getNewestWorker(String address) {
    return processes.get(address).stream()
        .filter(TestWorker.class::isInstance)
        .map(TestWorker.class::cast)
        .reduce((older, newer) -> newer)
        .orElseThrow();
  }

  void sendMessage(TestProcess sender, String address, byte[] message) {
    for (TestProcess receiver : processes.getOrDefault(address, List.of())) {
      if (!receiver.isAlive || !isConnected(sender, receiver)) {
        continue;
      }
      if (!drawFault()) {
        boolean isBetweenCoordinators =
            sender instanceof TestCoordinator && receiver instanceof TestCoordinator;
        deliverMessage(
            receiver, message, 500_000 + (isBetweenCoordinators ? coordinatorDelayNanos : 0));
      }
      if (drawFault()) {
        deliverMessage(receiver, message, cluster.random.nextLong(TestScheduler.toNanos(4000)));
      }
    }
  }

  private boolean drawFault() {
    return cluster.random.nextDouble() < faultProbability;
  }

  private static void deliverMessage(TestProcess receiver, byte[] message, long delayNanos) {
    receiver.receivedBytes += message.length;
    receiver.submitMessage(delayNanos, message);
  }
}
