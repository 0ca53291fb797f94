package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.ExternalService;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workers that are cut off from Kafka or from the object store while others are not. An
 * outage of the service itself cuts off no worker, because moving tasks would not help.
 */
final class ServiceReachability {
  /** A longer gap between two reports ends a period. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Clock clock;
  private final FailureDetector detector;

  /** For each service, the last period in which each session has reported it. */
  private final Map<ExternalService, Map<Integer, ReportPeriod>> reports = new LinkedHashMap<>();

  ServiceReachability(Clock clock, FailureDetector detector) {
    this.clock = clock;
    this.detector = detector;
  }

  void recordReport(ControlMessage.UnreachableServices report) {
    long now = clock.getNanos();
    for (ExternalService service : report.services()) {
      reports
          .computeIfAbsent(service, absent -> new TreeMap<>())
          .compute(
              report.session(),
              (session, period) -> ReportPeriod.addReport(period, now, REPORT_TIMEOUT_NANOS));
    }
  }

  /** Returns the sessions that should get no tasks, each with the services that it cannot reach. */
  Map<Integer, List<ExternalService>> findCutOffSessions(ClusterState state) {
    return findCutOffSessions(state, false);
  }

  /**
   * A confirmed cut starts later and ends sooner. Without those margins, a coordinator could move a
   * task to a worker just before it, or another coordinator, revokes that worker for the task (P4).
   */
  private Map<Integer, List<ExternalService>> findCutOffSessions(
      ClusterState state, boolean needsConfirmation) {
    long now = clock.getNanos();
    Map<Integer, List<ExternalService>> cutOff = new TreeMap<>();
    reports.forEach(
        (service, periods) -> {
          long confirmationNanos = service.kind().getConfirmationNanos();
          periods.values().removeIf(period -> now - period.lastNanos() > confirmationNanos);
          if (periods.isEmpty() || !isReachedByHalf(service, periods.keySet(), state)) {
            return;
          }
          periods.forEach(
              (session, period) -> {
                long ageNanos = now - period.lastNanos();
                boolean isConfirmed =
                    period.getDurationNanos() >= confirmationNanos
                        && ageNanos < REPORT_TIMEOUT_NANOS / 2;
                if (needsConfirmation ? isConfirmed : ageNanos < REPORT_TIMEOUT_NANOS) {
                  cutOff.computeIfAbsent(session, absent -> new ArrayList<>()).add(service);
                }
              });
        });
    reports.values().removeIf(Map::isEmpty);
    return cutOff;
  }

  /** Returns a worker whose tasks need a service that it is cut off from, and can move, or null. */
  @Nullable WorkerSession selectWorkerToMove(ClusterState state) {
    Map<Integer, List<ExternalService>> cutOff = findCutOffSessions(state, true);
    if (cutOff.isEmpty()
        || state.listActiveSessions().stream()
            .noneMatch(session -> canTakeTasks(session) && !cutOff.containsKey(session.id()))) {
      return null;
    }
    for (JobState job : state.getJobs().stream().filter(JobState::isRunning).toList()) {
      for (TaskPlacement placement : job.listPlacements()) {
        if (cutOff.getOrDefault(placement.session(), List.of()).stream()
            .anyMatch(service -> service.isNeededBy(job.getTopology().plan(), placement.task()))) {
          return state.findSession(placement.session());
        }
      }
    }
    return null;
  }

  /** A session counts as reaching the service if it has had the time to report it, and has not. */
  private boolean isReachedByHalf(
      ExternalService service, Set<Integer> reporters, ClusterState state) {
    long minMembershipNanos =
        service.kind().getFirstAnswerTimeoutNanos() + service.kind().getConfirmationNanos();
    long reachingCount =
        state.listActiveSessions().stream()
            .filter(session -> canTakeTasks(session) && !reporters.contains(session.id()))
            .filter(session -> detector.measureMembershipNanos(session.id()) >= minMembershipNanos)
            .count();
    return reachingCount >= Math.max(1, reporters.stream().filter(state::isSessionActive).count());
  }

  private boolean canTakeTasks(WorkerSession session) {
    return !session.isDraining() && detector.isHealthy(session.id());
  }
}
