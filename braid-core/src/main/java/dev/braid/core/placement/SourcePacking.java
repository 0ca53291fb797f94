package dev.braid.core.placement;

import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Keeps the sources of a large cluster on few workers, and other tasks off those. */
final class SourcePacking {
  private static final int MIN_SOURCE_WORKER_COUNT = 32;
  private static final int WORKERS_PER_SOURCE_WORKER = 20;

  private SourcePacking() {}

  /** Returns the workers that may get tasks of {@code stage}. */
  static List<WorkerLoad> selectWorkers(ClusterLoad load, Stage stage) {
    List<WorkerLoad> workers = load.listWorkers();
    if (!load.isLargeCluster()) {
      return workers;
    }
    if (stage.getKind() == TaskKind.SOURCE) {
      return selectSourceWorkers(workers);
    }
    List<WorkerLoad> receivers = workers.stream().filter(worker -> !worker.hostsSource()).toList();
    return receivers.size() >= workers.size() / 2 ? receivers : workers;
  }

  /**
   * Returns the workers that host sources. More are added, from all racks in turn, only once a
   * quarter is missing, so that one lost worker's sources spread over the others. A rack's largest
   * workers come first, since a source sends to all workers.
   */
  private static List<WorkerLoad> selectSourceWorkers(List<WorkerLoad> workers) {
    int targetCount = Math.max(MIN_SOURCE_WORKER_COUNT, workers.size() / WORKERS_PER_SOURCE_WORKER);
    List<WorkerLoad> selected = new ArrayList<>();
    Map<Integer, Integer> rackRanks = new HashMap<>();
    for (WorkerLoad worker : workers) {
      if (worker.hostsSource()) {
        selected.add(worker);
        rackRanks.merge(worker.getRackIndex(), 1, Integer::sum);
      }
    }
    if (selected.size() * 4 >= targetCount * 3) {
      return selected;
    }
    Map<Integer, List<WorkerLoad>> workersByRank = new TreeMap<>();
    workers.stream()
        .filter(worker -> !worker.hostsSource())
        .sorted(
            Comparator.comparingDouble(WorkerLoad::getCapacity)
                .reversed()
                .thenComparingDouble(WorkerLoad::getTasksPerCapacity))
        .forEachOrdered(
            worker -> {
              int rank = rackRanks.merge(worker.getRackIndex(), 1, Integer::sum);
              workersByRank.computeIfAbsent(rank, key -> new ArrayList<>()).add(worker);
            });
    workersByRank.values().forEach(selected::addAll);
    return selected.subList(0, targetCount);
  }
}
