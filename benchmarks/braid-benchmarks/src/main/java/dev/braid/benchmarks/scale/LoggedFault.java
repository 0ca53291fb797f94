package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.braid.cli.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An injected fault, from before its start until after its repair.
 *
 * @param tasks the tasks that it hits besides those of {@code workers}
 * @param isGlobal whether every task may stop or restart
 * @param hitsKafka whether every event may be late
 */
record LoggedFault(
    String name,
    long startMillis,
    long endMillis,
    Set<String> workers,
    Set<String> tasks,
    boolean isGlobal,
    boolean hitsKafka) {
  private static final long MIN_WINDOW_MILLIS = 30_000;

  /** Reads JSON Lines in the format of {@code braid-blackbox check --faults}. */
  static List<LoggedFault> readFaults(Path file) throws IOException {
    try (MappingIterator<JsonNode> lines =
        Json.MAPPER.readerFor(JsonNode.class).readValues(file.toFile())) {
      return lines.readAll().stream().map(LoggedFault::parseFault).toList();
    }
  }

  /** Returns the end of the time in which events are measured for this fault. */
  long getWindowEndMillis() {
    return Math.max(endMillis, startMillis + MIN_WINDOW_MILLIS);
  }

  boolean hitsTask(String task, @Nullable String worker) {
    return isGlobal || tasks.contains(task) || (worker != null && workers.contains(worker));
  }

  private static LoggedFault parseFault(JsonNode line) {
    return new LoggedFault(
        line.required("name").asText(),
        line.required("start_ms").asLong(),
        line.required("end_ms").asLong(),
        parseNames(line.path("workers")),
        parseNames(line.path("tasks")),
        line.path("global").asBoolean(),
        line.path("kafka").asBoolean());
  }

  private static Set<String> parseNames(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).collect(Collectors.toSet());
  }
}
