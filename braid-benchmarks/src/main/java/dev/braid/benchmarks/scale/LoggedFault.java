package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import dev.braid.cli.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A fault that another program has injected, from before its start until after its repair. */
record LoggedFault(String name, long startMillis, long endMillis) {
  private static final long MIN_WINDOW_MILLIS = 30_000;

  /** Reads JSON Lines in the format of {@code braid-blackbox check --faults}. */
  static List<LoggedFault> readFaults(Path file) throws IOException {
    try (MappingIterator<JsonNode> lines =
        Json.MAPPER.readerFor(JsonNode.class).readValues(file.toFile())) {
      return lines.readAll().stream()
          .map(
              line ->
                  new LoggedFault(
                      line.required("name").asText(),
                      line.required("start_ms").asLong(),
                      line.required("end_ms").asLong()))
          .toList();
    }
  }

  /** Returns the end of the time in which events are measured for this fault. */
  long getWindowEndMillis() {
    return Math.max(endMillis, startMillis + MIN_WINDOW_MILLIS);
  }
}
