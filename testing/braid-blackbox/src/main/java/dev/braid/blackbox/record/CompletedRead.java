package dev.braid.blackbox.record;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.history.Row;
import dev.braid.blackbox.record.NodeClient.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;

/** A request that has just ended. It converts the parts of its reply to observations. */
record CompletedRead(
    Kind kind, String workerId, long startMicros, long endMicros, long minVersion) {
  CompletedRead(Kind kind, String workerId, long startMicros, long minVersion) {
    this(kind, workerId, startMicros, RecorderClock.getMicros(), minVersion);
  }

  Observation decodeSingleReply(Optional<Reply> optionalReply, String key) {
    if (optionalReply.isEmpty()) {
      return createObservation(key, Outcome.FAILED, "");
    }
    Reply reply = optionalReply.get();
    if (reply.status() == 200) {
      return decodeRow(key, reply.parseJson());
    }
    if (reply.status() == 410) {
      return createObservation(key, Outcome.EXPIRED, "");
    }
    return reply.status() == 404 && reply.body().contains("no events")
        ? createObservation(key, Outcome.ABSENT, "")
        : classifyError(key, reply);
  }

  /** Decodes the array {@code field}, which must have one result for each of {@code keys}. */
  List<Observation> decodeResults(
      Optional<Reply> reply,
      String field,
      List<String> keys,
      BiPredicate<Integer, JsonNode> isAtIndex) {
    if (reply.isEmpty()) {
      return List.of(createObservation("", Outcome.FAILED, ""));
    }
    JsonNode results = reply.get().parseJson().path(field);
    if (reply.get().status() != 200 || results.size() != keys.size()) {
      return List.of(classifyError("", reply.get()));
    }
    List<Observation> observations = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      JsonNode result = results.get(index);
      observations.add(decodeResult(keys.get(index), result, isAtIndex.test(index, result)));
    }
    return observations;
  }

  private Observation decodeResult(String key, JsonNode result, boolean isInOrder) {
    return switch (isInOrder ? result.path("status").asText() : "") {
      case "ok" -> decodeRow(key, result.path("row"));
      case "absent" -> createObservation(key, Outcome.ABSENT, "");
      case "expired" -> createObservation(key, Outcome.EXPIRED, "");
      case "unavailable" -> createObservation(key, Outcome.UNAVAILABLE, "");
      default -> createObservation(key, Outcome.INVALID, result.toString());
    };
  }

  Observation decodeRow(String key, JsonNode json) {
    try {
      Row row = TrackedJob.decodeRow(key, json);
      return new Observation(
          kind, workerId, key, startMicros, endMicros, minVersion, Outcome.ROW, row, "");
    } catch (IllegalArgumentException invalidRow) {
      return createObservation(key, Outcome.INVALID, invalidRow.toString());
    }
  }

  Observation classifyError(String key, Reply reply) {
    boolean isCancelled = reply.status() == 409;
    return isCancelled || (reply.status() == 503 && reply.hasRetryAfter())
        ? createObservation(key, Outcome.UNAVAILABLE, "")
        : createObservation(key, Outcome.INVALID, reply.toString());
  }

  Observation createObservation(String key, Outcome outcome, String detail) {
    return new Observation(
        kind, workerId, key, startMicros, endMicros, minVersion, outcome, null, detail);
  }
}
