package dev.braid.server.api;

import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.NodeInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Where a job's tasks run, in about 6 bytes a task. A task is an index into the concatenated
 * stages, and its id is the stage's prefix followed by its index within the stage.
 *
 * @param states the tasks that are not running
 */
record TaskMap(
    List<Stage> stages, Map<String, List<Integer>> workers, Map<Integer, String> states) {
  record Stage(String prefix, String kind, int taskCount) {}

  static TaskMap describeTasks(JobSnapshot job) {
    List<Stage> stages = new ArrayList<>();
    Map<String, List<Integer>> workers = new LinkedHashMap<>();
    Map<Integer, String> states = new LinkedHashMap<>();
    // The status omits the children that await their split.
    List<TaskId> tasks = job.getTopology().listTasks();
    int position = 0;
    for (int index = 0; index < tasks.size(); index++) {
      boolean isListed =
          position < job.tasks().size()
              && job.tasks().get(position).task().equals(tasks.get(index));
      TaskStatus status = isListed ? job.tasks().get(position++) : null;
      NodeInfo worker = status == null ? null : status.worker();
      if (worker != null) {
        workers.computeIfAbsent(worker.id(), id -> new ArrayList<>()).add(index);
      }
      if (status == null) {
        states.put(index, Labels.formatEnum(TaskState.RESTORING));
      } else if (status.state() != TaskState.RUNNING) {
        states.put(index, Labels.formatTaskState(status));
      }
      if (index + 1 == tasks.size() || tasks.get(index + 1).index() == 0) {
        stages.add(describeStage(job.getTopology(), tasks.get(index)));
      }
    }
    return new TaskMap(stages, workers, states);
  }

  private static Stage describeStage(JobTopology job, TaskId lastTask) {
    String name = job.getTaskName(lastTask);
    return new Stage(
        name.substring(0, name.lastIndexOf('-') + 1),
        Labels.formatEnum(lastTask.kind()),
        lastTask.index() + 1);
  }
}
