package dev.braid.core.placement;

import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.DropPhase;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of everything that the coordinators store. Immutable, and safe on any thread. */
public final class ClusterState {
  public static final ClusterState EMPTY =
      new ClusterState(
          0,
          new ClusterHeader(ClusterHeader.UNKNOWN_CLUSTER_ID, 0, 0, 0, 0),
          List.of(),
          new LinkedHashMap<>(),
          new TreeMap<>());

  private final long version;
  private final ClusterHeader header;
  private final List<CoordinatorRecord> coordinators;
  private final Map<Integer, WorkerSession> sessions;
  private final Map<Integer, JobState> jobs;

  private ClusterState(
      long version,
      ClusterHeader header,
      List<CoordinatorRecord> coordinators,
      Map<Integer, WorkerSession> sessions,
      Map<Integer, JobState> jobs) {
    this.version = version;
    this.header = header;
    this.coordinators = coordinators;
    this.sessions = sessions;
    this.jobs = jobs;
  }

  /** Returns the counter that every write of the state increments. */
  public long getVersion() {
    return version;
  }

  public ClusterHeader getHeader() {
    return header;
  }

  public long getClusterId() {
    return header.clusterId();
  }

  /** Returns the number of coordinators that form a majority. */
  public int getMajorityCount() {
    return header.coordinatorCount() / 2 + 1;
  }

  /** Returns the coordinators that have registered, indexed by slot. */
  public List<CoordinatorRecord> getCoordinators() {
    return coordinators;
  }

  public List<NodeInfo> listCoordinatorNodes() {
    return coordinators.stream().map(CoordinatorRecord::node).toList();
  }

  /** Returns all sessions that are not fenced, in ascending order of id. */
  public Collection<WorkerSession> getSessions() {
    return Collections.unmodifiableCollection(sessions.values());
  }

  /** Returns true, in constant time, if no change between the two versions has had a session. */
  @SuppressWarnings("ReferenceEquality")
  public boolean sharesSessionsWith(ClusterState other) {
    return sessions == other.sessions;
  }

  public List<WorkerSession> listActiveSessions() {
    return sessions.values().stream().filter(session -> !session.isRevoked()).toList();
  }

  /** Returns whether some active session is not draining. */
  public boolean canPlaceTasks() {
    return sessions.values().stream()
        .anyMatch(session -> !session.isRevoked() && !session.isDraining());
  }

  public List<NodeInfo> listWorkerNodes() {
    return listActiveSessions().stream().map(WorkerSession::getNode).toList();
  }

  public @Nullable WorkerSession findSession(int sessionId) {
    return sessions.get(sessionId);
  }

  public boolean isSessionActive(int sessionId) {
    WorkerSession session = sessions.get(sessionId);
    return session != null && !session.isRevoked();
  }

  /** Returns all jobs in ascending order of id, whatever their phase. */
  public Collection<JobState> getJobs() {
    return Collections.unmodifiableCollection(jobs.values());
  }

  public List<StopRecord> listStopRecords() {
    return jobs.values().stream()
        .flatMap(job -> Stream.ofNullable(job.getDefinition().stop()))
        .toList();
  }

  public List<JobPlacement> listRunningJobs() {
    return jobs.values().stream()
        .filter(JobState::isRunning)
        .map(JobPlacement.class::cast)
        .toList();
  }

  public @Nullable JobState findJob(int jobId) {
    return jobs.get(jobId);
  }

  /** Returns the newest job named {@code name}. Any older one is being deleted. */
  public @Nullable JobState findJob(String name) {
    return jobs.values().stream()
        .filter(job -> job.getTopology().name().equals(name))
        .reduce((older, newer) -> newer)
        .orElse(null);
  }

  public @Nullable JobPlacement findRunningJob(String name) {
    JobState job = findJob(name);
    return job != null && job.isRunning() ? job : null;
  }

  /** Returns the task with a {@link TaskPlacement#packKey key}, or null if its job is gone. */
  public @Nullable TaskPlacement findPlacement(long key) {
    JobState job = jobs.get((int) (key >>> Integer.SIZE));
    return job == null ? null : job.getPlacement(TaskId.unpack((int) key));
  }

  /** Returns whether the job of the task with a {@link TaskPlacement#packKey key} exists. */
  public boolean hasJobOfTask(long key) {
    return jobs.containsKey((int) (key >>> Integer.SIZE));
  }

  /** Returns the tasks of all jobs that have ever been placed, including dropped ones. */
  public List<TaskPlacement> listPlacements() {
    return jobs.values().stream()
        .flatMap(
            job ->
                Stream.concat(
                    job.listPlacements().stream(),
                    Arrays.stream(DropPhase.values())
                        .flatMap(phase -> job.listDroppedPlacements(phase).stream())))
        .filter(placement -> placement.epoch() > 0)
        .toList();
  }

  /** Returns the number of tasks of each session that has any. */
  public Map<Integer, Integer> countTasksBySession() {
    Int2IntOpenHashMap taskCounts = new Int2IntOpenHashMap(sessions.size());
    jobs.values().forEach(job -> job.getTaskTable().addTaskCounts(taskCounts));
    return new HashMap<>(taskCounts);
  }

  public StateChange createSnapshot() {
    return new StateChange(
        0,
        version,
        header,
        coordinators,
        List.copyOf(sessions.values()),
        List.of(),
        jobs.values().stream().map(JobState::getDefinition).toList(),
        List.of(),
        listPlacements());
  }

  /** Returns whether {@code change} leads from this version to a later one. */
  public boolean canApply(StateChange change) {
    return change.version() > version && (change.isSnapshot() || change.baseVersion() == version);
  }

  public ClusterState applyChange(StateChange change) {
    if (!canApply(change)) {
      throw new IllegalArgumentException(
          "a change from version %d to %d does not apply to version %d"
              .formatted(change.baseVersion(), change.version(), version));
    }
    ClusterState base = change.isSnapshot() ? EMPTY : this;
    Map<Integer, WorkerSession> newSessions = base.updateSessions(change);
    return new ClusterState(
        change.version(),
        change.header(),
        change.coordinators().isEmpty() ? base.coordinators : change.coordinators(),
        newSessions,
        base.updateJobs(
            change, change.jobs().stream().map(this::shareTopology).toList(), newSessions));
  }

  /** Reads and tasks keep the topology of their start, so equal copies would fill the heap. */
  private JobDefinition shareTopology(JobDefinition definition) {
    JobState earlier = jobs.get(definition.topology().id());
    return earlier == null ? definition : definition.shareTopology(earlier.getDefinition());
  }

  private Map<Integer, WorkerSession> updateSessions(StateChange change) {
    if (change.sessions().isEmpty() && change.fencedSessions().isEmpty()) {
      return sessions;
    }
    Map<Integer, WorkerSession> newSessions = new LinkedHashMap<>(sessions);
    change.sessions().forEach(session -> newSessions.put(session.id(), session));
    change.fencedSessions().forEach(newSessions::remove);
    return newSessions;
  }

  private Map<Integer, JobState> updateJobs(
      StateChange change,
      List<JobDefinition> changedJobs,
      Map<Integer, WorkerSession> newSessions) {
    Map<Integer, JobDefinition> definitions = new TreeMap<>();
    jobs.forEach((jobId, job) -> definitions.put(jobId, job.getDefinition()));
    changedJobs.forEach(definition -> definitions.put(definition.topology().id(), definition));
    change.removedJobs().forEach(definitions::remove);
    Map<Integer, List<TaskPlacement>> updates =
        change.tasks().stream().collect(Collectors.groupingBy(TaskPlacement::jobId));
    Set<Integer> fencedSessions = new HashSet<>(change.fencedSessions());
    Map<Integer, JobState> newJobs = new TreeMap<>();
    definitions.forEach(
        (jobId, definition) -> {
          JobState job = jobs.get(jobId);
          TaskTable tasks = job == null ? TaskTable.EMPTY : job.getTaskTable();
          tasks = tasks.applyUpdates(updates.getOrDefault(jobId, List.of()), fencedSessions);
          newJobs.put(jobId, new JobState(definition, tasks, newSessions));
        });
    return newJobs;
  }
}
