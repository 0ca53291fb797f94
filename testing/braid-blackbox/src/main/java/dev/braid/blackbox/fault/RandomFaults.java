package dev.braid.blackbox.fault;

import dev.braid.blackbox.cluster.Node;
import dev.braid.blackbox.cluster.TestCluster;
import dev.braid.blackbox.record.ClientThreads;
import dev.braid.blackbox.record.ClientThreads.Step;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;

/** A seeded sequence of faults. Every kind occurs once before any is repeated. */
public final class RandomFaults {
  private static final List<String> TASK_KINDS = List.of("source", "partial", "aggregate", "sink");
  private static final long QUIET_MILLIS = 4000;
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(30);

  /** Longer than Kafka's failover, which takes about 9 s. */
  private static final long KAFKA_FAULT_MILLIS = 14_000;

  private final FaultInjector injector;
  private final TestCluster cluster;
  private final List<FaultKind> kinds;
  private final Random random;
  private final List<FaultKind> remainingKinds = new ArrayList<>();

  private RandomFaults(FaultInjector injector, List<FaultKind> kinds, long seed) {
    this.injector = injector;
    this.cluster = injector.getCluster();
    this.kinds = kinds;
    this.random = new Random(seed);
  }

  /**
   * Injects faults for {@code duration}, and returns when the last one is repaired. A single
   * sequence lets the cluster recover after each fault. Several overlap, and hit its recoveries.
   */
  public static void injectFaults(
      FaultInjector injector,
      List<FaultKind> kinds,
      long seed,
      int sequenceCount,
      Duration duration)
      throws Exception {
    ClientThreads threads = new ClientThreads();
    SplittableRandom seeds = new SplittableRandom(seed);
    for (int index = 0; index < sequenceCount; index++) {
      RandomFaults sequence = new RandomFaults(injector, kinds, seeds.nextLong());
      threads.startLoop("faults-" + index, 0, () -> sequence.injectNextFault(sequenceCount == 1));
    }
    Thread.sleep(duration.toMillis());
    threads.stopLoops();
  }

  /** Injects one fault of each of {@code kinds}, however long that takes. */
  public static void injectEachFault(FaultInjector injector, List<FaultKind> kinds, long seed)
      throws Exception {
    RandomFaults sequence = new RandomFaults(injector, kinds, seed);
    for (int index = 0; index < kinds.size(); index++) {
      sequence.injectNextFault(true);
    }
  }

  private void injectNextFault(boolean waitsForRecovery) throws Exception {
    if (remainingKinds.isEmpty()) {
      remainingKinds.addAll(kinds);
      Collections.shuffle(remainingKinds, random);
    }
    Thread.sleep(waitsForRecovery ? QUIET_MILLIS : random.nextLong(QUIET_MILLIS));
    injectFault(remainingKinds.remove(0));
    if (waitsForRecovery) {
      injector.waitForRecovery();
    }
  }

  private void injectFault(FaultKind kind) throws Exception {
    // Half of the faults end near the expiry of a lease or a revocation, where the races are.
    long millis = random.nextBoolean() ? random.nextLong(500, 3000) : random.nextLong(3000, 8000);
    Step delay = () -> Thread.sleep(millis);
    Step kafkaDelay = () -> Thread.sleep(KAFKA_FAULT_MILLIS);
    List<Node> workers = shuffleNodes(cluster.getWorkers());
    // A worker that has just returned has no task, so its failure would test little.
    Set<String> busyWorkers = injector.getBusyWorkers();
    workers.sort(Comparator.comparing(node -> !busyWorkers.contains(node.getId())));
    List<Node> coordinators = shuffleNodes(cluster.getCoordinators());
    Node worker = workers.get(0);
    Node coordinator = coordinators.get(0);
    boolean variant = random.nextBoolean();
    switch (kind) {
      case RESTART_TASK -> injector.restartTask(drawTask(), 0);
      case HOLD_TASK -> injector.restartTask(drawTask(), millis);
      case CANCEL_JOB -> injector.cancelJob(delay);
      case KILL_WORKER -> injector.killNodes(List.of(worker), false, delay);
      case PAUSE_WORKER -> injector.pauseNodes(List.of(worker), delay);
      case ERASE_WORKER -> injector.killNodes(List.of(worker), true, delay);
      case DRAIN_WORKER -> injector.drainAndKillWorker(worker, variant ? millis : millis / 20);
      case TERMINATE_WORKER -> injector.terminateAndRestartNode(worker, TERMINATION_TIMEOUT);
      case KILL_COORDINATOR -> injector.killNodes(List.of(coordinator), false, delay);
      case PAUSE_COORDINATOR -> injector.pauseNodes(List.of(coordinator), delay);
      case ERASE_COORDINATOR -> injector.killNodes(List.of(coordinator), true, delay);
      case LOSE_MAJORITY ->
          loseMajority(coordinators.subList(1, coordinators.size()), variant, delay);
      case ISOLATE_WORKER -> isolateNodes(List.of(worker), delay);
      case ISOLATE_COORDINATOR -> isolateNodes(List.of(coordinator), delay);
      case SPLIT_CLUSTER -> isolateNodes(List.of(worker, coordinator), delay);
      case ONE_WAY_CUT ->
          injector.cutNetwork(
              (variant ? "cut all from " : "cut all to ") + worker,
              List.of(worker),
              (sender, receiver) ->
                  !sender.equals(receiver) && worker.equals(variant ? sender : receiver),
              delay);
      case PARTIAL_CUT -> cutLinks(worker, variant ? workers.subList(1, 2) : coordinators, delay);
      case GROUP_CUT -> injector.cutOffGroup(workers.subList(0, (workers.size() - 1) / 2), delay);
      case RESET_CONNECTIONS -> injector.resetConnections(variant ? worker : coordinator);
      case KILL_ALL -> injector.killNodes(cluster.getNodes(), variant, () -> {});
      case STORAGE_OUTAGE -> injector.removeStorage(delay);
      case KILL_KAFKA_LEADER -> injector.failKafkaLeader(variant, false, kafkaDelay);
      case PAUSE_KAFKA_LEADER -> injector.failKafkaLeader(variant, true, kafkaDelay);
    }
  }

  private void loseMajority(List<Node> majority, boolean pauses, Step delay) throws Exception {
    if (pauses) {
      injector.pauseNodes(majority, delay);
    } else {
      injector.killNodes(majority, false, delay);
    }
  }

  private void isolateNodes(List<Node> side, Step delay) throws Exception {
    injector.cutNetwork(
        "isolate " + side,
        side,
        (sender, receiver) -> side.contains(sender) != side.contains(receiver),
        delay);
  }

  /** Cuts {@code worker} off from {@code peers} only. */
  private void cutLinks(Node worker, List<Node> peers, Step delay) throws Exception {
    List<Node> affectedWorkers = new ArrayList<>(List.of(worker));
    peers.stream().filter(cluster.getWorkers()::contains).forEach(affectedWorkers::add);
    injector.cutNetwork(
        "cut " + worker + " off " + peers,
        affectedWorkers,
        (sender, receiver) ->
            (sender.equals(worker) && peers.contains(receiver))
                || (receiver.equals(worker) && peers.contains(sender)),
        delay);
  }

  private String drawTask() throws Exception {
    var tasks = injector.getTasks(TASK_KINDS.get(random.nextInt(TASK_KINDS.size())));
    return tasks.get(random.nextInt(tasks.size())).id();
  }

  private List<Node> shuffleNodes(List<Node> nodes) {
    List<Node> shuffledNodes = new ArrayList<>(nodes);
    Collections.shuffle(shuffledNodes, random);
    return shuffledNodes;
  }
}
