package dev.braid.blackbox.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.cluster.ClusterSettings;
import dev.braid.blackbox.cluster.Node;
import dev.braid.blackbox.fault.DiskFaults;
import dev.braid.blackbox.fault.FaultInjector;
import dev.braid.blackbox.history.TaskSample.Task;
import dev.braid.blackbox.record.NodeClient;
import dev.braid.blackbox.record.RecorderClock;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** Scenarios on S3 with {@link ColdKeys}, on workers with the smallest supported heap. */
final class LargeStateScenarios {
  private static final int HEAP_MEBIBYTES = 256;

  static final ClusterSettings THREE_WORKERS =
      new ClusterSettings(3, 3, HEAP_MEBIBYTES, 1, true, List.of("--no-rebalance"), false);
  static final ClusterSettings REBALANCED_WORKERS =
      new ClusterSettings(3, 3, HEAP_MEBIBYTES, 1, true, List.of("--rebalance-delay=5s"), false);

  /** The bandwidth makes the first rack's restore last until the second is lost. */
  static final ClusterSettings THREE_RACKS =
      new ClusterSettings(
          6, 3, HEAP_MEBIBYTES, 1, true, List.of("--no-rebalance", "--store-bandwidth=1m"), false);

  /** The 50 words of a row, without its key and the hash index. */
  private static final long ROW_BYTES = 50 * Long.BYTES;

  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private LargeStateScenarios() {}

  static void returnToColdKeys(LocalRun run) throws Exception {
    FaultInjector injector = run.getInjector();
    ColdKeys keys = ColdKeys.loadKeys(run);
    long memoryBytes = sumStateMemoryBytes(run);
    run.checkFigure(
        memoryBytes > 0 && memoryBytes < ColdKeys.KEY_COUNT * ROW_BYTES,
        "the workers hold %d MB of %d MB of rows in memory"
            .formatted(memoryBytes / 1_000_000, ColdKeys.KEY_COUNT * ROW_BYTES / 1_000_000));
    keys.returnToKeys("without a fault");
    injector.removeStorage(() -> Thread.sleep(10_000));
    waitUntilFaultEnds(run);
    injector.restartTask(injector.getTasks("aggregate").get(0).id(), 0);
    keys.returnToKeys("after an owner's restart");
    waitUntilFaultEnds(run);
    injector.killNodes(run.cluster.getRack(0), true, () -> keys.returnToKeys("without a worker"));
    waitUntilFaultEnds(run);
    injector.killNodes(run.cluster.getNodes(), true, () -> {});
    keys.returnToKeys("after the loss of all nodes and disks");
    keys.checkTopic();
  }

  /** No task is on the path of a disk fault, so the checkers allow no delay and no restart. */
  static void damageDisks(LocalRun run) throws Exception {
    FaultInjector injector = run.getInjector();
    ColdKeys keys = ColdKeys.loadKeys(run);
    List<Node> workers = run.cluster.getWorkers();
    injector.recordFault(
        "a corrupt, an emptied and a full disk",
        List.of(),
        List.of(),
        false,
        () -> {
          int corruptedCount = DiskFaults.corruptFiles(workers.get(0));
          long deletedCount = DiskFaults.deleteFiles(workers.get(1));
          run.checkFigure(
              corruptedCount > 0 && deletedCount > 0,
              corruptedCount + " files were corrupted, and " + deletedCount + " deleted");
          DiskFaults.setDiskFull(workers.get(2), true);
          keys.returnToKeys("with damaged disks");
        });
    waitUntilFaultEnds(run);
    injector.killNodes(
        List.of(workers.get(0)), false, () -> keys.returnToKeys("restored to a full disk"));
    waitUntilFaultEnds(run);
    DiskFaults.setDiskFull(workers.get(2), false);
    injector.killNodes(
        workers,
        false,
        () -> {
          for (Node worker : workers) {
            DiskFaults.corruptFiles(worker);
          }
        });
    keys.returnToKeys("after a start on corrupt disks");
    keys.checkTopic();
  }

  static void loseTwoRacks(LocalRun run) throws Exception {
    FaultInjector injector = run.getInjector();
    ColdKeys keys = ColdKeys.loadKeys(run);
    List<Node> secondRack = run.cluster.getRack(1);
    injector.killNodes(
        run.cluster.getRack(0),
        true,
        () -> {
          run.checkFigure(
              waitForTasks(
                  run,
                  tasks ->
                      tasks
                          .valueStream()
                          .anyMatch(task -> isOnWorkers(task, secondRack) && isRestoring(task))),
              "the second rack must be restoring a task of the first when it is lost");
          injector.killNodes(
              secondRack,
              true,
              () -> {
                long startMillis = RecorderClock.getMillis();
                keys.returnToKeys("without two racks");
                run.checkFigure(
                    waitForTasks(
                        run,
                        tasks ->
                            tasks
                                .valueStream()
                                .allMatch(task -> task.path("is_state_local").asBoolean())),
                    "all state must become local: waited "
                        + (RecorderClock.getMillis() - startMillis)
                        + " ms");
              });
        });
    keys.checkTopic();
  }

  /** Only the planned moves count as faults, so no other task may restart or be late. */
  static void addAndDrainWorkers(LocalRun run) throws Exception {
    ColdKeys keys = ColdKeys.loadKeys(run);
    List<Node> addedWorkers = List.of(run.cluster.addWorker(), run.cluster.addWorker());
    run.cluster.startNodes(addedWorkers);
    for (Node worker : addedWorkers) {
      run.checkFigure(
          waitForTasks(run, tasks -> hasOwnerOn(tasks, worker)),
          worker + " must get an aggregate task");
      keys.returnToKeys("while tasks move to " + worker);
    }
    Task owner = run.getInjector().getTasks("aggregate").get(0);
    Node drained = NodeScenarios.findWorker(run, owner);
    run.checkFigure(
        run.recorder.getJobClient().drainWorker(drained.getId()), "the drain must be confirmed");
    keys.returnToKeys("while " + drained + " is drained");
    run.checkFigure(
        waitForTasks(
            run,
            tasks -> tasks.valueStream().noneMatch(task -> isOnWorkers(task, List.of(drained)))),
        drained + " must give up all tasks");
    run.getInjector().waitForRecovery();
    run.getInjector()
        .killNodes(List.of(drained), true, () -> keys.returnToKeys("without " + drained));
    keys.checkTopic();
  }

  /** Keeps the next fault from excusing a delay or a restart that the last one has caused. */
  private static void waitUntilFaultEnds(LocalRun run) throws Exception {
    run.getInjector().waitForRecovery();
    Thread.sleep(6000);
  }

  private static boolean waitForTasks(LocalRun run, Predicate<JsonNode> condition)
      throws Exception {
    return RecorderClock.waitUntil(
        TIMEOUT, () -> run.recorder.getJobClient().getTaskDetails().filter(condition).isPresent());
  }

  private static boolean hasOwnerOn(JsonNode tasks, Node worker) {
    return tasks
        .valueStream()
        .anyMatch(
            task ->
                task.path("kind").asText().equals("aggregate")
                    && isOnWorkers(task, List.of(worker)));
  }

  private static boolean isOnWorkers(JsonNode task, List<Node> workers) {
    return workers.stream().anyMatch(worker -> worker.getId().equals(task.path("worker").asText()));
  }

  private static boolean isRestoring(JsonNode task) {
    return task.path("metrics").path("restore_pending_bytes").asLong() > 0;
  }

  private static long sumStateMemoryBytes(LocalRun run) throws InterruptedException {
    double memoryBytes = 0;
    for (Node worker : run.cluster.getWorkers()) {
      memoryBytes +=
          new NodeClient(worker.getUrl())
              .sendGet("/metrics", TIMEOUT).stream()
                  .flatMap(reply -> reply.body().lines())
                  .filter(line -> line.startsWith("braid_state_memory_bytes"))
                  .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                  .sum();
    }
    return (long) memoryBytes;
  }
}
