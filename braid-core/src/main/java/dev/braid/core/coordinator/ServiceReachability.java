package dev.braid.core.coordinator;

import dev.braid.core.health.ExternalService;
import dev.braid.core.health.WorkerHealth.SilentService;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TaskPlacement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Finds the workers that are cut off from Kafka or from the object store while others are not. An
 * outage of the service itself cuts off no worker, because moving tasks would not help.
 */
final class ServiceReachability {
  /**
   * Several workers that miss the store probably share one of its servers. Their tasks publish
   * without it, and would need the store to restart elsewhere, so they stay for this long.
   */
  private static final long SHARED_STORE_CUT_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final Map<ReportKey, SilenceHistory> histories = new HashMap<>();

  private record ReportKey(int session, ExternalService service) {}

  private record Report(SessionHealth session, SilentService silence, SilenceHistory history) {}

  /** {@code sessions} are those with a recent heartbeat. */
  void addFindings(
      HealthStatus verdict,
      ClusterState state,
      Map<Integer, SessionHealth> sessions,
      long nowNanos) {
    histories.keySet().removeIf(key -> !state.isSessionActive(key.session()));
    collectReports(sessions, nowNanos)
        .forEach(
            (service, reports) -> {
              if (sessions.values().stream()
                      .filter(session -> provesReachability(session, service, state))
                      .count()
                  < reports.size()) {
                reports.forEach(report -> report.history().recordOutage(nowNanos));
                return;
              }
              reports.stream()
                  .filter(report -> report.silence().isOverdue())
                  .forEach(report -> verdict.excludedSessions().add(report.session().id));
              long probingCount =
                  sessions.values().stream()
                      .filter(session -> session.getHealth().probesService(service))
                      .count();
              long silenceCount = countRecentSilences(service, nowNanos);
              Set<Integer> cutOff = confirmCuts(reports, 2 * silenceCount > probingCount, nowNanos);
              if (service.equals(ExternalService.OBJECT_STORE) && silenceCount > 1) {
                deferRevocations(verdict, reports, cutOff);
              }
              revokeDependentSessions(verdict, state, service, cutOff);
            });
  }

  /** Updates the histories, and returns the current reports of each service. */
  private Map<ExternalService, List<Report>> collectReports(
      Map<Integer, SessionHealth> sessions, long nowNanos) {
    Map<ExternalService, List<Report>> reports = new LinkedHashMap<>();
    for (SessionHealth session : sessions.values()) {
      for (SilentService silence : session.getHealth().silentServices()) {
        SilenceHistory history =
            histories.computeIfAbsent(
                new ReportKey(session.id, silence.service()),
                key -> new SilenceHistory(key.service().kind()));
        history.recordReport(silence, nowNanos);
        reports
            .computeIfAbsent(silence.service(), absent -> new ArrayList<>())
            .add(new Report(session, silence, history));
      }
    }
    histories.forEach(
        (key, history) -> {
          SessionHealth session = sessions.get(key.session());
          if (session != null && !isReporting(session, key.service())) {
            history.recordAnswer(nowNanos);
          }
        });
    histories.values().removeIf(history -> history.isObsolete(nowNanos));
    return reports;
  }

  private long countRecentSilences(ExternalService service, long nowNanos) {
    return histories.entrySet().stream()
        .filter(entry -> entry.getKey().service().equals(service))
        .filter(entry -> entry.getValue().hasRecentSilence(nowNanos))
        .count();
  }

  private static boolean isReporting(SessionHealth session, ExternalService service) {
    return session.getHealth().silentServices().stream()
        .anyMatch(silence -> silence.service().equals(service));
  }

  /** Returns whether {@code session} shows that tasks could reach {@code service} elsewhere. */
  private static boolean provesReachability(
      SessionHealth session, ExternalService service, ClusterState state) {
    return session.getHealth().probesService(service)
        && !session.getHealth().isStarved(service.kind().getThread())
        && !isReporting(session, service)
        && !Objects.requireNonNull(state.findSession(session.id)).isDraining();
  }

  /** Returns the sessions whose silence has lasted long enough to be a cut. */
  private static Set<Integer> confirmCuts(
      List<Report> reports, boolean isServiceSlow, long nowNanos) {
    Set<Integer> cutOff = new HashSet<>();
    for (Report report : reports) {
      SessionHealth session = report.session();
      long steadyNanos = TimeUnit.MILLISECONDS.toNanos(session.measureSteadyMillis(nowNanos));
      long silenceNanos = Math.min(report.silence().getSilenceNanos(), steadyNanos);
      boolean isOverloaded =
          isServiceSlow
              || session.wasRecentlyStarved(nowNanos)
              || (session.getHealth().isContended()
                  && report.silence().service().kind() == ExternalService.Kind.KAFKA_BROKER);
      if (!session.getHealth().isStarved(report.silence().service().kind().getThread())
          && report.history().confirmCut(silenceNanos, isOverloaded, nowNanos)) {
        cutOff.add(session.id);
      }
    }
    return cutOff;
  }

  /** Takes the sessions that may keep their publishing tasks out of {@code cutOff}. */
  private static void deferRevocations(
      HealthStatus verdict, List<Report> storeReports, Set<Integer> cutOff) {
    for (Report report : storeReports) {
      if (report.silence().getSilenceNanos() < SHARED_STORE_CUT_TIMEOUT_NANOS
          && cutOff.remove(report.session().id)) {
        verdict.storeCutSessions().add(report.session().id);
      }
    }
  }

  /** Revokes those of the {@code cutOff} sessions that have a task which needs {@code service}. */
  private static void revokeDependentSessions(
      HealthStatus verdict, ClusterState state, ExternalService service, Set<Integer> cutOff) {
    if (cutOff.isEmpty()) {
      return;
    }
    for (JobState job : state.getJobs().stream().filter(JobState::isRunning).toList()) {
      for (TaskPlacement placement : job.listPlacements()) {
        if (cutOff.contains(placement.session())
            && service.isNeededBy(job.getTopology().plan(), placement.task())) {
          verdict.revocationCauses().put(placement.session(), "it cannot reach " + service);
        }
      }
    }
  }
}
