package dev.braid.cli.pollenfeed;

import dev.braid.cli.CommandException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The main job's tasks at one time. */
public record TaskSnapshot(List<TaskInfo> tasks) {
  public static TaskSnapshot readTasks(BraidClient client) {
    return new TaskSnapshot(client.listTasks(PollenfeedJob.NAME));
  }

  public TaskInfo getTask(String id) {
    return tasks.stream()
        .filter(task -> task.id().equals(id))
        .findAny()
        .orElseThrow(() -> new CommandException("the job has no task " + id));
  }

  public String getWorker(String id) {
    String worker = getTask(id).worker();
    if (worker == null) {
      throw new CommandException("the task " + id + " has no worker");
    }
    return worker;
  }

  public List<TaskInfo> listSources() {
    return tasks.stream().filter(task -> task.partition() != null).toList();
  }

  public Set<String> listTasksOn(String worker) {
    return selectIds(task -> worker.equals(task.worker()));
  }

  /** Returns the tasks whose epoch has risen since {@code earlier}. */
  public Set<String> listRestartedTasks(TaskSnapshot earlier) {
    return selectIds(task -> task.epoch() > earlier.getTask(task.id()).epoch());
  }

  /**
   * Returns whether all tasks run, and {@code failedTasks} in later epochs than {@code earlier}.
   */
  public boolean hasRecovered(Set<String> failedTasks, TaskSnapshot earlier) {
    return tasks.stream().allMatch(TaskInfo::isRunning)
        && listRestartedTasks(earlier).containsAll(failedTasks);
  }

  private Set<String> selectIds(Predicate<TaskInfo> condition) {
    return tasks.stream()
        .filter(condition)
        .map(TaskInfo::id)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
