package dev.braid.core.coordinator.report;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.EncodedStatistics;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The last statistics of each active session. They stay encoded, so no step grows with them. */
public final class StatisticsTable {
  /** A worker reports every 3 s, so this outlasts one lost report. */
  private static final long MAX_AGE_MILLIS = 7_000;

  private record Entry(EncodedStatistics encodedTasks, long arrivalNanos) {}

  private final Clock clock;
  private final Map<Integer, Entry> entriesBySession = new LinkedHashMap<>();

  public StatisticsTable(Clock clock) {
    this.clock = clock;
  }

  public void handleChange(StateChange change, ClusterState current) {
    if (change.isSnapshot() || !change.fencedSessions().isEmpty()) {
      entriesBySession.keySet().removeIf(sessionId -> !current.isSessionActive(sessionId));
    }
  }

  public void recordReport(ControlMessage.StatisticsReport report, ClusterState state) {
    if (state.isSessionActive(report.session())) {
      entriesBySession.put(report.session(), new Entry(report.encodedTasks(), clock.getNanos()));
    }
  }

  public List<PushedStatistics> listRecentReports() {
    long nowNanos = clock.getNanos();
    return entriesBySession.values().stream()
        .map(
            entry ->
                new PushedStatistics(
                    entry.encodedTasks(),
                    TimeUnit.NANOSECONDS.toMillis(nowNanos - entry.arrivalNanos())))
        .filter(report -> report.ageMillis() <= MAX_AGE_MILLIS)
        .toList();
  }
}
