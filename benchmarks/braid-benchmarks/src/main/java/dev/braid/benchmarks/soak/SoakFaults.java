package dev.braid.benchmarks.soak;

import dev.braid.cli.CommandException;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import dev.braid.cli.cluster.ProcessSignals;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/** Injects random faults, and notices the nodes that have exited without one. */
final class SoakFaults {
  /** What can fail, and for how many seconds at most. */
  enum Fault {
    KILL_WORKER(20),
    KILL_COORDINATOR(20),
    HOLD_SINKS(50),
    KILL_BROKER(20),
    PAUSE_BROKER(40),
    PAUSE_STORE(120);

    private final int maxSeconds;

    Fault(int maxSeconds) {
      this.maxSeconds = maxSeconds;
    }
  }

  private static final int MIN_FAULT_SECONDS = 5;
  private static final int MIN_GAP_SECONDS = 20;
  private static final int MAX_GAP_SECONDS = 100;

  private final LocalCluster cluster;
  private final List<ProcessHandle> storeProcesses;
  private final SoakLog log;
  private final Set<String> killedNodeIds = ConcurrentHashMap.newKeySet();
  private final AtomicInteger faultCount = new AtomicInteger();

  SoakFaults(LocalCluster cluster, ProcessHandle storeProcess, SoakLog log) {
    this.cluster = cluster;
    this.storeProcesses = List.of(storeProcess);
    this.log = log;
  }

  int getFaultCount() {
    return faultCount.get();
  }

  /** Injects one of {@code faults} after another. Several threads may do so at once. */
  void injectFaults(List<Fault> faults, long seed, BooleanSupplier isFinished)
      throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    while (true) {
      for (int gap = random.nextInt(MIN_GAP_SECONDS, MAX_GAP_SECONDS); gap > 0; gap--) {
        if (isFinished.getAsBoolean()) {
          return;
        }
        restartExitedNodes();
        TimeUnit.SECONDS.sleep(1);
      }
      Fault fault = faults.get(random.nextInt(faults.size()));
      int seconds = random.nextInt(MIN_FAULT_SECONDS, fault.maxSeconds + 1);
      log.printLine("%s for %d s".formatted(fault, seconds));
      faultCount.incrementAndGet();
      switch (fault) {
        case KILL_WORKER -> killNode(NodeRole.WORKER, seconds, random);
        case KILL_COORDINATOR -> killNode(NodeRole.COORDINATOR, seconds, random);
        case KILL_BROKER -> killNode(NodeRole.KAFKA, seconds, random);
        case HOLD_SINKS -> holdSinks(seconds);
        case PAUSE_BROKER ->
            pauseProcesses(
                cluster.findProcess(drawNodeId(NodeRole.KAFKA, random)).stream().toList(), seconds);
        case PAUSE_STORE -> pauseProcesses(storeProcesses, seconds);
      }
    }
  }

  /** Reports each node that has exited by itself, and starts it again. */
  synchronized void restartExitedNodes() {
    for (NodeEntry node : cluster.readManifest().nodes()) {
      if (!killedNodeIds.contains(node.id()) && cluster.findProcess(node.id()).isEmpty()) {
        log.reportViolation(node.id() + " has exited by itself");
        startNode(node.id());
      }
    }
  }

  private void killNode(NodeRole role, int seconds, SplittableRandom random)
      throws InterruptedException {
    String id = drawNodeId(role, random);
    synchronized (this) {
      restartExitedNodes();
      killedNodeIds.add(id);
      cluster.killNode(id);
    }
    log.printLine("killed " + id);
    do {
      TimeUnit.SECONDS.sleep(seconds);
    } while (!startNode(id));
    killedNodeIds.remove(id);
  }

  /** Returns false if the node did not become ready, which it cannot while the store is paused. */
  private synchronized boolean startNode(String id) {
    try {
      cluster.startNode(id);
      return true;
    } catch (CommandException failure) {
      log.printLine(String.valueOf(failure.getMessage()));
      return false;
    }
  }

  private String drawNodeId(NodeRole role, SplittableRandom random) {
    List<NodeEntry> nodes = cluster.readManifest().listNodes(role);
    return nodes.get(random.nextInt(nodes.size())).id();
  }

  private void holdSinks(int seconds) {
    try {
      BraidClient client = cluster.openClient();
      for (TaskInfo task : client.listTasks(PollenfeedJob.NAME)) {
        if (task.kind().equals("sink")) {
          client.restartTask(PollenfeedJob.NAME, task.id(), Duration.ofSeconds(seconds));
        }
      }
    } catch (ApiException failure) {
      log.printLine("not all sinks are held: " + failure.getMessage());
    }
  }

  private static void pauseProcesses(List<ProcessHandle> processes, int seconds)
      throws InterruptedException {
    ProcessSignals.sendSignal(processes, "STOP");
    try {
      TimeUnit.SECONDS.sleep(seconds);
    } finally {
      ProcessSignals.sendSignal(processes, "CONT");
    }
  }
}
