package dev.braid.benchmarks.state;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.state.format.SegmentDescriptor;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Kills groups of workers, and waits until their tasks' state is local on other workers. */
final class OutageRunner {
  private OutageRunner() {}

  static Outage runOutage(
      BenchmarkCluster cluster, BlockingObjectStore store, List<List<NodeEntry>> groups)
      throws InterruptedException {
    List<TaskInfo> initialTasks = AccountJob.listTasks(cluster.openClient());
    long stateBytes =
        sumStateBytes(
            store, selectTasks(initialTasks, groups.stream().flatMap(List::stream).toList()));
    Map<String, TaskInfo> lostTasks = new LinkedHashMap<>();
    long startNanos = System.nanoTime();
    killWorkers(cluster, groups.get(0), initialTasks, lostTasks);
    long killedNanos = System.nanoTime();
    for (List<NodeEntry> group : groups.subList(1, groups.size())) {
      Thread.sleep(Scenario.SECOND_RACK_DELAY.toMillis());
      killWorkers(cluster, group, AccountJob.listTasks(cluster.openClient()), lostTasks);
    }
    StatePreparation.waitForTasks(
        cluster.openClient(),
        List.copyOf(lostTasks.keySet()),
        "the recovery",
        task ->
            AccountJob.isRestored(task)
                && task.epoch() > lostTasks.getOrDefault(task.id(), task).epoch());
    return new Outage(
        startNanos, killedNanos, System.nanoTime(), List.copyOf(lostTasks.values()), stateBytes);
  }

  static List<TaskInfo> selectTasks(List<TaskInfo> tasks, List<NodeEntry> workers) {
    return tasks.stream()
        .filter(task -> workers.stream().anyMatch(worker -> worker.id().equals(task.worker())))
        .toList();
  }

  /** Returns the size of the runs in the newest checkpoints of the aggregate tasks. */
  static long sumStateBytes(BlockingObjectStore store, List<TaskInfo> tasks) {
    return tasks.parallelStream()
        .filter(task -> task.kind().equals("aggregate"))
        .flatMap(task -> StateSeeder.readManifest(store, task.storagePrefix()).runs().stream())
        .flatMap(List::stream)
        .mapToLong(SegmentDescriptor::getSizeBytes)
        .sum();
  }

  private static void killWorkers(
      BenchmarkCluster cluster,
      List<NodeEntry> workers,
      List<TaskInfo> tasks,
      Map<String, TaskInfo> lostTasks) {
    selectTasks(tasks, workers).forEach(task -> lostTasks.put(task.id(), task));
    cluster.killNodes(workers);
  }
}
