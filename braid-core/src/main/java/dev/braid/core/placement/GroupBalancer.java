package dev.braid.core.placement;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * Places the owners of a job that starts so that those of one sink task share few workers. Each
 * worker gets its whole share as one range of the tasks, and racks take turns. So the other workers
 * of a group survive a rack, and can take its tasks. See journal/sink-groups.md.
 */
final class GroupBalancer {
  /** Keeps a rounding error from raising a share that is a whole number. */
  private static final double ROUNDING_TOLERANCE = 1e-6;

  private GroupBalancer() {}

  /**
   * Takes tasks from {@code tasks}, which is in the order of their groups, and returns their first
   * epochs. It leaves some only if all of {@code workers} have their share.
   */
  static List<TaskPlacement> assignTasks(
      ClusterLoad load, Stage stage, List<WorkerLoad> workers, Queue<TaskPlacement> tasks) {
    double tasksPerCapacity = stage.getTasks().size() / sumCapacities(workers);
    List<WorkerLoad> openWorkers = listOpenWorkers(stage, workers, tasksPerCapacity);
    double remainingCapacity = sumCapacities(openWorkers);
    long remainingCount =
        stage.getTasks().stream().filter(task -> !task.isAssigned()).count()
            + openWorkers.stream().mapToLong(stage::countTasks).sum();
    List<TaskPlacement> placements = new ArrayList<>();
    for (WorkerLoad worker : openWorkers) {
      double share =
          Math.min(
              remainingCount * worker.getCapacity() / remainingCapacity,
              Math.ceil(tasksPerCapacity * worker.getCapacity()));
      while (!tasks.isEmpty() && stage.countTasks(worker) < share - ROUNDING_TOLERANCE) {
        placements.add(load.assignTask(stage, tasks.remove(), worker));
      }
      remainingCount -= stage.countTasks(worker);
      remainingCapacity -= worker.getCapacity();
    }
    return placements;
  }

  /**
   * Returns the workers without their share. One at which the previous batch ended comes first.
   * Those with few tasks follow, because the first shares are rounded up. Their order differs
   * between views, so that a lost worker's two groups have different survivors.
   */
  private static List<WorkerLoad> listOpenWorkers(
      Stage stage, List<WorkerLoad> workers, double tasksPerCapacity) {
    long seed = (long) TaskTable.getStageKey(stage.getTasks().get(0).task()) << Integer.SIZE;
    Comparator<WorkerLoad> byLoad =
        Comparator.<WorkerLoad, Boolean>comparing(worker -> stage.countTasks(worker) == 0)
            .thenComparingDouble(WorkerLoad::getTasksPerCapacity);
    List<WorkerLoad> openWorkers = new ArrayList<>();
    Map<Integer, Integer> rackCounts = new HashMap<>();
    for (WorkerLoad worker : workers) {
      int share = (int) (tasksPerCapacity * worker.getCapacity());
      if (stage.countTasks(worker) < Math.max(1, share)) {
        openWorkers.add(worker);
      } else {
        rackCounts.merge(worker.getRackIndex(), 1, Integer::sum);
      }
    }
    openWorkers.sort(
        byLoad.thenComparingLong(worker -> HashCommon.murmurHash3(seed | worker.getSessionId())));
    Map<WorkerLoad, Integer> rackRanks = new HashMap<>();
    for (WorkerLoad worker : openWorkers) {
      rackRanks.put(worker, rackCounts.merge(worker.getRackIndex(), 1, Integer::sum));
    }
    openWorkers.sort(byLoad.thenComparingInt(worker -> rackRanks.getOrDefault(worker, 0)));
    return openWorkers;
  }

  private static double sumCapacities(List<WorkerLoad> workers) {
    return workers.stream().mapToDouble(WorkerLoad::getCapacity).sum();
  }
}
