package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.pollenfeed.View;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One listing of the main job's tasks, and the paths of probes through them. */
final class TaskLayout {
  private final Map<String, TaskInfo> tasksById = new LinkedHashMap<>();
  private final int ownerCount;
  private final int sinkCount;

  /** The job created its result topics, so each sink task has one partition. */
  TaskLayout(List<TaskInfo> tasks) {
    tasks.forEach(task -> tasksById.put(task.id(), task));
    ownerCount = countTasksPerView(tasks, "aggregate");
    sinkCount = countTasksPerView(tasks, "sink");
  }

  static String formatOwner(View view, int owner) {
    return "aggregate-" + view.getViewName() + "-" + owner;
  }

  /** Returns the number of aggregate tasks of each view. */
  int getOwnerCount() {
    return ownerCount;
  }

  Collection<TaskInfo> getTasks() {
    return tasksById.values();
  }

  TaskInfo getTask(String id) {
    return Objects.requireNonNull(tasksById.get(id), id);
  }

  /** Returns the ids of the probe's source, its owner and, for a topic, its sink task. */
  List<String> listPath(UniqueProbes probes, int probe, Channel channel) {
    int hash = probes.hashKey(probe, channel.view);
    String source = "source-" + probes.getPartition(probe);
    String owner = formatOwner(channel.view, hash % ownerCount);
    String sinkPrefix =
        channel.view == View.SELLERS ? "sink-seller_results-" : "sink-item_results-";
    return channel == Channel.HTTP
        ? List.of(source, owner)
        : List.of(source, owner, sinkPrefix + hash % sinkCount);
  }

  private static int countTasksPerView(List<TaskInfo> tasks, String kind) {
    return (int) tasks.stream().filter(task -> task.kind().equals(kind)).count()
        / View.values().length;
  }
}
