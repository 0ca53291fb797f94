package dev.braid.blackbox.record;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.history.Row;
import dev.braid.blackbox.record.NodeClient.Reply;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads rows from one worker only, whatever its state, and classifies the replies. */
final class WorkerReader {
  // A short timeout keeps recent requests in the socket of a paused worker for when it resumes.
  private static final Duration SINGLE_TIMEOUT = Duration.ofMillis(700);
  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(5);
  private static final long SINGLE_SERVER_TIMEOUT_MILLIS = 300;
  private static final long DEFAULT_SERVER_TIMEOUT_MILLIS =
      RecorderSettings.DEFAULT_BATCH_TIMEOUT.toMillis();
  private static final long FINAL_SERVER_TIMEOUT_MILLIS = 3000;

  private final String workerId;
  private final NodeClient client;
  private final String viewPath;
  private final long pollServerTimeoutMillis;
  private volatile long pollStartMillis = Long.MAX_VALUE;

  WorkerReader(String workerId, URI url, RecorderSettings settings) {
    this.workerId = workerId;
    client = new NodeClient(url);
    viewPath = "/v1/jobs/" + settings.job().name() + "/views/" + TrackedJob.VIEW;
    pollServerTimeoutMillis = settings.batchTimeout().toMillis();
  }

  Observation readRow(String key, long minVersion) throws InterruptedException {
    String path =
        "%s/rows/%s?timeout_ms=%d&min_version=%d"
            .formatted(
                viewPath, NodeClient.encodeSegment(key), SINGLE_SERVER_TIMEOUT_MILLIS, minVersion);
    long startMicros = RecorderClock.getMicros();
    Optional<Reply> optionalReply = client.sendGet(path, SINGLE_TIMEOUT);
    Request request = new Request(Kind.SINGLE, workerId, startMicros, minVersion);
    if (optionalReply.isEmpty()) {
      return request.createObservation(key, Outcome.FAILED, null, "");
    }
    Reply reply = optionalReply.get();
    if (reply.status() == 200) {
      return request.decodeRow(key, reply.parseJson());
    }
    return reply.status() == 404 && reply.body().contains("no events")
        ? request.createObservation(key, Outcome.ABSENT, null, "")
        : request.classifyError(key, reply);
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
    return readBatch(Kind.FINAL, keys, FINAL_SERVER_TIMEOUT_MILLIS);
  }

  private List<Observation> readBatch(Kind kind, List<String> keys, long timeoutMillis)
      throws InterruptedException {
    if (keys.isEmpty()) {
      return List.of();
    }
    long startMicros = RecorderClock.getMicros();
    Optional<Reply> reply =
        client.sendPost(
            viewPath + "/batch-get",
            Map.of("keys", keys, "timeout_ms", timeoutMillis),
            BATCH_TIMEOUT);
    Request request = new Request(kind, workerId, startMicros, 0);
    if (reply.isEmpty()) {
      return List.of(request.createObservation("", Outcome.FAILED, null, ""));
    }
    JsonNode results = reply.get().parseJson().path("results");
    if (reply.get().status() != 200 || results.size() != keys.size()) {
      return List.of(request.classifyError("", reply.get()));
    }
    List<Observation> observations = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      String key = keys.get(index);
      JsonNode result = results.get(index);
      boolean isInOrder = key.equals(result.path("key").textValue());
      observations.add(
          switch (isInOrder ? result.path("status").asText() : "") {
            case "ok" -> request.decodeRow(key, result.path("row"));
            case "absent" -> request.createObservation(key, Outcome.ABSENT, null, "");
            case "unavailable" -> request.createObservation(key, Outcome.UNAVAILABLE, null, "");
            default -> request.createObservation(key, Outcome.INVALID, null, result.toString());
          });
    }
    return observations;
  }

  /** A request that has just ended. */
  private record Request(
      Kind kind, String workerId, long startMicros, long endMicros, long minVersion) {
    Request(Kind kind, String workerId, long startMicros, long minVersion) {
      this(kind, workerId, startMicros, RecorderClock.getMicros(), minVersion);
    }

    Observation decodeRow(String key, JsonNode row) {
      try {
        return createObservation(key, Outcome.ROW, TrackedJob.decodeRow(key, row), "");
      } catch (IllegalArgumentException invalidRow) {
        return createObservation(key, Outcome.INVALID, null, invalidRow.toString());
      }
    }

    Observation classifyError(String key, Reply reply) {
      boolean isCancelled = reply.status() == 409;
      return isCancelled || (reply.status() == 503 && reply.hasRetryAfter())
          ? createObservation(key, Outcome.UNAVAILABLE, null, "")
          : createObservation(key, Outcome.INVALID, null, reply.toString());
    }

    Observation createObservation(String key, Outcome outcome, @Nullable Row row, String detail) {
      return new Observation(
          kind, workerId, key, startMicros, endMicros, minVersion, outcome, row, detail);
    }
  }
}
