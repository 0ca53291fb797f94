package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the workers that are much slower than most others, through a lossy network or a lack of CPU
 * time. They hand their tasks over one worker at a time. While many are slow, the cluster is
 * overloaded, and moves would only add work.
 */
final class ImpairmentTracker {
  private static final Logger LOG = LoggerFactory.getLogger(ImpairmentTracker.class);

  /** Of two workers, each is the other's only reference. */
  private static final int MIN_WORKER_COUNT = 3;

  /** At most one worker in this many may be slow or relieved. */
  private static final int WORKERS_PER_RELIEF = 3;

  /** A revocation costs more work than a handover, so it needs a cluster with CPU time to spare. */
  private static final int MAX_MEDIAN_LAG_TO_REVOKE_MILLIS = 25;

  private static final long HANDOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long MIN_EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_EXCLUSION_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final Map<Integer, Long> outlierSinceNanos = new TreeMap<>();
  private final Map<Integer, Relief> reliefs = new TreeMap<>();
  private final ReliefBudget budget = new ReliefBudget();
  private final BooleanSupplier hasHeadroom;

  /** It doubles for the whole cluster, because a task that makes its worker slow moves on. */
  private long exclusionNanos = MIN_EXCLUSION_NANOS;

  private long exclusionResetNanos;

  private record Outlier(long confirmationNanos, String description) {}

  private static final class Relief {
    long lastOutlierNanos;
    long handoverDeadlineNanos = Clock.NEVER;
    boolean hasTasks;
    private long stateVersion;

    void updateTasks(ClusterState state, int session, long nowNanos) {
      if (state.getVersion() == stateVersion) {
        return;
      }
      stateVersion = state.getVersion();
      List<TaskPlacement> tasks =
          state.listPlacements().stream().filter(task -> task.session() == session).toList();
      hasTasks = !tasks.isEmpty();
      handoverDeadlineNanos =
          tasks.stream().anyMatch(TaskPlacement::isHandingOver)
              ? Math.min(handoverDeadlineNanos, nowNanos + HANDOVER_TIMEOUT_NANOS)
              : Clock.NEVER;
    }
  }

  ImpairmentTracker(BooleanSupplier hasHeadroom) {
    this.hasHeadroom = hasHeadroom;
  }

  boolean isRelieved(int sessionId) {
    return reliefs.containsKey(sessionId);
  }

  void addFindings(
      HealthStatus verdict, ClusterState state, Collection<SessionHealth> sessions, long nowNanos) {
    long slowCount =
        sessions.stream().map(SessionHealth::getHealth).filter(Symptom::isAnyPresent).count();
    int maxCount =
        sessions.size() < MIN_WORKER_COUNT ? 0 : (sessions.size() + 1) / WORKERS_PER_RELIEF;
    Map<Integer, Outlier> outliers =
        slowCount == 0 || slowCount > maxCount ? Map.of() : findOutliers(sessions);
    outlierSinceNanos.keySet().retainAll(outliers.keySet());
    outliers.keySet().forEach(session -> outlierSinceNanos.putIfAbsent(session, nowNanos));
    boolean isMoving = advanceReliefs(verdict, state, sessions, nowNanos);
    if (!isMoving && reliefs.size() < maxCount) {
      outliers.entrySet().stream()
          .filter(entry -> !reliefs.containsKey(entry.getKey()))
          .filter(
              entry ->
                  nowNanos - outlierSinceNanos.getOrDefault(entry.getKey(), nowNanos)
                      >= entry.getValue().confirmationNanos())
          .findFirst()
          .filter(
              entry -> budget.permitsRelief(sessions.size(), hasHeadroom.getAsBoolean(), nowNanos))
          .ifPresent(
              entry ->
                  startRelief(
                      Objects.requireNonNull(state.findSession(entry.getKey())),
                      entry.getValue(),
                      nowNanos));
    }
    verdict.excludedSessions().addAll(reliefs.keySet());
  }

  private static Map<Integer, Outlier> findOutliers(Collection<SessionHealth> sessions) {
    Map<Integer, Outlier> outliers = new TreeMap<>();
    for (Symptom symptom : Symptom.values()) {
      for (SessionHealth session : symptom.listOutliers(sessions)) {
        outliers.putIfAbsent(
            session.id,
            new Outlier(
                symptom.selectConfirmationNanos(session, sessions.size()),
                symptom.describeValue(session.getHealth())));
      }
    }
    return outliers;
  }

  private void startRelief(WorkerSession session, Outlier outlier, long nowNanos) {
    LOG.info("Relieving {} of its tasks: {}", session.getNode().id(), outlier.description());
    exclusionNanos =
        nowNanos < exclusionResetNanos
            ? Math.min(MAX_EXCLUSION_NANOS, 2 * exclusionNanos)
            : MIN_EXCLUSION_NANOS;
    exclusionResetNanos = nowNanos + exclusionNanos + MAX_EXCLUSION_NANOS;
    Relief relief = new Relief();
    relief.lastOutlierNanos = nowNanos;
    reliefs.put(session.id(), relief);
    budget.recordRelief(session.id(), nowNanos);
  }

  /** Returns whether a worker that is still slow has tasks left to hand over. */
  private boolean advanceReliefs(
      HealthStatus verdict, ClusterState state, Collection<SessionHealth> sessions, long nowNanos) {
    reliefs.keySet().stream()
        .filter(session -> !state.isSessionActive(session))
        .forEach(budget::recordRevocation);
    reliefs
        .entrySet()
        .removeIf(
            entry ->
                !state.isSessionActive(entry.getKey())
                    || nowNanos - entry.getValue().lastOutlierNanos >= exclusionNanos);
    reliefs.forEach(
        (session, relief) -> {
          Long slowSinceNanos = outlierSinceNanos.get(session);
          if (slowSinceNanos == null) {
            return;
          }
          relief.lastOutlierNanos = nowNanos;
          relief.updateTasks(state, session, nowNanos);
          if (relief.hasTasks) {
            verdict.impairedSessions().add(session);
          } else {
            budget.recordSlowEmptyWorker(session, slowSinceNanos, nowNanos);
          }
          if (nowNanos >= relief.handoverDeadlineNanos
              && Symptom.THREAD_LAG.computeMedian(sessions) <= MAX_MEDIAN_LAG_TO_REVOKE_MILLIS) {
            verdict.revocationCauses().put(session, "it is too slow to hand its tasks over");
          }
        });
    return !verdict.impairedSessions().isEmpty();
  }
}
