package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.Deadline;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Reads some sellers through every worker in turn. Closing it fails if a version fell (P2), which
 * includes a row that became absent (P5).
 */
final class VersionMonitor implements AutoCloseable {
  private static final Duration READ_TIMEOUT = Duration.ofMillis(100);

  private final Map<String, Long> versions = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> completion;
  private volatile boolean isClosed;

  VersionMonitor(List<BraidClient> workers, List<String> keys) {
    keys.forEach(key -> versions.put(key, 0L));
    completion =
        CompletableFuture.runAsync(
            () -> pollRows(workers, keys), body -> new Thread(body, "version-monitor").start());
  }

  /** Waits until each of {@code keys} has had a higher version than it has now. */
  void waitForNewVersions(Collection<String> keys) {
    Map<String, Long> earlier = Map.copyOf(versions);
    Polling.waitUntilAsserted(
        () -> {
          completion.getNow(null);
          assertThat(keys)
              .isNotEmpty()
              .allMatch(key -> versions.get(key) > earlier.get(key), "has a new version");
        });
  }

  @Override
  public void close() {
    isClosed = true;
    completion.join();
  }

  private void pollRows(List<BraidClient> workers, List<String> keys) {
    Deadline pacing = new Deadline(Duration.ofHours(1));
    for (int round = 0; !isClosed && pacing.waitForRetry(); round++) {
      for (KeyResult result : readRows(workers.get(round % workers.size()), keys)) {
        if (!result.status().equals("unavailable")) {
          String key = result.key().asText();
          long version = result.row() == null ? 0 : result.row().get("version").asLong();
          assertThat(version).as("version of %s", key).isGreaterThanOrEqualTo(versions.get(key));
          versions.put(key, version);
        }
      }
    }
  }

  private static List<KeyResult> readRows(BraidClient worker, List<String> keys) {
    try {
      return worker.getRows(PollenfeedJob.NAME, "sellers", keys, READ_TIMEOUT);
    } catch (ApiException workerIsDownOrJobIsCancelled) {
      return List.of();
    }
  }
}
