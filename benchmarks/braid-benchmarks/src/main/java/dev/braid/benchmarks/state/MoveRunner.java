package dev.braid.benchmarks.state;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Drains a worker, restarts it so that it gets its share, and reports each handover's pause. */
record MoveRunner(BenchmarkCluster cluster, String worker) {
  /** Replaces the default of a minute, in which nothing would happen. */
  static final Duration REBALANCE_DELAY = Duration.ofSeconds(2);

  /** Returns a line for the drain and a line for the rebalancing. */
  List<String> runMoves() throws IOException, InterruptedException {
    BraidClient client = cluster.openClient();
    List<String> ids = AccountJob.listTasks(client).stream().map(TaskInfo::id).toList();
    Instant start = Instant.now();
    client.drainWorker(worker);
    StatePreparation.waitForTasks(
        client, ids, "the drain", task -> task.isRunning() && !worker.equals(task.worker()));
    String drain = formatPauses("drain", start, client.getJob(AccountJob.NAME));

    cluster.killNode(worker);
    cluster.startNode(worker);
    start = Instant.now();
    // One batch of moves holds this job's whole share.
    StatePreparation.waitUntil(
        client,
        "the rebalancing",
        tasks ->
            tasks.stream().anyMatch(task -> worker.equals(task.worker()))
                && tasks.stream().allMatch(task -> task.isRunning() && task.movingTo() == null));
    return List.of(drain, formatPauses("rebalancing", start, client.getJob(AccountJob.NAME)));
  }

  /** Returns the ids of the tasks that a planned move has restarted. */
  static List<String> listMovedTasks(JsonNode job) {
    return listMoves(job).stream()
        .flatMap(move -> move.path("tasks").valueStream())
        .map(JsonNode::asText)
        .toList();
  }

  private static List<JsonNode> listMoves(JsonNode job) {
    return job.path("recoveries")
        .valueStream()
        .filter(recovery -> recovery.path("cause").asText().equals("planned_move"))
        .toList();
  }

  /** Lists the pauses of the moves since {@code start}, in milliseconds, by the kind of task. */
  static String formatPauses(String phase, Instant start, JsonNode job) {
    Map<String, List<Long>> pauses = new TreeMap<>();
    for (JsonNode recovery : listMoves(job)) {
      if (Instant.parse(recovery.path("started_at").asText()).isAfter(start)) {
        String kind = recovery.path("tasks").path(0).asText().replaceFirst("-.*", "");
        pauses
            .computeIfAbsent(kind, absent -> new ArrayList<>())
            .add(recovery.path("running_after_ms").asLong(-1));
      }
    }
    pauses.values().forEach(Collections::sort);
    return "%s seconds=%d pauses=%s"
        .formatted(phase, Duration.between(start, Instant.now()).toSeconds(), pauses);
  }
}
