package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage.Heartbeat;
import dev.braid.core.control.ControlMessage.ShutdownNotice;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drains the workers that are about to exit, and stops all jobs while the cluster shuts down. That
 * is the case while this process asks for it, or while an exiting worker's tasks have no other
 * worker. Nothing is stored, since the jobs must run again when the nodes start.
 */
final class ShutdownTracker {
  private static final Logger LOG = LoggerFactory.getLogger(ShutdownTracker.class);
  private static final long REQUEST_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  /** Without a majority there are no leases, and so no checkpoints. */
  private static final long MAJORITY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Tasks repeat their uploads during a store outage, and report that as activity. */
  private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A sink can repeat its scan without end. This is below a node's default exit timeout. */
  private static final long SINK_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(4);

  private final Clock clock;
  private final ReportTable reports;
  private final DeletionChecks deletionChecks;
  private final Set<Integer> exitingSessionIds = new TreeSet<>();

  /** By task key, the last {@link StopProgress#activityCount} in this shutdown. */
  private final Map<Long, Integer> activityCounts = new HashMap<>();

  /** By job ID, the definition of each job that {@link #outcome} covers. */
  private final Map<Integer, JobDefinition> stoppedJobs = new HashMap<>();

  private long highestRequestId;
  private long requestId;
  private long expiryNanos = Long.MIN_VALUE;
  private long highestProgress;
  private long startNanos;
  private long progressNanos;
  private long majorityNanos;
  private long storeContactNanos;

  /** Until then a sink counts as active, even if its owners' delivery timeouts have expired. */
  private long sinkDeadlineNanos;

  /** It outlasts the shutdown until a task runs again, for the nodes that exit later. */
  private StopOutcome outcome = StopOutcome.PENDING;

  /** The newest session when {@link #outcome} was determined. Later ones have not learned it. */
  private int lastStoppedSessionId;

  /** Whether {@link #outcome} was determined before the current shutdown began. */
  private boolean isOutcomeReused;

  ShutdownTracker(Clock clock, ReportTable reports, DeletionChecks deletionChecks) {
    this.clock = clock;
    this.reports = reports;
    this.deletionChecks = deletionChecks;
  }

  /** Begins or prolongs the shutdown, and returns its outcome so far for all jobs. */
  StopOutcome prepareShutdown(ClusterState state) {
    if (requestShutdown(state) == StopOutcome.PENDING) {
      return StopOutcome.PENDING;
    }
    StopOutcome currentOutcome =
        outcome == StopOutcome.COMPLETE ? recheckResultTopics(state) : outcome;
    if (currentOutcome == StopOutcome.PENDING) {
      return StopOutcome.PENDING;
    }
    for (JobState job : state.getJobs()) {
      if (StopOutcome.ofCancellation(job) != StopOutcome.COMPLETE) {
        LOG.warn(
            "The cancelled job {} may lack final checkpoints or rows in its result topics. Resume"
                + " it and cancel it again, or delete its state",
            job.getTopology().name());
      }
    }
    return hasLaterResumption(state)
        ? StopOutcome.INCOMPLETE_CHECKPOINTS
        : currentOutcome.includeCancelledJobs(state);
  }

  /** Returns the worst outcome of the jobs whose topics were complete at {@link #outcome}. */
  private StopOutcome recheckResultTopics(ClusterState state) {
    return state.getJobs().stream()
        .filter(JobState::isRunning)
        .map(this::recheckJob)
        .min(Comparator.naturalOrder())
        .orElse(StopOutcome.COMPLETE);
  }

  private StopOutcome recheckJob(JobState job) {
    JobDefinition stopped = stoppedJobs.get(job.getId());
    if (stopped == null) {
      // A job that was submitted after the outcome has published nothing.
      return StopOutcome.COMPLETE;
    }
    JobTopology topology = job.getTopology();
    if (topology.countGroups() > stopped.topology().countGroups()) {
      // An added view has no checkpoint, and may need input that the job has read.
      return StopOutcome.INCOMPLETE_CHECKPOINTS;
    }
    if (topology.results().size() > stopped.topology().results().size()
        || hasLaterRewrite(topology, stopped.topology())) {
      return StopOutcome.UNDELIVERED_ROWS;
    }
    if (!isOutcomeReused || !job.isReadingInput() || hasExpiringResults(topology)) {
      return StopOutcome.COMPLETE;
    }
    return switch (deletionChecks.pollResult(job, requestId)) {
      case HAS_ALL_ROWS -> StopOutcome.COMPLETE;
      case MAY_LACK_ROWS -> StopOutcome.UNDELIVERED_ROWS;
      case PENDING ->
          clock.getNanos() - progressNanos < PROGRESS_TIMEOUT_NANOS
              ? StopOutcome.PENDING
              : StopOutcome.UNDELIVERED_ROWS;
    };
  }

  private static boolean hasLaterRewrite(JobTopology job, JobTopology stopped) {
    return !job.repairs().equals(stopped.repairs())
        && job.listTasks().stream()
            .filter(task -> task.kind() == TaskKind.SINK)
            .anyMatch(
                task -> job.repairs().countRebuilds(task) > stopped.repairs().countRebuilds(task));
  }

  /** Only running owners can tell whether such a topic's deleted rows had expired. */
  private static boolean hasExpiringResults(JobTopology job) {
    return job.plan().sinks().stream()
        .anyMatch(sink -> job.plan().views().get(sink.view()).findExpiringWindow().isPresent());
  }

  /** Begins or prolongs the shutdown, and returns its outcome so far for the running jobs. */
  private StopOutcome requestShutdown(ClusterState state) {
    long nowNanos = clock.getNanos();
    if (!isActive()) {
      requestId = ++highestRequestId;
      highestProgress = 0;
      activityCounts.clear();
      startNanos = nowNanos;
      sinkDeadlineNanos = nowNanos;
      progressNanos = nowNanos;
      majorityNanos = nowNanos;
      storeContactNanos = nowNanos;
      if (outcome != StopOutcome.COMPLETE
          || hasTaskOnLaterSession(state)
          || hasLaterResumption(state)) {
        outcome = StopOutcome.PENDING;
      }
      isOutcomeReused = outcome == StopOutcome.COMPLETE;
    }
    expiryNanos = nowNanos + REQUEST_LIFETIME_NANOS;
    return outcome;
  }

  @Nullable ShutdownNotice findNotice() {
    return isActive() ? new ShutdownNotice(requestId, outcome) : null;
  }

  void recordExitRequest(int sessionId, ClusterState state) {
    if (state.isSessionActive(sessionId)) {
      exitingSessionIds.add(sessionId);
      if (!state.canPlaceTasks()) {
        requestShutdown(state);
      }
    }
  }

  boolean isExiting(int sessionId) {
    return exitingSessionIds.contains(sessionId);
  }

  void recordPeerNotice(ShutdownNotice notice, ClusterState state) {
    if (notice.outcome().compareTo(outcome) >= 0) {
      recordStoppedState(state);
      outcome = notice.outcome();
    }
  }

  /** A report that is missing may say that a task publishes again. */
  void recordHeartbeat(Heartbeat heartbeat) {
    if (!isActive()
        && reports.getReceivedSequence(heartbeat.session()) < heartbeat.reportSequence()) {
      outcome = StopOutcome.PENDING;
    }
  }

  void recordReport(TaskReport report) {
    long answeredId = report.stopProgress().requestId();
    if (answeredId != StopProgress.CANCELLATION) {
      highestRequestId = Math.max(highestRequestId, answeredId);
    }
    if (answeredId == StopProgress.NO_REQUEST && report.state().isPublishing()) {
      outcome = StopOutcome.PENDING;
    }

    int activityCount = report.stopProgress().activityCount();
    long key = TaskPlacement.packKey(report.jobId(), report.task());
    if (isActive()
        && activityCount != Objects.requireNonNullElse(activityCounts.put(key, activityCount), 0)) {
      progressNanos = clock.getNanos();
      // Earlier activity must not delay a stop whose shortfall is known at once.
      if (report.task().kind() == TaskKind.SINK
          && progressNanos - startNanos >= PROGRESS_TIMEOUT_NANOS) {
        sinkDeadlineNanos =
            Math.min(progressNanos + PROGRESS_TIMEOUT_NANOS, startNanos + SINK_TIMEOUT_NANOS);
      }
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

  /** Returns the notice of the outcome, if this call has determined it. */
  @Nullable ShutdownNotice updateOutcome(
      ClusterState state, boolean reachesMajority, boolean reachesStore) {
    if (!isActive() || outcome != StopOutcome.PENDING) {
      return null;
    }
    long nowNanos = clock.getNanos();
    List<JobStop> stops =
        state.getJobs().stream()
            .filter(JobState::isRunning)
            .map(job -> new JobStop(job, reports, deletionChecks, requestId, state.canPlaceTasks()))
            .toList();
    long progress = stops.stream().mapToLong(JobStop::measureProgress).sum();
    if (progress > highestProgress) {
      highestProgress = progress;
      progressNanos = nowNanos;
    }
    majorityNanos = reachesMajority ? nowNanos : majorityNanos;
    storeContactNanos = reachesStore ? nowNanos : storeContactNanos;
    Optional<String> awaitedStep =
        stops.stream().flatMap(stop -> stop.describeAwaitedStep().stream()).findFirst();
    if (awaitedStep.isEmpty()
        && nowNanos < sinkDeadlineNanos
        && stops.stream().anyMatch(stop -> stop.computeOutcome() == StopOutcome.UNDELIVERED_ROWS)) {
      awaitedStep = Optional.of("a sink to finish the scan of its topic");
    }
    if (awaitedStep.isPresent()) {
      if (nowNanos - progressNanos < PROGRESS_TIMEOUT_NANOS
          && nowNanos - majorityNanos < MAJORITY_TIMEOUT_NANOS
          && nowNanos - storeContactNanos < STORE_TIMEOUT_NANOS) {
        return null;
      }
      LOG.warn("The shutdown has timed out while waiting for {}", awaitedStep.get());
    }
    outcome =
        stops.stream()
            .map(JobStop::computeOutcome)
            .min(Comparator.naturalOrder())
            .orElse(StopOutcome.COMPLETE);
    recordStoppedState(state);
    return new ShutdownNotice(requestId, outcome);
  }

  private void recordStoppedState(ClusterState state) {
    lastStoppedSessionId = state.getHeader().lastSessionId();
    isOutcomeReused = false;
    stoppedJobs.clear();
    for (JobState job : state.getJobs()) {
      stoppedJobs.put(job.getId(), job.getDefinition());
    }
  }

  /** Neither {@link #outcome} nor its phase covers a job that was resumed after that outcome. */
  private boolean hasLaterResumption(ClusterState state) {
    return state.getJobs().stream()
        .filter(JobState::isRunning)
        .anyMatch(
            job ->
                job.getDefinition().resumeCount()
                    > Optional.ofNullable(stoppedJobs.get(job.getId()))
                        .map(JobDefinition::resumeCount)
                        .orElse(0));
  }

  /** Such a task may have started, and then publishes before any of its reports says so. */
  private boolean hasTaskOnLaterSession(ClusterState state) {
    return state.getJobs().stream()
        .flatMap(job -> job.listPlacements().stream())
        .anyMatch(placement -> placement.session() > lastStoppedSessionId);
  }

  private boolean isActive() {
    return clock.getNanos() < expiryNanos;
  }
}
