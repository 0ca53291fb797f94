package dev.braid.core.placement;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;

/**
 * Chooses workers for the tasks of one stage. In order of priority, it prefers the worker with the
 * fewest tasks of the stage per loop, a worker that was empty, the rack with the fewest tasks of
 * the stage per worker, and the worker with the fewest tasks per loop.
 */
final class StageBalancer {
  private static final Comparator<WorkerLoad> BEFORE_RACK =
      Comparator.comparingDouble(WorkerLoad::getStageTasksPerLoop)
          .thenComparing(WorkerLoad::hadTasks);
  private static final Comparator<WorkerLoad> AFTER_RACK =
      Comparator.comparingDouble(WorkerLoad::getTasksPerLoop)
          .thenComparingInt(WorkerLoad::getSessionId);
  private static final Comparator<Rack> RACK_ORDER =
      Comparator.comparing(Rack::getBestWorker, BEFORE_RACK)
          .thenComparingDouble(Rack::getStageTasksPerWorker)
          .thenComparing(Rack::getBestWorker, AFTER_RACK);

  private final PriorityQueue<Rack> racks = new PriorityQueue<>(RACK_ORDER);

  private static final class Rack {
    final PriorityQueue<WorkerLoad> workers =
        new PriorityQueue<>(BEFORE_RACK.thenComparing(AFTER_RACK));
    int stageCount;

    WorkerLoad getBestWorker() {
      return workers.element();
    }

    double getStageTasksPerWorker() {
      return (double) stageCount / workers.size();
    }
  }

  /** Balances over {@code workers}, which is not empty and has this stage's counts. */
  StageBalancer(List<WorkerLoad> workers) {
    Map<String, Rack> racksByName = new TreeMap<>();
    for (WorkerLoad worker : workers) {
      Rack rack = racksByName.computeIfAbsent(worker.getRack(), name -> new Rack());
      rack.workers.add(worker);
      rack.stageCount += worker.getStageCount();
    }
    racks.addAll(racksByName.values());
  }

  TaskPlacement assignTask(TaskPlacement unassigned) {
    Rack rack = racks.remove();
    WorkerLoad worker = rack.workers.remove();
    TaskPlacement placement = worker.assignTask(unassigned);
    rack.stageCount++;
    rack.workers.add(worker);
    racks.add(rack);
    return placement;
  }
}
