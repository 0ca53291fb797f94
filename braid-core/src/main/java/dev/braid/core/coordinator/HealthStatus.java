package dev.braid.core.coordinator;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What one planning round concludes from the workers' health. All keys and elements are session
 * ids.
 *
 * @param revocationCauses the sessions to revoke, each with a cause for the log
 * @param excludedSessions the sessions that should get no tasks
 * @param impairedSessions the sessions that should hand their tasks over
 * @param storeCutSessions the sessions without the object store that keep their publishing tasks
 */
record HealthStatus(
    Map<Integer, String> revocationCauses,
    Set<Integer> excludedSessions,
    Set<Integer> impairedSessions,
    Set<Integer> storeCutSessions) {
  HealthStatus() {
    this(new TreeMap<>(), new TreeSet<>(), new TreeSet<>(), new TreeSet<>());
  }
}
