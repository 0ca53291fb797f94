package dev.braid.core.edge;

import dev.braid.core.job.TaskId;
import java.util.Arrays;
import java.util.List;

/** Numbers a fixed list of tasks of one stage, and finds a task's number. */
final class TaskIndex {
  private final int[] packedTasks;

  TaskIndex(List<TaskId> tasks) {
    packedTasks = tasks.stream().mapToInt(TaskId::pack).sorted().toArray();
  }

  int size() {
    return packedTasks.length;
  }

  TaskId getTask(int edge) {
    return TaskId.unpack(packedTasks[edge]);
  }

  /** Returns the task's number, or a negative number if it is not in the list. */
  int findEdge(TaskId task) {
    return Arrays.binarySearch(packedTasks, task.pack());
  }
}
