package dev.braid.core.placement;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The tasks of one kind in one view of a job, and their counts on the candidates. */
final class Stage {
  private final List<TaskPlacement> tasks = new ArrayList<>();
  private final int groupCount;
  private final int[] countsByRack;
  private final int[] countsByWorker;

  /** By task index, the rack index of the task's candidate, or -1. */
  private final IntArrayList rackIndexesByTask = new IntArrayList();

  private final Long2IntOpenHashMap countsByLoop = new Long2IntOpenHashMap();
  private final Long2IntOpenHashMap countsByGroup = new Long2IntOpenHashMap();

  /**
   * Tasks whose indexes are congruent modulo {@code groupCount} feed the same sink tasks, and
   * should share few workers. It divides the number of tasks, and is 1 for a stage without groups.
   */
  Stage(int groupCount, int rackCount, int workerCount) {
    this.groupCount = groupCount;
    countsByRack = new int[rackCount];
    countsByWorker = new int[workerCount];
  }

  /** Returns the placements as they were before this round, in the order of their indexes. */
  List<TaskPlacement> getTasks() {
    return tasks;
  }

  Stream<TaskPlacement> streamTasksByGroup() {
    int groupSize = tasks.size() / groupCount;
    return IntStream.range(0, tasks.size())
        .mapToObj(rank -> tasks.get(rank % groupSize * groupCount + rank / groupSize));
  }

  /** Returns the tasks in the group of {@code task}, or none in a stage without groups. */
  List<TaskPlacement> listGroup(TaskId task) {
    List<TaskPlacement> group = new ArrayList<>();
    for (int index = task.index() % groupCount;
        hasGroups() && index < tasks.size();
        index += groupCount) {
      group.add(tasks.get(index));
    }
    return group;
  }

  TaskKind getKind() {
    return tasks.get(0).task().kind();
  }

  /** Returns false for sources and sinks, which have no rows to load. */
  boolean hasRows() {
    return getKind() == TaskKind.AGGREGATE || getKind() == TaskKind.PARTIAL;
  }

  boolean hasGroups() {
    return groupCount > 1;
  }

  int countTasks(WorkerLoad worker) {
    return countsByWorker[worker.getIndex()];
  }

  int countTasks(WorkerLoad worker, int loop) {
    return countsByLoop.get(packKey(worker, loop));
  }

  int countTasksInRack(WorkerLoad worker) {
    return countsByRack[worker.getRackIndex()];
  }

  /** Returns the worker's number of tasks in the group of {@code task}, or 0 without groups. */
  int countTasksInGroup(WorkerLoad worker, TaskId task) {
    return hasGroups() ? countsByGroup.get(packKey(worker, task.index() % groupCount)) : 0;
  }

  /** Sets the racks of the tasks whose index is {@code remainder} modulo {@code modulus}. */
  void collectRacks(int remainder, int modulus, BitSet rackIndexes) {
    for (int index = remainder; index < rackIndexesByTask.size(); index += modulus) {
      if (rackIndexesByTask.getInt(index) >= 0) {
        rackIndexes.set(rackIndexesByTask.getInt(index));
      }
    }
  }

  double computeTasksPerCapacity(WorkerLoad worker) {
    return countTasks(worker) / worker.getCapacity();
  }

  void addToCounts(TaskId task, WorkerLoad worker, int loop, int increment) {
    while (rackIndexesByTask.size() <= task.index()) {
      rackIndexesByTask.add(-1);
    }
    rackIndexesByTask.set(task.index(), increment > 0 ? worker.getRackIndex() : -1);
    countsByRack[worker.getRackIndex()] += increment;
    countsByWorker[worker.getIndex()] += increment;
    countsByLoop.addTo(packKey(worker, loop), increment);
    if (hasGroups()) {
      countsByGroup.addTo(packKey(worker, task.index() % groupCount), increment);
    }
  }

  private static long packKey(WorkerLoad worker, int number) {
    return (long) worker.getIndex() << Integer.SIZE | number;
  }
}
