package dev.braid.core.placement;

import dev.braid.core.job.TaskKind;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/** The tasks of one kind in one view of a job, and their counts on the candidates. */
final class Stage {
  private final List<TaskPlacement> tasks = new ArrayList<>();
  private final Int2IntOpenHashMap countsByRack = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap countsBySession = new Int2IntOpenHashMap();
  private final Long2IntOpenHashMap countsByLoop = new Long2IntOpenHashMap();

  /** Returns the placements as they were before this round. */
  List<TaskPlacement> getTasks() {
    return tasks;
  }

  TaskKind getKind() {
    return tasks.get(0).task().kind();
  }

  int countTasks(WorkerLoad worker) {
    return countsBySession.get(worker.getSessionId());
  }

  int countTasks(WorkerLoad worker, int loop) {
    return countsByLoop.get(packLoopKey(worker, loop));
  }

  int countTasksInRack(WorkerLoad worker) {
    return countsByRack.get(worker.getRackIndex());
  }

  double computeTasksPerCapacity(WorkerLoad worker) {
    return countTasks(worker) / worker.getCapacity();
  }

  void addToCounts(WorkerLoad worker, int loop, int increment) {
    countsByRack.addTo(worker.getRackIndex(), increment);
    countsBySession.addTo(worker.getSessionId(), increment);
    countsByLoop.addTo(packLoopKey(worker, loop), increment);
  }

  private static long packLoopKey(WorkerLoad worker, int loop) {
    return (long) worker.getSessionId() * WorkerRegistration.MAX_LOOP_COUNT + loop;
  }
}
