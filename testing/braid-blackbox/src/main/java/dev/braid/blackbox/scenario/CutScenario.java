package dev.braid.blackbox.scenario;

import dev.braid.blackbox.cluster.ClusterSettings;
import dev.braid.blackbox.cluster.Node;
import dev.braid.blackbox.fault.FaultInjector;
import dev.braid.blackbox.history.TaskSample;
import dev.braid.blackbox.record.NodeClient;
import dev.braid.blackbox.record.RecorderClock;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Two workers lose the other workers, then one loses Kafka, and then one gets a slow network. */
final class CutScenario {
  static final ClusterSettings FIVE_WORKERS =
      new ClusterSettings(5, 1, false, List.of("--no-rebalance")).withKafkaProxies();

  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** How long the history covers a resolved cut, and the state after its repair. */
  private static final long OBSERVATION_MILLIS = 3000;

  private static final Duration NETWORK_DELAY = Duration.ofMillis(200);
  private static final int SERVICE_UNAVAILABLE = 503;

  private CutScenario() {}

  static void cutOffWorkers(LocalRun run) throws Exception {
    FaultInjector injector = run.getInjector();
    List<Node> group = run.cluster.getWorkers().subList(0, 2);
    injector.cutOffGroup(
        group,
        () -> {
          checkTasksLeave(run, group);
          for (Node worker : group) {
            checkRefusal(run, worker, "/readyz");
            checkRefusal(run, worker, "/v1/jobs/any/views/any/rows/any?timeout_ms=200000");
          }
          Thread.sleep(OBSERVATION_MILLIS);
        });
    injector.waitForRecovery();
    Thread.sleep(OBSERVATION_MILLIS);

    List<Node> sourceWorker =
        List.of(NodeScenarios.findWorker(run, injector.getTasks("source").get(0)));
    injector.cutOffFromKafka(
        sourceWorker,
        () -> {
          checkTasksLeave(run, sourceWorker);
          Thread.sleep(OBSERVATION_MILLIS);
        });
    injector.waitForRecovery();
    Thread.sleep(OBSERVATION_MILLIS);

    Node slowWorker = NodeScenarios.findWorker(run, injector.getTasks("aggregate").get(0));
    injector.delayNode(slowWorker, NETWORK_DELAY, () -> checkTasksLeave(run, List.of(slowWorker)));
  }

  private static void checkTasksLeave(LocalRun run, List<Node> group) throws Exception {
    long startMillis = RecorderClock.getMillis();
    Set<String> workerIds = group.stream().map(Node::getId).collect(Collectors.toSet());
    boolean haveLeft =
        RecorderClock.waitUntil(
            TIMEOUT,
            () ->
                run.recorder
                    .getJobClient()
                    .getTasks()
                    .filter(TaskSample::areAllRunning)
                    .filter(
                        sample ->
                            sample.tasks().stream()
                                .noneMatch(task -> workerIds.contains(task.worker())))
                    .isPresent());
    run.checkFigure(
        haveLeft,
        "waited %d ms for all tasks to run on other workers than %s"
            .formatted(RecorderClock.getMillis() - startMillis, group));
  }

  private static void checkRefusal(LocalRun run, Node worker, String path) throws Exception {
    NodeClient client = new NodeClient(worker.getUrl());
    boolean isRefused =
        RecorderClock.waitUntil(
            TIMEOUT,
            () ->
                client
                    .sendGet(path, TIMEOUT)
                    .filter(
                        reply ->
                            reply.status() == SERVICE_UNAVAILABLE
                                && reply.body().contains("cannot reach"))
                    .isPresent());
    run.checkFigure(isRefused, "%s must refuse %s, and name the cut".formatted(worker, path));
  }
}
