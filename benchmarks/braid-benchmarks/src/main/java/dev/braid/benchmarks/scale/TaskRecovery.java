package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.List;

/**
 * One entry of the {@code recoveries} in a job's status.
 *
 * @param endMillis when all its tasks published again, or {@link #UNFINISHED}
 */
record TaskRecovery(
    String cause, String worker, List<String> tasks, long startMillis, long endMillis) {
  static final long UNFINISHED = Long.MAX_VALUE / 2;

  static TaskRecovery parseRecovery(JsonNode entry) {
    long startMillis = Instant.parse(entry.path("started_at").asText()).toEpochMilli();
    return new TaskRecovery(
        entry.path("cause").asText(),
        entry.path("worker").asText(),
        entry.path("tasks").valueStream().map(JsonNode::asText).toList(),
        startMillis,
        entry.hasNonNull("running_after_ms")
            ? startMillis + entry.path("running_after_ms").asLong()
            : UNFINISHED);
  }
}
