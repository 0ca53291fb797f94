package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import dev.braid.cli.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Merges the recoveries of several statuses, because each has only the last 100. Thread-safe. */
final class RecoveryCollector {
  /** Two coordinators give one recovery start times that differ by less than this. */
  private static final long START_TOLERANCE_MILLIS = 1000;

  private record Identity(String cause, String worker, List<String> tasks) {}

  private final long fromMillis;
  private final Map<Identity, NavigableMap<Long, JsonNode>> entriesByIdentity = new HashMap<>();

  /** Ignores the recoveries that started before {@code fromMillis}. */
  RecoveryCollector(long fromMillis) {
    this.fromMillis = fromMillis;
  }

  synchronized void addStatus(JsonNode status) {
    for (JsonNode entry : status.path("recoveries")) {
      TaskRecovery recovery = TaskRecovery.parseRecovery(entry);
      long startMillis = recovery.startMillis();
      if (startMillis >= fromMillis) {
        NavigableMap<Long, JsonNode> entries =
            entriesByIdentity.computeIfAbsent(
                new Identity(recovery.cause(), recovery.worker(), recovery.tasks()),
                absent -> new TreeMap<>());
        entries
            .subMap(startMillis - START_TOLERANCE_MILLIS, startMillis + START_TOLERANCE_MILLIS)
            .clear();
        entries.put(startMillis, entry);
      }
    }
  }

  /** Returns the newest form of each recovery, as a JSON array in any order. */
  synchronized JsonNode listRecoveries() {
    ArrayNode all = Json.MAPPER.createArrayNode();
    entriesByIdentity.values().forEach(entries -> all.addAll(entries.values()));
    return all;
  }
}
