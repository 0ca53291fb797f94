package dev.braid.core.job;

import dev.braid.core.plan.JobPlan;
import dev.braid.state.table.KeyHash;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/**
 * Everything that determines a job's tasks and routing. Only {@code input} changes during the job's
 * life, by gaining partitions.
 *
 * @param id unique within the cluster, and never reused
 * @param uniqueName {@code name} with a random suffix, unique among all clusters; it names the
 *     job's objects and Kafka transactions
 * @param results one entry for each of the plan's sinks
 */
public record JobTopology(
    int id,
    String name,
    String uniqueName,
    JobPlan plan,
    Parallelism parallelism,
    HotKeyPolicy hotKeyPolicy,
    InputTopic input,
    List<ResultTopic> results) {

  public int countSources() {
    return input.startOffsets().size();
  }

  /** Returns all tasks: sources, then each view's partial and aggregate tasks, then sinks. */
  public List<TaskId> listTasks() {
    List<TaskId> tasks = new ArrayList<>();
    addStage(tasks, TaskKind.SOURCE, 0, countSources());
    for (int view = 0; view < plan.views().size(); view++) {
      addStage(tasks, TaskKind.PARTIAL, view, parallelism.partialCount());
      addStage(tasks, TaskKind.AGGREGATE, view, parallelism.aggregateCount());
    }
    for (int sink = 0; sink < results.size(); sink++) {
      addStage(tasks, TaskKind.SINK, sink, results.get(sink).taskCount());
    }
    return tasks;
  }

  /**
   * Returns the task's id as users see it, such as {@code source-3} or {@code aggregate-sellers-7}.
   */
  public String getTaskName(TaskId task) {
    String stageName =
        switch (task.kind()) {
          case SOURCE -> "";
          case PARTIAL, AGGREGATE -> plan.views().get(task.stage()).name() + "-";
          case SINK -> plan.sinks().get(task.stage()).name() + "-";
        };
    return task.kind().name().toLowerCase(Locale.ROOT) + "-" + stageName + task.index();
  }

  /**
   * Returns the prefix of the task's objects. A hash spreads a job's tasks over the store's key
   * space.
   */
  public String getStoragePrefix(TaskId task) {
    String taskName = getTaskName(task);
    byte[] nameBytes = taskName.getBytes(StandardCharsets.UTF_8);
    long hash = KeyHash.hashKey(nameBytes, 0, nameBytes.length);
    return String.format(Locale.ROOT, "jobs/%s/%04x-%s/", uniqueName, hash & 0xFFFF, taskName);
  }

  private static void addStage(List<TaskId> tasks, TaskKind kind, int stage, int taskCount) {
    for (int index = 0; index < taskCount; index++) {
      tasks.add(new TaskId(kind, stage, index));
    }
  }
}
