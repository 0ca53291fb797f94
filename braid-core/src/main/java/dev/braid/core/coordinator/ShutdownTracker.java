package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.peer.PeerTracker;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.coordinator.store.StateReplica;
import dev.braid.core.host.TaskReport;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.StopRecord;
import dev.braid.core.placement.WorkerSession;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains the workers that are about to exit, and edits the jobs' {@link StopRecord}s. The cluster
 * stops while this process asks for it, or while an exiting worker's tasks have no other worker.
 */
final class ShutdownTracker {
  private static final Logger LOG = LoggerFactory.getLogger(ShutdownTracker.class);
  private static final long REQUEST_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CONFIRMATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** An ordinary stop has ended by then, and costs the other coordinators nothing. */
  private static final long ASSISTANCE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** An evaluation visits every task. */
  private static final long EVALUATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Clock clock;
  private final StateReplica replica;
  private final PeerTracker peers;
  private final FailureDetector detector;
  private final ReportTable reports;
  private final DeletionChecks deletionChecks;
  private final Set<Integer> exitingSessionIds = new TreeSet<>();
  private StopTimeouts timeouts;
  private long expiryNanos = Long.MIN_VALUE;
  private long ownRequestExpiryNanos = Long.MIN_VALUE;
  private long nextEvaluationNanos = Long.MIN_VALUE;

  /** From then on, this process also checks the jobs that a peer is stopping. */
  private long assistanceNanos = Clock.NEVER;

  /** Until then no record is removed, because a peer may be waiting for its outcome. */
  private long removalNanos = Long.MIN_VALUE;

  /** The state version at the start of this process's own request. */
  private long ownRequestVersion;

  private long readAfterOwnRequest;
  private long confirmationDeadlineNanos = Clock.NEVER;

  ShutdownTracker(
      Clock clock,
      StateReplica replica,
      PeerTracker peers,
      FailureDetector detector,
      ReportTable reports,
      DeletionChecks deletionChecks) {
    this.clock = clock;
    this.replica = replica;
    this.peers = peers;
    this.detector = detector;
    this.reports = reports;
    this.deletionChecks = deletionChecks;
    timeouts = new StopTimeouts(clock);
  }

  /** Begins or prolongs this process's own request, and returns the outcome so far for all jobs. */
  StopOutcome prepareShutdown(ClusterState state) {
    if (!hasOwnRequest()) {
      ownRequestVersion = state.getVersion();
      confirmationDeadlineNanos = Clock.NEVER;
      readAfterOwnRequest = replica.requestRead();
      listEarlierStops(state).forEach(deletionChecks::discardCheck);
    }
    requestShutdown();
    ownRequestExpiryNanos = expiryNanos;
    StopOutcome outcome = StopOutcome.ofCluster(state);
    if (outcome == StopOutcome.COMPLETE) {
      outcome =
          listEarlierStops(state).stream()
              .map(this::recheckJob)
              .min(Comparator.naturalOrder())
              .orElse(StopOutcome.COMPLETE);
    }
    if (outcome != StopOutcome.PENDING) {
      if (pollConfirmationWait(state)) {
        return StopOutcome.PENDING;
      }
      state.getJobs().forEach(ShutdownTracker::logOutcome);
    } else if (timeouts.isOutcomeOverdue()) {
      LOG.warn(
          "The shutdown has timed out without a majority of the coordinators or without the object store");
      return StopOutcome.INCOMPLETE_CHECKPOINTS;
    }
    return outcome;
  }

  boolean hasOwnRequest() {
    return clock.getNanos() < ownRequestExpiryNanos;
  }

  void recordExitRequest(int sessionId, ClusterState state) {
    if (state.isSessionActive(sessionId)) {
      exitingSessionIds.add(sessionId);
      if (!state.canPlaceTasks()) {
        requestShutdown();
      }
    }
  }

  boolean isExiting(int sessionId) {
    return exitingSessionIds.contains(sessionId);
  }

  void recordReport(TaskReport report) {
    if (isActive()) {
      timeouts.recordReport(report);
    }
  }

  /** Call it at every tick. */
  void updateTimers(ClusterState state) {
    // The check of a stored outcome needs no majority.
    timeouts.recordContacts(
        peers.hasMajorityStatus(state) || StopOutcome.ofCluster(state) != StopOutcome.PENDING,
        replica.isStoreReachable());
    if (isActive() || peers.hasExitingCoordinator() || listJobsWithRecord(state).isEmpty()) {
      removalNanos = clock.getNanos() + REQUEST_LIFETIME_NANOS;
    }
  }

  /** Drains even the last worker, so that the others stop moving their tasks to it. */
  void editDraft(StateDraft draft, ClusterState state) {
    exitingSessionIds.removeIf(sessionId -> !state.isSessionActive(sessionId));
    for (int sessionId : exitingSessionIds) {
      WorkerSession session = Objects.requireNonNull(state.findSession(sessionId));
      if (!session.isDraining()) {
        draft.drainSession(session);
      }
    }
  }

  /** A coordinator without a majority may be cut off, so it neither stops nor continues a job. */
  void editStopRecords(StateDraft draft, int ownSlot) {
    ClusterState state = draft.getState();
    if (clock.getNanos() < nextEvaluationNanos || !peers.hasMajorityStatus(state)) {
      return;
    }
    nextEvaluationNanos = clock.getNanos() + EVALUATION_INTERVAL_NANOS;
    confirmOutcomes(draft, state, ownSlot);
    maybeAssistPeer(draft, state);
    if (isActive()) {
      addOutcomes(draft, state);
      state.getJobs().stream()
          .filter(job -> job.isRunning() && job.getDefinition().stop() == null)
          .forEach(job -> draft.putStop(job, StopRecord.ofRequest(draft.getNextVersion())));
    } else if (clock.getNanos() >= removalNanos && canJobsContinue(state)) {
      listJobsWithRecord(state).forEach(job -> draft.putStop(job, null));
    }
  }

  /** The peer may be cut off from Kafka. Any other outcome depends on that peer's timeouts. */
  private void maybeAssistPeer(StateDraft draft, ClusterState state) {
    List<JobState> jobs = listPendingJobs(state);
    if (isActive() || jobs.isEmpty() || !peers.hasExitingCoordinator()) {
      assistanceNanos = Clock.NEVER;
      return;
    }
    assistanceNanos = Math.min(assistanceNanos, clock.getNanos() + ASSISTANCE_DELAY_NANOS);
    if (clock.getNanos() >= assistanceNanos) {
      Map<JobState, JobStop> stops = evaluateStops(state);
      if (stops.values().stream()
          .allMatch(
              stop ->
                  stop.computeOutcome() == StopOutcome.COMPLETE
                      && stop.describeAwaitedStep().isEmpty())) {
        putOutcomes(draft, stops);
      }
    }
  }

  private void confirmOutcomes(StateDraft draft, ClusterState state, int ownSlot) {
    for (JobState job : listJobsWithRecord(state)) {
      StopRecord stop = getRecord(job);
      if (stop.hasOutcome()
          && !stop.isConfirmed()
          && peers.countInformedSlots(stop.outcomeVersion(), ownSlot, state)
              >= state.getMajorityCount()) {
        draft.putStop(job, stop.confirmOutcome());
      }
    }
  }

  /** Without the confirmation, a start on new data directories would need an operator. */
  private boolean pollConfirmationWait(ClusterState state) {
    confirmationDeadlineNanos =
        Math.min(confirmationDeadlineNanos, clock.getNanos() + CONFIRMATION_TIMEOUT_NANOS);
    return clock.getNanos() < confirmationDeadlineNanos
        && !state.listStopRecords().stream().allMatch(StopRecord::isConfirmed);
  }

  /** Adds the outcomes of all stopping jobs, once waiting can improve none of them. */
  private void addOutcomes(StateDraft draft, ClusterState state) {
    Map<JobState, JobStop> stops = evaluateStops(state);
    timeouts.recordProgress(
        stops.values().stream().mapToLong(stop -> 1 + stop.measureProgress()).sum());
    Optional<String> awaitedStep =
        stops.values().stream().flatMap(stop -> stop.describeAwaitedStep().stream()).findFirst();
    if (awaitedStep.isEmpty()
        && timeouts.isSinkActive()
        && stops.values().stream()
            .anyMatch(stop -> stop.computeOutcome() == StopOutcome.UNDELIVERED_ROWS)) {
      awaitedStep = Optional.of("a sink to finish the scan of its topic");
    }
    if (awaitedStep.isPresent()) {
      if (!timeouts.isProgressOverdue()) {
        return;
      }
      LOG.warn("The shutdown has timed out while waiting for {}", awaitedStep.get());
    }
    putOutcomes(draft, stops);
  }

  private Map<JobState, JobStop> evaluateStops(ClusterState state) {
    Map<JobState, JobStop> stops = new LinkedHashMap<>();
    for (JobState job : listPendingJobs(state)) {
      long requestId = getRecord(job).requestId();
      stops.put(job, new JobStop(job, reports, deletionChecks, requestId, state.canPlaceTasks()));
    }
    return stops;
  }

  private static List<JobState> listPendingJobs(ClusterState state) {
    return listJobsWithRecord(state).stream()
        .filter(job -> StopOutcome.ofJob(job) == StopOutcome.PENDING)
        .toList();
  }

  private static void putOutcomes(StateDraft draft, Map<JobState, JobStop> stops) {
    stops.forEach(
        (job, stop) ->
            draft.putStop(
                job,
                getRecord(job)
                    .withOutcome(
                        stop.computeOutcome(), draft.getNextVersion(), stop.listFinalOffsets())));
  }

  /** Checks that a complete outcome is still stored, and that Kafka has deleted no row since. */
  private StopOutcome recheckJob(JobState job) {
    if (!replica.hasRead(readAfterOwnRequest)) {
      return StopOutcome.PENDING;
    }
    return switch (deletionChecks.pollResult(job, getRecord(job).requestId())) {
      case HAS_ALL_ROWS -> StopOutcome.COMPLETE;
      case MAY_LACK_ROWS -> StopOutcome.UNDELIVERED_ROWS;
      case PENDING ->
          timeouts.isProgressOverdue() ? StopOutcome.UNDELIVERED_ROWS : StopOutcome.PENDING;
    };
  }

  /** Returns the jobs whose complete outcome was stored before this process's own request. */
  private List<JobState> listEarlierStops(ClusterState state) {
    return listJobsWithRecord(state).stream()
        .filter(job -> StopOutcome.ofJob(job) == StopOutcome.COMPLETE)
        .filter(job -> getRecord(job).outcomeVersion() <= ownRequestVersion)
        .toList();
  }

  private boolean canJobsContinue(ClusterState state) {
    List<WorkerSession> remainingSessions =
        state.listActiveSessions().stream()
            .filter(session -> detector.isHealthy(session.id()) && !isExiting(session.id()))
            .toList();
    return !remainingSessions.isEmpty()
        && (remainingSessions.stream().anyMatch(session -> !session.isDraining())
            || remainingSessions.stream()
                .map(WorkerSession::id)
                .anyMatch(state.countTasksBySession()::containsKey));
  }

  private void requestShutdown() {
    if (!isActive()) {
      timeouts = new StopTimeouts(clock);
    }
    expiryNanos = clock.getNanos() + REQUEST_LIFETIME_NANOS;
  }

  private boolean isActive() {
    return clock.getNanos() < expiryNanos;
  }

  private static List<JobState> listJobsWithRecord(ClusterState state) {
    return state.getJobs().stream().filter(job -> job.getDefinition().stop() != null).toList();
  }

  private static StopRecord getRecord(JobState job) {
    return Objects.requireNonNull(job.getDefinition().stop());
  }

  private static void logOutcome(JobState job) {
    StopRecord stop = job.getDefinition().stop();
    if (stop != null && !stop.finalOffsets().isEmpty()) {
      LOG.info(
          "Job {} has stopped at these input offsets, by source index: {}",
          job.getTopology().name(),
          stop.finalOffsets());
    } else if (!job.isRunning() && StopOutcome.ofJob(job) != StopOutcome.COMPLETE) {
      LOG.warn(
          "The cancelled job {} may lack final checkpoints or rows in its result topics. Resume"
              + " it and cancel it again, or delete its state",
          job.getTopology().name());
    }
  }
}
