package dev.braid.core.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** One round of placement: chooses workers for tasks of running jobs, sources first. */
public final class TaskPlacer {
  private static final int MIN_SOURCE_WORKER_COUNT = 32;
  private static final int WORKERS_PER_SOURCE_WORKER = 20;

  private final ClusterLoad load;

  /** Prepares to place the tasks of {@code state} on {@code candidates}, which is not empty. */
  public TaskPlacer(ClusterState state, List<WorkerSession> candidates) {
    load = new ClusterLoad(state, candidates);
  }

  /** Returns whether any candidate already runs a task. */
  public boolean hasLoadedCandidate() {
    return load.listWorkers().stream().anyMatch(WorkerLoad::hadTasks);
  }

  /** Returns the next epochs of at most {@code maxTaskCount} tasks that have no worker. */
  public List<TaskPlacement> placeTasks(int maxTaskCount) {
    return placeTasks(placement -> !placement.isAssigned(), maxTaskCount);
  }

  /**
   * Returns the next epochs of at most {@code maxTaskCount} tasks that match {@code needsWorker},
   * none of which may be on a candidate. A task goes to its successor if that is a candidate.
   */
  public List<TaskPlacement> placeTasks(Predicate<TaskPlacement> needsWorker, int maxTaskCount) {
    List<TaskPlacement> placements = new ArrayList<>();
    for (List<TaskPlacement> stage : load.getStages()) {
      List<TaskPlacement> selected =
          stage.stream().filter(needsWorker).limit(maxTaskCount - placements.size()).toList();
      if (selected.isEmpty()) {
        continue;
      }
      load.countStageTasks(stage);
      List<TaskPlacement> remaining = new ArrayList<>();
      for (TaskPlacement placement : selected) {
        WorkerLoad successor = load.findWorker(placement.getSuccessorSession());
        if (successor == null) {
          remaining.add(placement);
        } else {
          placements.add(successor.assignTask(placement));
        }
      }
      StageBalancer balancer = new StageBalancer(selectWorkers(stage));
      remaining.forEach(placement -> placements.add(balancer.assignTask(placement)));
    }
    return placements;
  }

  private List<WorkerLoad> selectWorkers(List<TaskPlacement> stage) {
    List<WorkerLoad> workers = load.listWorkers();
    if (!load.isLargeCluster()) {
      return workers;
    }
    if (ClusterLoad.isSourceStage(stage)) {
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
    Map<String, Integer> rackRanks = new HashMap<>();
    for (WorkerLoad worker : workers) {
      if (worker.hostsSource()) {
        selected.add(worker);
        rackRanks.merge(worker.getRack(), 1, Integer::sum);
      }
    }
    if (selected.size() * 4 >= targetCount * 3) {
      return selected;
    }
    Map<Integer, List<WorkerLoad>> workersByRank = new TreeMap<>();
    workers.stream()
        .filter(worker -> !worker.hostsSource())
        .sorted(
            Comparator.comparingInt(WorkerLoad::getLoopCount)
                .reversed()
                .thenComparingDouble(WorkerLoad::getTasksPerLoop))
        .forEachOrdered(
            worker -> {
              int rank = rackRanks.merge(worker.getRack(), 1, Integer::sum);
              workersByRank.computeIfAbsent(rank, key -> new ArrayList<>()).add(worker);
            });
    workersByRank.values().forEach(selected::addAll);
    return selected.subList(0, targetCount);
  }
}
