package dev.braid.blackbox.fault;

import dev.braid.blackbox.cluster.Node;
import dev.braid.blackbox.cluster.Signal;
import dev.braid.blackbox.cluster.TestCluster;
import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.TaskSample.Task;
import dev.braid.blackbox.record.ClientThreads.Step;
import dev.braid.blackbox.record.KafkaClients;
import dev.braid.blackbox.record.Recorder;
import dev.braid.blackbox.record.RecorderClock;
import dev.braid.localkafka.KafkaBroker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Each method injects a fault, keeps it for a time or a step, repairs it, and records it. */
public final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final long KAFKA_REJOIN_MILLIS = 5000;

  private final TestCluster cluster;
  private final Recorder recorder;
  private final MajorityLosses majorityLosses = new MajorityLosses();
  // The topics survive the loss of only one broker.
  private final Object brokerLock = new Object();
  private final Object cancelLock = new Object();

  public FaultInjector(TestCluster cluster, Recorder recorder) {
    this.cluster = cluster;
    this.recorder = recorder;
  }

  public TestCluster getCluster() {
    return cluster;
  }

  /** Returns the tasks of {@code kind}, in the order of the task list. */
  public List<Task> getTasks(String kind) throws Exception {
    List<Task> tasks = new ArrayList<>();
    if (!RecorderClock.waitUntil(
        RECOVERY_TIMEOUT,
        () ->
            recorder
                .getJobClient()
                .getTasks()
                .filter(sample -> !sample.tasks().isEmpty())
                .map(sample -> tasks.addAll(sample.tasks()))
                .isPresent())) {
      throw new IOException(
          "The task list did not answer in " + RECOVERY_TIMEOUT.toSeconds() + " s");
    }
    return tasks.stream().filter(task -> task.kind().equals(kind)).toList();
  }

  /** Returns the ids of the workers that have tasks, or none if the task list does not answer. */
  Set<String> getBusyWorkers() throws InterruptedException {
    return recorder.getJobClient().getTasks().stream()
        .flatMap(sample -> sample.tasks().stream())
        .map(task -> String.valueOf(task.worker()))
        .collect(Collectors.toSet());
  }

  public void restartTask(String task, long holdMillis) throws Exception {
    recordFault(
        (holdMillis == 0 ? "restart " : "hold ") + task,
        List.of(),
        List.of(task),
        false,
        () -> {
          if (!recorder.getJobClient().restartTask(task, holdMillis)) {
            LOGGER.warn("The restart of {} was not confirmed", task);
          }
          Thread.sleep(holdMillis);
        });
  }

  public void cancelJob(Step whileCancelled) throws Exception {
    synchronized (cancelLock) {
      recordFault(
          "cancel and resume the job",
          List.of(),
          List.of(),
          true,
          () -> {
            recorder.getJobClient().cancelJob();
            whileCancelled.run();
            recorder.getJobClient().submitJob();
          });
    }
  }

  public void killNodes(List<Node> nodes, boolean deletesData, Step whileDown) throws Exception {
    recordNodeFault(
        (deletesData ? "kill and erase " : "kill ") + nodes,
        nodes,
        () -> {
          for (Node node : nodes) {
            node.killProcess(deletesData);
          }
          whileDown.run();
          cluster.startNodes(nodes);
        });
  }

  /** Kills {@code worker} after {@code drainMillis}, even if its tasks have not all moved. */
  public void drainAndKillWorker(Node worker, long drainMillis) throws Exception {
    recordNodeFault(
        "drain and kill " + worker,
        List.of(worker),
        () -> {
          if (!recorder.getJobClient().drainWorker(worker.getId())) {
            LOGGER.warn("The drain of {} was not confirmed", worker);
          }
          Thread.sleep(drainMillis);
          worker.killProcess(false);
          cluster.startNodes(List.of(worker));
        });
  }

  /**
   * Sends SIGTERM, and SIGKILL after {@code timeout}, as a service manager does. Returns the exit
   * code if SIGTERM was enough.
   */
  public OptionalInt terminateAndRestartNode(Node node, Duration timeout) throws Exception {
    OptionalInt[] exitCode = {OptionalInt.empty()};
    recordNodeFault(
        "terminate " + node,
        List.of(node),
        () -> {
          exitCode[0] = node.terminateProcess(timeout);
          node.killProcess(false);
          cluster.startNodes(List.of(node));
        });
    return exitCode[0];
  }

  public void pauseNodes(List<Node> nodes, Step whilePaused) throws Exception {
    recordNodeFault(
        "pause " + nodes,
        nodes,
        () -> {
          for (Node node : nodes) {
            node.sendSignal(Signal.STOP);
          }
          whilePaused.run();
          for (Node node : nodes) {
            node.sendSignal(Signal.CONT);
          }
        });
  }

  /** Applies {@code cut}, because of which {@code affectedNodes} may fail. */
  public void cutNetwork(
      String name, List<Node> affectedNodes, BiPredicate<Node, Node> cut, Step whileCut)
      throws Exception {
    recordNodeFault(
        name,
        affectedNodes,
        () -> {
          cluster.getNetwork().addCut(cut);
          whileCut.run();
          cluster.getNetwork().removeCut(cut);
        });
  }

  /** Cuts {@code group} off from the other workers. All of them still reach the coordinators. */
  public void cutOffGroup(List<Node> group, Step whileCut) throws Exception {
    List<Node> coordinators = cluster.getCoordinators();
    cutNetwork(
        "cut " + group + " off the other workers",
        group,
        (sender, receiver) ->
            group.contains(sender) != group.contains(receiver)
                && !coordinators.contains(sender)
                && !coordinators.contains(receiver),
        whileCut);
  }

  /** The cluster must have been started with proxies for Kafka. */
  public void cutOffFromKafka(List<Node> group, Step whileCut) throws Exception {
    recordNodeFault(
        "cut " + group + " off Kafka",
        group,
        () -> {
          cluster.getNetwork().setNodesWithoutKafka(group);
          whileCut.run();
          cluster.getNetwork().setNodesWithoutKafka(List.of());
        });
  }

  public void delayNode(Node node, Duration delay, Step whileDelayed) throws Exception {
    recordNodeFault(
        "delay the packets of " + node,
        List.of(node),
        () -> {
          cluster.getNetwork().addDelay(node, delay);
          whileDelayed.run();
          cluster.getNetwork().removeDelay(node);
        });
  }

  public void resetConnections(Node node) throws Exception {
    recordNodeFault(
        "reset connections of " + node,
        List.of(node),
        () -> cluster.getNetwork().resetConnections(node));
  }

  public void removeStorage(Step whileUnavailable) throws Exception {
    cluster.runWithoutStorage(
        () -> recordFault("storage outage", List.of(), List.of(), false, whileUnavailable));
  }

  /** Kills or pauses the leader of the first partition of the input or the result topic. */
  public void failKafkaLeader(boolean isInputTopic, boolean pauses, Step whileDown)
      throws Exception {
    String topic =
        isInputTopic ? recorder.getJob().getInputTopic() : recorder.getJob().getResultTopic();
    synchronized (brokerLock) {
      int leaderId = findLeader(topic);
      KafkaBroker broker = cluster.getKafka().getBrokers().get(leaderId);
      recordFault(
          (pauses ? "pause" : "kill") + " Kafka leader " + leaderId,
          List.of(),
          List.of(),
          /* isGlobal= */ false,
          /* isKafka= */ true,
          () -> {
            if (pauses) {
              long pid = broker.findPid().orElseThrow();
              Signal.STOP.sendToProcess(pid);
              whileDown.run();
              Signal.CONT.sendToProcess(pid);
            } else {
              broker.kill();
              whileDown.run();
              cluster.startBroker(broker);
              broker.waitUntilReady();
            }
            Thread.sleep(KAFKA_REJOIN_MILLIS);
          });
    }
  }

  /** Throws unless all nodes are ready and all tasks run within the timeout. */
  public void waitForRecovery() throws Exception {
    cluster.waitUntilReady();
    if (!recorder.getJobClient().waitUntilRunning(RECOVERY_TIMEOUT)) {
      throw new IOException(
          "Not all tasks run %d s after the repair".formatted(RECOVERY_TIMEOUT.toSeconds()));
    }
  }

  /** Runs {@code action}, which injects and repairs a fault, and records it even if it throws. */
  public void recordFault(
      String name, List<String> workers, List<String> tasks, boolean isGlobal, Step action)
      throws Exception {
    recordFault(name, workers, tasks, isGlobal, /* isKafka= */ false, action);
  }

  private void recordFault(
      String name,
      List<String> workers,
      List<String> tasks,
      boolean isGlobal,
      boolean isKafka,
      Step action)
      throws Exception {
    LOGGER.info("Fault: {}", name);
    long startMillis = RecorderClock.getMillis();
    try {
      action.run();
    } finally {
      recorder.recordFault(
          new Fault(
              name, startMillis, RecorderClock.getMillis(), workers, tasks, isGlobal, isKafka, 0));
    }
  }

  private void recordNodeFault(String name, List<Node> nodes, Step action) throws Exception {
    List<String> workers =
        nodes.stream().filter(cluster.getWorkers()::contains).map(Node::getId).toList();
    boolean losesMajority = nodes.size() - workers.size() > cluster.getCoordinators().size() / 2;
    long startMillis = RecorderClock.getMillis();
    recordFault(name, workers, List.of(), losesMajority, action);
    if (!losesMajority) {
      nodes.stream()
          .filter(cluster.getCoordinators()::contains)
          .flatMap(
              node ->
                  majorityLosses.addOutage(node, startMillis, RecorderClock.getMillis()).stream())
          .forEach(recorder::recordFault);
    }
  }

  private int findLeader(String topic) throws Exception {
    try (Admin admin = KafkaClients.createAdmin(recorder.getJob())) {
      var description =
          admin.describeTopics(List.of(topic)).allTopicNames().get().values().iterator().next();
      return description.partitions().get(0).leader().id();
    }
  }
}
