package dev.braid.core.placement;

import dev.braid.core.job.InputLoss;
import dev.braid.core.job.TaskId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the edits that one compare-and-swap is to store. */
public final class StateDraft {
  private final ClusterState base;
  private final List<WorkerSession> sessions = new ArrayList<>();
  private final List<Integer> fencedSessions = new ArrayList<>();
  private final Map<Integer, JobDefinition> jobs = new LinkedHashMap<>();
  private final List<Integer> removedJobs = new ArrayList<>();
  private final Map<Long, TaskPlacement> tasks = new LinkedHashMap<>();
  private List<CoordinatorRecord> coordinators = List.of();
  private long clusterId;
  private int coordinatorCount;
  private int lastSessionId;
  private int lastJobId;
  private int expectedWorkerCount;
  private boolean isEmpty = true;
  private @Nullable ClusterState editedState;

  public StateDraft(ClusterState base) {
    this.base = base;
    ClusterHeader header = base.getHeader();
    clusterId = header.clusterId();
    coordinatorCount = header.coordinatorCount();
    lastSessionId = header.lastSessionId();
    lastJobId = header.lastJobId();
    expectedWorkerCount = header.expectedWorkerCount();
    editedState = base;
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  /** Returns the version that the state has once this draft is stored. */
  public long getNextVersion() {
    return base.getVersion() + 1;
  }

  public int countTaskUpdates() {
    return tasks.size();
  }

  /** Returns the base state with the edits so far. */
  public ClusterState getState() {
    if (editedState == null) {
      editedState = base.applyChange(createChange());
    }
    return editedState;
  }

  public void createCluster(long newClusterId, int newCoordinatorCount) {
    clusterId = newClusterId;
    coordinatorCount = newCoordinatorCount;
    markEdited();
  }

  public void setCoordinators(List<CoordinatorRecord> records) {
    coordinators = List.copyOf(records);
    markEdited();
  }

  public void setExpectedWorkerCount(int workerCount) {
    if (workerCount != expectedWorkerCount) {
      expectedWorkerCount = workerCount;
      markEdited();
    }
  }

  public void addSession(WorkerRegistration registration) {
    WorkerSession.Mode mode =
        base.listRunningJobs().isEmpty()
            ? WorkerSession.Mode.NORMAL
            : WorkerSession.Mode.NEEDS_SHARE;
    sessions.add(
        new WorkerSession(
            ++lastSessionId,
            registration,
            false,
            registration.isDrained() ? WorkerSession.Mode.DRAINING : mode));
    markEdited();
  }

  /** Exempts an active session from rebalancing, if it is still waiting for that. */
  public void settleSession(WorkerSession session) {
    if (session.mode() == WorkerSession.Mode.NEEDS_SHARE) {
      setMode(session, WorkerSession.Mode.NORMAL);
    }
  }

  /** Lets rebalancing give an active session its share again, unless it is draining. */
  public void requestShare(WorkerSession session) {
    if (session.mode() == WorkerSession.Mode.NORMAL) {
      setMode(session, WorkerSession.Mode.NEEDS_SHARE);
    }
  }

  /** Marks an active session as draining, and cancels the moves to it. */
  public void drainSession(WorkerSession session) {
    cancelSuccessors(Set.of(session.id()));
    setMode(session, WorkerSession.Mode.DRAINING);
  }

  /** Revokes sessions and unassigns their tasks, which then wait for them to be fenced (R6). */
  public void revokeSessions(List<WorkerSession> revokedSessions) {
    if (revokedSessions.isEmpty()) {
      return;
    }
    Set<Integer> sessionIds = new HashSet<>();
    for (WorkerSession session : revokedSessions) {
      sessionIds.add(session.id());
      sessions.add(new WorkerSession(session.id(), session.registration(), true, session.mode()));
    }
    cancelSuccessors(sessionIds);
    for (TaskPlacement placement : getState().listPlacements()) {
      if (sessionIds.contains(placement.session())) {
        putTask(placement.unassignRevoked());
      }
    }
    markEdited();
  }

  /** Records that a majority has confirmed the revocation of a session (R12). */
  public void fenceSession(int sessionId) {
    fencedSessions.add(sessionId);
    markEdited();
  }

  public int allocateJobId() {
    markEdited();
    return ++lastJobId;
  }

  /** Stores a job's topology and phase. An existing job keeps its claims. */
  public void putJob(JobDefinition definition) {
    JobState stored = base.findJob(definition.topology().id());
    putChangedJob(
        stored == null
            ? definition
            : definition
                .countResumptions(stored.getDefinition())
                .inheritFinalOffsets(findEditedJob(stored))
                .withClaims(findEditedJob(stored).claims())
                .withInputLosses(findEditedJob(stored).inputLosses())
                .withRetentions(findEditedJob(stored).retentions())
                .withStop(findEditedJob(stored).stop()));
  }

  /** Stores the claim to the result topic of one sink of {@code job}. */
  public void putClaim(JobState job, int sinkIndex, TopicClaim claim) {
    JobDefinition definition = findEditedJob(job);
    putChangedJob(
        definition.withClaims(
            IntStream.range(0, definition.topology().results().size())
                .mapToObj(index -> index == sinkIndex ? claim : definition.getClaim(index))
                .toList()));
  }

  /** Replaces the input loss of {@code task}, or removes it if {@code loss} is null. */
  public void putInputLoss(JobState job, TaskId task, @Nullable InputLoss loss) {
    JobDefinition definition = findEditedJob(job);
    Stream<InputLoss> others =
        definition.inputLosses().stream().filter(stored -> !stored.task().equals(task));
    putChangedJob(
        definition.withInputLosses(Stream.concat(others, Stream.ofNullable(loss)).toList()));
  }

  /** Stores {@code retention}, and drops those of topics that {@code job} no longer has. */
  public void putRetention(JobState job, TopicRetention retention) {
    JobDefinition definition = findEditedJob(job);
    jobs.put(
        job.getId(),
        definition.withRetentions(
            definition.topology().results().stream()
                .map(
                    topic ->
                        topic.topicId().equals(retention.topicId())
                            ? retention
                            : definition.getRetention(topic.topicId()))
                .toList()));
    markEdited();
  }

  /** Replaces the stop record of a running job. Null lets its tasks continue. */
  public void putStop(JobState job, @Nullable StopRecord stop) {
    jobs.put(job.getId(), findEditedJob(job).withStop(stop));
    markEdited();
  }

  public void removeJob(int jobId) {
    removedJobs.add(jobId);
    markEdited();
  }

  public void putTask(TaskPlacement placement) {
    tasks.put(placement.getKey(), placement);
    markEdited();
  }

  public StateChange createChange() {
    return new StateChange(
        base.getVersion(),
        getNextVersion(),
        new ClusterHeader(
            clusterId, coordinatorCount, lastSessionId, lastJobId, expectedWorkerCount),
        coordinators,
        List.copyOf(sessions),
        List.copyOf(fencedSessions),
        List.copyOf(jobs.values()),
        List.copyOf(removedJobs),
        List.copyOf(tasks.values()));
  }

  /**
   * Neither a stop's outcome nor the answers to its request cover a job that changes afterwards.
   */
  private void putChangedJob(JobDefinition changed) {
    boolean isStopping = changed.stop() != null && changed.isRunning();
    jobs.put(
        changed.topology().id(),
        changed.withStop(isStopping ? StopRecord.ofRequest(getNextVersion()) : null));
    markEdited();
  }

  private JobDefinition findEditedJob(JobState job) {
    return jobs.getOrDefault(job.getId(), job.getDefinition());
  }

  private void setMode(WorkerSession session, WorkerSession.Mode mode) {
    sessions.add(
        new WorkerSession(session.id(), session.registration(), session.isRevoked(), mode));
    markEdited();
  }

  private void cancelSuccessors(Set<Integer> sessionIds) {
    List<TaskPlacement> affected =
        getState().getJobs().stream()
            .filter(job -> job.hasMoves() || job.countStandbys() > 0)
            .flatMap(job -> job.listPlacements().stream())
            .filter(placement -> sessionIds.contains(placement.getSuccessorSession()))
            .toList();
    affected.forEach(placement -> putTask(placement.withSuccessor(null)));
  }

  private void markEdited() {
    isEmpty = false;
    editedState = null;
  }
}
