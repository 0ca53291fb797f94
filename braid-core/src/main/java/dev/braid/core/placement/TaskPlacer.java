package dev.braid.core.placement;

import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One round of placement: gives a worker to the tasks of running jobs that have none, sources
 * first. It never moves a task that has a worker.
 */
public final class TaskPlacer {
  /** From this many workers on, sources get workers of their own, which bounds the connections. */
  private static final int LARGE_CLUSTER_WORKER_COUNT = 256;

  private static final int MIN_SOURCE_WORKER_COUNT = 32;
  private static final int WORKERS_PER_SOURCE_WORKER = 20;

  private final Map<Integer, WorkerLoad> loads = new LinkedHashMap<>();

  /** The stages, each with all its tasks, in which some task needs a worker. */
  private final List<List<TaskPlacement>> incompleteStages = new ArrayList<>();

  /** Prepares to place the tasks of {@code state} on {@code candidates}, which is not empty. */
  public TaskPlacer(ClusterState state, List<WorkerSession> candidates) {
    candidates.forEach(session -> loads.put(session.id(), new WorkerLoad(session)));
    for (JobState job : state.getJobs()) {
      if (!job.isRunning()) {
        continue;
      }
      Map<Integer, List<TaskPlacement>> stages = new LinkedHashMap<>();
      for (TaskPlacement placement : job.listPlacements()) {
        stages
            .computeIfAbsent(TaskTable.getStageKey(placement.task()), key -> new ArrayList<>())
            .add(placement);
        WorkerLoad load = loads.get(placement.session());
        if (load != null) {
          load.countExistingTask(placement);
        }
      }
      stages.values().stream()
          .filter(stage -> !stage.stream().allMatch(TaskPlacement::isAssigned))
          .forEach(incompleteStages::add);
    }
  }

  /** Returns whether any candidate already runs a task. */
  public boolean hasLoadedCandidate() {
    return loads.values().stream().anyMatch(WorkerLoad::hadTasks);
  }

  /** Returns the next epochs of at most {@code maxTaskCount} tasks. */
  public List<TaskPlacement> placeTasks(int maxTaskCount) {
    List<TaskPlacement> placements = new ArrayList<>();
    for (List<TaskPlacement> stage : incompleteStages) {
      if (placements.size() >= maxTaskCount) {
        break;
      }
      countStageTasks(stage);
      StageBalancer balancer = new StageBalancer(selectWorkers(stage));
      for (TaskPlacement placement : stage) {
        if (!placement.isAssigned() && placements.size() < maxTaskCount) {
          placements.add(balancer.assignTask(placement));
        }
      }
    }
    return placements;
  }

  private void countStageTasks(List<TaskPlacement> stage) {
    loads.values().forEach(WorkerLoad::clearStageCounts);
    for (TaskPlacement placement : stage) {
      WorkerLoad load = loads.get(placement.session());
      if (load != null) {
        load.countStageTask(placement);
      }
    }
  }

  private List<WorkerLoad> selectWorkers(List<TaskPlacement> stage) {
    List<WorkerLoad> workers = List.copyOf(loads.values());
    if (workers.size() < LARGE_CLUSTER_WORKER_COUNT) {
      return workers;
    }
    if (stage.get(0).task().kind() == TaskKind.SOURCE) {
      return selectSourceWorkers(workers);
    }
    List<WorkerLoad> receivers = workers.stream().filter(load -> !load.hostsSource()).toList();
    return receivers.size() >= workers.size() / 2 ? receivers : workers;
  }

  /**
   * Returns the workers that host sources. More are added, from all racks in turn, only once a
   * quarter is missing, so that one lost worker's sources spread over the others.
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
        .sorted(Comparator.comparingDouble(WorkerLoad::getTasksPerLoop))
        .forEachOrdered(
            worker -> {
              int rank = rackRanks.merge(worker.getRack(), 1, Integer::sum);
              workersByRank.computeIfAbsent(rank, key -> new ArrayList<>()).add(worker);
            });
    workersByRank.values().forEach(selected::addAll);
    return selected.subList(0, targetCount);
  }
}
