package dev.braid.core.placement;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Spreads the tasks of one stage by their counts, for a job that starts. In order of priority, it
 * prefers the worker with the fewest tasks of the stage for its capacity, the rack with the fewest
 * tasks of the stage per worker, and the worker with the fewest tasks for its capacity.
 */
final class StageBalancer {
  private final ClusterLoad load;
  private final Stage stage;

  /** Each element holds the workers of one rack. */
  private final PriorityQueue<Queue<WorkerLoad>> racks;

  /** Balances over {@code workers}, which is not empty. */
  StageBalancer(ClusterLoad load, Stage stage, List<WorkerLoad> workers) {
    this.load = load;
    this.stage = stage;
    Comparator<WorkerLoad> beforeRack = Comparator.comparingDouble(stage::computeTasksPerCapacity);
    Comparator<WorkerLoad> afterRack =
        Comparator.comparingDouble(WorkerLoad::getTasksPerCapacity)
            .thenComparingInt(WorkerLoad::getSessionId);
    racks =
        new PriorityQueue<>(
            Comparator.<Queue<WorkerLoad>, WorkerLoad>comparing(Queue::element, beforeRack)
                .thenComparingDouble(
                    rack -> (double) stage.countTasksInRack(rack.element()) / rack.size())
                .thenComparing(Queue::element, afterRack));
    Map<Integer, Queue<WorkerLoad>> racksByIndex = new TreeMap<>();
    for (WorkerLoad worker : workers) {
      racksByIndex
          .computeIfAbsent(
              worker.getRackIndex(),
              index -> new PriorityQueue<>(beforeRack.thenComparing(afterRack)))
          .add(worker);
    }
    racks.addAll(racksByIndex.values());
  }

  TaskPlacement assignTask(TaskPlacement unassigned) {
    Queue<WorkerLoad> rack = removeBestRack(load.findAvoidedRacks(unassigned));
    WorkerLoad worker = rack.remove();
    TaskPlacement placement = load.assignTask(stage, unassigned, worker);
    rack.add(worker);
    racks.add(rack);
    return placement;
  }

  /** Skips {@code avoidedRacks} if another rack has a worker with as few tasks of the stage. */
  private Queue<WorkerLoad> removeBestRack(BitSet avoidedRacks) {
    double minDensity = stage.computeTasksPerCapacity(racks.element().element());
    List<Queue<WorkerLoad>> skippedRacks = new ArrayList<>();
    while (!racks.isEmpty() && avoidedRacks.get(racks.element().element().getRackIndex())) {
      skippedRacks.add(racks.remove());
    }
    Queue<WorkerLoad> best =
        racks.isEmpty() || stage.computeTasksPerCapacity(racks.element().element()) > minDensity
            ? skippedRacks.remove(0)
            : racks.remove();
    racks.addAll(skippedRacks);
    return best;
  }
}
