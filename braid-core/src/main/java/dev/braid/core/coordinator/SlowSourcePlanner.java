package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import dev.braid.core.load.Utilization;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.LoadTable;
import dev.braid.core.placement.Rebalancer;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.TaskPlacer;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the sources and sinks off a worker that delays their events far more than its peers, the
 * other workers with sources. They have no rows to download, so they leave at delays for which
 * {@link ImpairmentTracker} keeps owners in place. The delays are measured inside the worker and on
 * its links, so a slow broker raises none. See journal/moving-slow-sources.md.
 */
final class SlowSourcePlanner {
  private static final Logger LOG = LoggerFactory.getLogger(SlowSourcePlanner.class);

  /** Of two workers with sources, each is the other's only reference. */
  private static final int MIN_PEER_COUNT = 3;

  /** The subscriptions and the replay of a new source, or of a recovery, delay a worker. */
  private static final long SETTLING_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A burst ends on one peer after another, so the limit that it has raised lasts this long. */
  private static final long LIMIT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(6);

  /** A longer recovery waits for something else than the sources, such as the object store. */
  private static final long MAX_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** A task above this utilization has a backlog or a hot partition, which would move with it. */
  private static final int MAX_TASK_PERCENT = 50;

  /** A worker may be on time only because it is empty, so it counts as contended for this long. */
  private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(40);

  private static final long BUDGET_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Within the window, one task in this many may move. Rebalancing may move as many back. */
  private static final int TASKS_PER_MOVE = 200;

  /** A task that was late on this many workers within the window is probably the cause. */
  private static final int MAX_MOVES_PER_TASK = 2;

  /** A worker with sources. */
  private static final class Peer {
    final Map<Symptom, Long> outlierSinceNanos = new EnumMap<>(Symptom.class);
    int sourceCount;
    long settledNanos;
  }

  private record Outlier(int sessionId, String description) {}

  private record Limit(long millis, long endNanos) {}

  private record Move(long taskKey, long startNanos) {}

  private final Clock clock;
  private final ReportTable reports;
  private final LoadTable loads;
  private final IntFunction<@Nullable SessionHealth> findHealth;
  private final Map<Integer, Peer> peersBySession = new TreeMap<>();
  private final Map<Integer, Long> exclusionEndNanosBySession = new HashMap<>();
  private final List<Move> recentMoves = new ArrayList<>();
  private final Map<Symptom, Limit> limits = new EnumMap<>(Symptom.class);
  private long recoveryEndNanos = Long.MIN_VALUE;

  SlowSourcePlanner(
      Clock clock,
      ReportTable reports,
      LoadTable loads,
      IntFunction<@Nullable SessionHealth> findHealth) {
    this.clock = clock;
    this.reports = reports;
    this.loads = loads;
    this.findHealth = findHealth;
  }

  /** Keeps the sources in place while the lost tasks replay their output buffers. */
  void handleRevocation() {
    recoveryEndNanos = clock.getNanos() + MAX_RECOVERY_NANOS;
    peersBySession.values().forEach(peer -> peer.settledNanos = clock.getNanos() + SETTLING_NANOS);
  }

  /** Adds the handovers of one slow worker to {@code draft}, if those are due. */
  void editDraft(StateDraft draft, List<WorkerSession> candidates, TaskDependencies dependencies) {
    ClusterState state = draft.getState();
    long nowNanos = clock.getNanos();
    recentMoves.removeIf(move -> nowNanos - move.startNanos() >= BUDGET_WINDOW_NANOS);
    exclusionEndNanosBySession.values().removeIf(endNanos -> endNanos <= nowNanos);
    exclusionEndNanosBySession.keySet().forEach(loads::recordContention);
    updatePeers(state, nowNanos);
    for (Outlier outlier : confirmOutliers(state, nowNanos)) {
      if (draft.isEmpty() && hasBudget(state)) {
        planHandovers(draft, outlier, listTargets(state, candidates), dependencies);
      }
    }
  }

  private void updatePeers(ClusterState state, long nowNanos) {
    Map<Integer, List<TaskPlacement>> sourcesBySession =
        state.getJobs().stream()
            .filter(JobState::isReadingInput)
            .flatMap(job -> job.listSourcePlacements().stream())
            .filter(source -> findHealth.apply(source.session()) != null)
            .collect(Collectors.groupingBy(TaskPlacement::session));
    peersBySession.keySet().retainAll(sourcesBySession.keySet());
    sourcesBySession.forEach(
        (sessionId, sources) -> {
          Peer peer = peersBySession.computeIfAbsent(sessionId, absent -> new Peer());
          if (sources.size() > peer.sourceCount || sources.stream().anyMatch(this::isRestarting)) {
            peer.settledNanos = nowNanos + SETTLING_NANOS;
          }
          peer.sourceCount = sources.size();
        });
  }

  private boolean isRestarting(TaskPlacement source) {
    TaskReport report = reports.findReport(source);
    return report == null || source.isHandingOver() || report.state() != TaskState.RUNNING;
  }

  /** Returns the peers that have been outliers for the confirmation time of a symptom. */
  private List<Outlier> confirmOutliers(ClusterState state, long nowNanos) {
    List<SessionHealth> sessions =
        peersBySession.keySet().stream()
            .map(sessionId -> Objects.requireNonNull(findHealth.apply(sessionId)))
            .toList();
    List<Outlier> outliers = new ArrayList<>();
    if (sessions.size() < MIN_PEER_COUNT) {
      peersBySession.values().forEach(peer -> peer.outlierSinceNanos.clear());
      return outliers;
    }
    for (Symptom symptom : Symptom.values()) {
      long limit = updateLimit(symptom, sessions, nowNanos);
      for (SessionHealth session : sessions) {
        Peer peer = Objects.requireNonNull(peersBySession.get(session.id));
        if (symptom.getValue(session.getHealth()) < limit || nowNanos < peer.settledNanos) {
          peer.outlierSinceNanos.remove(symptom);
        } else if (nowNanos - peer.outlierSinceNanos.computeIfAbsent(symptom, absent -> nowNanos)
                >= symptom.getSourceConfirmationNanos()
            && Symptom.keepsOwnersLonger(session, state.listActiveSessions().size())
            && !hasHeavyTask(session.id)) {
          outliers.add(new Outlier(session.id, describeOutlier(symptom, session, sessions)));
        }
      }
    }
    return outliers;
  }

  private long updateLimit(Symptom symptom, List<SessionHealth> peers, long nowNanos) {
    Limit current = new Limit(symptom.computeSourceLimit(peers), nowNanos + LIMIT_LIFETIME_NANOS);
    Limit previous = limits.getOrDefault(symptom, current);
    boolean keepsPrevious = previous.millis() > current.millis() && nowNanos < previous.endNanos();
    Limit limit = keepsPrevious ? previous : current;
    limits.put(symptom, limit);
    return limit.millis();
  }

  private static String describeOutlier(
      Symptom symptom, SessionHealth session, List<SessionHealth> peers) {
    return "%s, the median of %d workers with sources is %d ms, and %d%% of its CPU time is stolen"
        .formatted(
            symptom.describeValue(session.getHealth()),
            peers.size(),
            symptom.computeMedian(peers),
            session.getHealth().stolenPercent());
  }

  private boolean hasHeavyTask(int sessionId) {
    Utilization utilization = loads.findUtilization(sessionId);
    return utilization != null && utilization.heaviestTaskPercent() > MAX_TASK_PERCENT;
  }

  private boolean hasBudget(ClusterState state) {
    long taskCount =
        state.getJobs().stream().mapToLong(job -> job.getTopology().countTasks()).sum();
    return (long) recentMoves.size() * TASKS_PER_MOVE < taskCount;
  }

  /**
   * A peer has compiled the code of a source, and is connected to all receivers. Without a source
   * pool no emptied worker gets its sources back, so all workers count once the peers are few.
   */
  private List<WorkerSession> listTargets(ClusterState state, List<WorkerSession> candidates) {
    int sourceCount = peersBySession.values().stream().mapToInt(peer -> peer.sourceCount).sum();
    boolean needsPeer =
        Rebalancer.isPaced(state)
            || 2 * peersBySession.size() > Math.min(sourceCount, candidates.size());
    return candidates.stream()
        .filter(session -> !needsPeer || peersBySession.containsKey(session.id()))
        .filter(session -> !exclusionEndNanosBySession.containsKey(session.id()))
        .filter(session -> isOnTime(findHealth.apply(session.id())))
        .toList();
  }

  private static boolean isOnTime(@Nullable SessionHealth session) {
    return session != null
        && !session.getHealth().isSaturated()
        && !Symptom.delaysSources(session.getHealth());
  }

  private void planHandovers(
      StateDraft draft,
      Outlier outlier,
      List<WorkerSession> targets,
      TaskDependencies dependencies) {
    ClusterState state = draft.getState();
    WorkerSession origin = Objects.requireNonNull(state.findSession(outlier.sessionId()));
    long nowNanos = clock.getNanos();
    // An attempt reads all placements, so one that moves nothing is not repeated at once.
    Objects.requireNonNull(peersBySession.get(origin.id())).outlierSinceNanos.clear();
    if (2 * targets.size() < peersBySession.size()
        || (nowNanos < recoveryEndNanos
            && state.listPlacements().stream().anyMatch(dependencies::isRecoveringState))) {
      return;
    }
    List<TaskPlacement> nextEpochs =
        new TaskPlacer(state, targets, loads)
            .moveTasks(
                task ->
                    task.session() == origin.id()
                        && canMove(task)
                        && dependencies.canLeaveImpairedWorker(task),
                Integer.MAX_VALUE);
    for (TaskPlacement next : nextEpochs) {
      draft.putTask(
          Objects.requireNonNull(state.findPlacement(next.getKey()))
              .withSuccessor(new Successor(next.session(), next.loop(), Successor.Phase.HANDOVER)));
      recentMoves.add(new Move(next.getKey(), nowNanos));
      JobTopology job = Objects.requireNonNull(state.findJob(next.jobId())).getTopology();
      LOG.info(
          "Task {}/{} is to move to {}, because {} delays its events: {}",
          job.name(),
          job.getTaskName(next.task()),
          Objects.requireNonNull(state.findSession(next.session())).getNode().id(),
          origin.getNode().id(),
          outlier.description());
    }
    if (!nextEpochs.isEmpty()) {
      exclusionEndNanosBySession.put(origin.id(), nowNanos + EXCLUSION_NANOS);
      loads.recordContention(origin.id());
      if (Rebalancer.isPaced(state)) {
        // Otherwise the workers with sources would only become fewer.
        draft.requestShare(origin);
      }
    }
  }

  private boolean canMove(TaskPlacement task) {
    TaskKind kind = task.task().kind();
    return (kind == TaskKind.SOURCE || kind == TaskKind.SINK)
        && !task.isMoving()
        && recentMoves.stream().filter(move -> move.taskKey() == task.getKey()).count()
            < MAX_MOVES_PER_TASK;
  }
}
