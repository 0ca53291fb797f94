package dev.braid.benchmarks.state;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.cli.client.BraidClient;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rescales the job, and reports when each phase began and each handover's pause.
 *
 * @param killedWorker null, or the worker that is killed after the first split
 */
record RescaleRunner(BenchmarkCluster cluster, @Nullable String killedWorker) {
  private static final int FACTOR = 4;
  private static final Duration TIMEOUT = Duration.ofMinutes(30);

  List<String> runRescale() throws InterruptedException {
    BraidClient client = cluster.openClient();
    JsonNode before = client.getJob(AccountJob.NAME);
    Instant start = Instant.now();
    Map<String, Long> startMillisByPhase = new LinkedHashMap<>();
    client.rescaleJob(
        AccountJob.NAME,
        before.path("instance").asText(),
        FACTOR * before.path("parallelism").asInt());
    StatePreparation.waitUntil(
        client,
        "the rescale",
        TIMEOUT,
        tasks -> {
          JsonNode status = client.getJob(AccountJob.NAME);
          long elapsedMillis = Duration.between(start, Instant.now()).toMillis();
          startMillisByPhase.putIfAbsent(
              status.at("/rescale/phase").asText("complete"), elapsedMillis);
          if (killedWorker != null
              && status.at("/rescale/split_count").asInt() > 0
              && startMillisByPhase.putIfAbsent("kill", elapsedMillis) == null) {
            cluster.killNode(killedWorker);
          }
          return !status.hasNonNull("rescale")
              && !status.path("parallelism").equals(before.path("parallelism"));
        });
    return List.of(
        "phases hot_keys=%d start=%s".formatted(before.path("hot_keys").size(), startMillisByPhase),
        MoveRunner.formatPauses("rescale", start, client.getJob(AccountJob.NAME)));
  }
}
