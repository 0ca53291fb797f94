package dev.braid.benchmarks.engine;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.Json;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.peers.common.JobEvent;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Derives a peer's tasks from the starts in its workers' logs. Each start is a new epoch. */
final class PeerTasks {
  private PeerTasks() {}

  static TaskSnapshot createSnapshot(Map<String, List<JobEvent>> eventsByWorker) {
    List<Start> starts = new ArrayList<>();
    eventsByWorker.forEach(
        (worker, events) -> events.forEach(event -> starts.add(new Start(worker, event))));
    starts.sort(Comparator.comparingLong(start -> start.event().timeMillis()));
    Map<String, TaskInfo> tasks = new TreeMap<>();
    for (Start start : starts) {
      tasks.compute(
          start.event().subject(),
          (id, previous) ->
              createTask(id, start.worker(), previous == null ? 1 : previous.epoch() + 1));
    }
    return new TaskSnapshot(List.copyOf(tasks.values()));
  }

  /** Fills in those fields of Braid's reply about a task that apply to a peer. */
  private static TaskInfo createTask(String id, String worker, int epoch) {
    ObjectNode task =
        Json.MAPPER
            .createObjectNode()
            .put("id", id)
            .put("worker", worker)
            .put("epoch", epoch)
            .put("state", "running");
    if (id.startsWith(JobEvent.SOURCE_PREFIX)) {
      task.put("partition", Integer.parseInt(id.substring(JobEvent.SOURCE_PREFIX.length())));
    }
    return Json.MAPPER.convertValue(task, TaskInfo.class);
  }

  private record Start(String worker, JobEvent event) {}
}
