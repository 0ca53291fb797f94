package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The recoveries of a job's status that began during one logged fault, or that began together, such
 * as those of one rack's workers.
 */
final class Incident {
  /** Recoveries that start within this time of the first belong to it. */
  private static final long MERGE_MILLIS = 3000;

  /** The window covers events that were under way, and a difference between the clocks. */
  private static final long LEAD_MILLIS = 1000;

  private static final long TRAIL_MILLIS = 5000;

  final long startMillis;
  final Set<String> causes = new TreeSet<>();
  final Set<String> workers = new TreeSet<>();
  final Set<String> tasks = new HashSet<>();
  long placedAfterMillis;
  long runningAfterMillis;
  private final long faultEndMillis;

  private Incident(long startMillis, long faultEndMillis) {
    this.faultEndMillis = faultEndMillis;
    this.startMillis = startMillis;
  }

  /** Groups the {@code recoveries} of a job's status, oldest first. */
  static List<Incident> listIncidents(JsonNode recoveries, List<LoggedFault> faults) {
    TreeMap<Long, Incident> incidentsByStart = new TreeMap<>();
    for (LoggedFault fault : faults) {
      incidentsByStart
          .computeIfAbsent(
              fault.startMillis(), start -> new Incident(start, fault.getWindowEndMillis()))
          .causes
          .add(fault.name());
    }
    for (JsonNode recovery :
        recoveries.valueStream().sorted(Comparator.comparing(Incident::getStartMillis)).toList()) {
      long startMillis = getStartMillis(recovery);
      Map.Entry<Long, Incident> latest = incidentsByStart.floorEntry(startMillis);
      Incident incident =
          latest != null && latest.getValue().includesRecoveryStart(startMillis)
              ? latest.getValue()
              : new Incident(startMillis, startMillis);
      incidentsByStart.put(incident.startMillis, incident);
      incident.addRecovery(recovery);
    }
    return List.copyOf(incidentsByStart.values());
  }

  /** Returns whether an event that was acknowledged at {@code millis} is measured for this. */
  boolean includesTime(long millis) {
    return overlapsInterval(millis, millis);
  }

  boolean overlapsInterval(long fromMillis, long toMillis) {
    return toMillis >= startMillis - LEAD_MILLIS
        && fromMillis < Math.max(faultEndMillis, startMillis + runningAfterMillis) + TRAIL_MILLIS;
  }

  private boolean includesRecoveryStart(long millis) {
    return millis <= Math.max(faultEndMillis, startMillis + MERGE_MILLIS);
  }

  private void addRecovery(JsonNode recovery) {
    long delayMillis = getStartMillis(recovery) - startMillis;
    causes.add(recovery.path("cause").asText());
    workers.add(recovery.path("worker").asText());
    recovery.path("tasks").forEach(task -> tasks.add(task.asText()));
    placedAfterMillis =
        Math.max(placedAfterMillis, delayMillis + recovery.path("placed_after_ms").asLong());
    runningAfterMillis =
        Math.max(runningAfterMillis, delayMillis + recovery.path("running_after_ms").asLong());
  }

  private static long getStartMillis(JsonNode recovery) {
    return Instant.parse(recovery.path("started_at").asText()).toEpochMilli();
  }
}
