package dev.braid.blackbox.record;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.TrackedWindow;
import dev.braid.blackbox.record.NodeClient.Reply;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads rows from one worker only, whatever its state. */
final class WorkerReader {
  // A short timeout keeps recent requests in the socket of a paused worker for when it resumes.
  private static final Duration SINGLE_TIMEOUT = Duration.ofMillis(700);
  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(5);
  private static final long SINGLE_SERVER_TIMEOUT_MILLIS = 300;
  private static final long DEFAULT_SERVER_TIMEOUT_MILLIS =
      RecorderSettings.DEFAULT_BATCH_TIMEOUT.toMillis();
  private static final long FINAL_SERVER_TIMEOUT_MILLIS = 3000;
  private static final int FINAL_BATCH_SIZE = 1000;

  private final String workerId;
  private final NodeClient client;
  private final String viewPath;
  private final boolean hasWindows;
  private final long pollServerTimeoutMillis;
  private volatile long pollStartMillis = Long.MAX_VALUE;

  private WorkerReader(String workerId, URI url, RecorderSettings settings, String view) {
    this.workerId = workerId;
    client = new NodeClient(url);
    viewPath = "/v1/jobs/" + settings.job().name() + "/views/" + view;
    hasWindows = view.equals(TrackedWindow.VIEW);
    pollServerTimeoutMillis = settings.batchTimeout().toMillis();
  }

  /** Returns a reader of {@code view} for each worker. */
  static List<WorkerReader> createReaders(RecorderSettings settings, String view) {
    return settings.workerUrls().entrySet().stream()
        .map(worker -> new WorkerReader(worker.getKey(), worker.getValue(), settings, view))
        .toList();
  }

  String getWorkerId() {
    return workerId;
  }

  Observation readRow(String key, long minVersion) throws InterruptedException {
    return readSingleKey(key, NodeClient.encodeSegment(key), minVersion);
  }

  Observation readWindow(TrackedWindow window) throws InterruptedException {
    String segments =
        NodeClient.encodeSegment(window.key()) + "/" + Instant.ofEpochMilli(window.startMillis());
    return readSingleKey(window.formatName(), segments, 0);
  }

  List<Observation> readLastWindows(String key, long untilMillis, int count)
      throws InterruptedException {
    List<TrackedWindow> windows = TrackedWindow.listWindows(key, untilMillis, count);
    String path =
        "%s/windows/%s?last=%d&until=%d&timeout_ms=%d"
            .formatted(
                viewPath,
                NodeClient.encodeSegment(key),
                count,
                untilMillis,
                pollServerTimeoutMillis);
    long startMicros = RecorderClock.getMicros();
    Optional<Reply> reply = client.sendGet(path, BATCH_TIMEOUT);
    return new CompletedRead(Kind.BATCH, workerId, startMicros, 0)
        .decodeResults(
            reply,
            "windows",
            windows.stream().map(TrackedWindow::formatName).toList(),
            (index, result) ->
                result.path("window_start").asLong() == windows.get(index).startMillis());
  }

  /** Returns whether a poll has been waiting for longer than the default timeout would let it. */
  boolean isPollWaiting() {
    return RecorderClock.getMillis() - pollStartMillis > DEFAULT_SERVER_TIMEOUT_MILLIS;
  }

  /** Reads the keys that measure freshness, with the configured timeout. */
  List<Observation> pollKeys(List<String> keys) throws InterruptedException {
    pollStartMillis = RecorderClock.getMillis();
    List<Observation> observations = readBatch(Kind.POLL, keys, pollServerTimeoutMillis);
    pollStartMillis = Long.MAX_VALUE;
    return observations;
  }

  List<Observation> readBatch(List<String> keys) throws InterruptedException {
    return readBatch(Kind.BATCH, keys, DEFAULT_SERVER_TIMEOUT_MILLIS);
  }

  List<Observation> readFinalRows(List<String> keys) throws InterruptedException {
    List<Observation> observations = new ArrayList<>();
    for (int start = 0; start < keys.size(); start += FINAL_BATCH_SIZE) {
      List<String> batch = keys.subList(start, Math.min(keys.size(), start + FINAL_BATCH_SIZE));
      observations.addAll(readBatch(Kind.FINAL, batch, FINAL_SERVER_TIMEOUT_MILLIS));
    }
    return observations;
  }

  private Observation readSingleKey(String key, String segments, long minVersion)
      throws InterruptedException {
    String path =
        "%s/rows/%s?timeout_ms=%d&min_version=%d"
            .formatted(viewPath, segments, SINGLE_SERVER_TIMEOUT_MILLIS, minVersion);
    long startMicros = RecorderClock.getMicros();
    Optional<Reply> reply = client.sendGet(path, SINGLE_TIMEOUT);
    return new CompletedRead(Kind.SINGLE, workerId, startMicros, minVersion)
        .decodeSingleReply(reply, key);
  }

  private List<Observation> readBatch(Kind kind, List<String> keys, long timeoutMillis)
      throws InterruptedException {
    if (keys.isEmpty()) {
      return List.of();
    }
    List<JsonNode> jsonKeys = keys.stream().map(this::encodeKey).toList();
    long startMicros = RecorderClock.getMicros();
    Optional<Reply> reply =
        client.sendPost(
            viewPath + "/batch-get",
            Map.of("keys", jsonKeys, "timeout_ms", timeoutMillis),
            BATCH_TIMEOUT);
    return new CompletedRead(kind, workerId, startMicros, 0)
        .decodeResults(
            reply,
            "results",
            keys,
            (index, result) -> jsonKeys.get(index).equals(result.path("key")));
  }

  private JsonNode encodeKey(String key) {
    if (!hasWindows) {
      return NodeClient.JSON.getNodeFactory().textNode(key);
    }
    TrackedWindow window = TrackedWindow.parseName(key);
    return NodeClient.JSON.createArrayNode().add(window.key()).add(window.startMillis());
  }
}
