package dev.braid.server.node;

import dev.braid.connectors.kafka.GroupOffset;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.placement.WorkerSession;
import dev.braid.server.api.LocalTasks;
import dev.braid.server.runtime.FatalErrors;
import dev.braid.server.runtime.KeyedExecutor;
import dev.braid.server.runtime.PeriodicThread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the checkpointed offsets of a worker's sources to each job's consumer group, for Kafka's
 * lag tools. No task resumes from them, so a commit needs no lease and may fail. One worker repeats
 * that of a cancellation's stored offsets until it succeeds.
 */
final class OffsetCommitter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetCommitter.class);
  private static final long INTERVAL_SECONDS = 10;
  private static final long EXIT_TIMEOUT_SECONDS = 3;

  private final String nodeId;
  private final TopicAdministrator topics;
  private final LocalTasks tasks;
  private final Supplier<ClusterState> clusterState;
  private final PeriodicThread thread;
  private final Executor exitExecutor;
  private final FinalOffsets finalOffsets = new FinalOffsets();
  private final AtomicBoolean isCommitRequested = new AtomicBoolean();

  /** Runs the rounds of each value of {@code bootstrap_servers} on a separate thread. */
  private final KeyedExecutor<String> rounds;

  private final Map<String, RoundState> statesByServers = new ConcurrentHashMap<>();

  private final Map<Integer, Map<String, OtherCommitterDetector>> detectorsByJobId =
      new ConcurrentHashMap<>();

  /** By job id, the resume count of the last cancellation whose stored offsets the group has. */
  private final Map<Integer, Integer> committedResumeCounts = new ConcurrentHashMap<>();

  /** Once it is set, a round finishes at most the commit of {@link RoundState#committingJobId}. */
  private volatile boolean isExiting;

  private static final class RoundState {
    /** The jobs whose last commit has failed. Only the first failure in a row is logged. */
    volatile Set<Integer> failingJobIds = Set.of();

    volatile int committingJobId = -1;

    /** The start of the last complete round. */
    volatile long startNanos = System.nanoTime();
  }

  private record JobCommit(JobTopology job, Map<TaskId, Long> offsets, boolean areViewsAligned) {}

  OffsetCommitter(
      String nodeId,
      TopicAdministrator topics,
      LocalTasks tasks,
      Supplier<ClusterState> clusterState) {
    this.nodeId = nodeId;
    this.topics = topics;
    this.tasks = tasks;
    this.clusterState = clusterState;
    ThreadFactory exitThreads = FatalErrors.createThreadFactory(nodeId + "-last-offsets");
    exitExecutor = action -> exitThreads.newThread(action).start();
    rounds = new KeyedExecutor<>(nodeId + "-offsets");
    thread = new PeriodicThread(nodeId + "-offset-timer");
    thread.repeatAction(Duration.ofSeconds(INTERVAL_SECONDS), this::startRounds);
  }

  /** Commits a source's final offset without waiting for the interval. It does not block. */
  void handleTaskReport(TaskReport report) {
    if (!FinalOffsets.hasFinalOffset(report)) {
      return;
    }
    JobState job = clusterState.get().findJob(report.jobId());
    if (job != null) {
      finalOffsets.addReport(report, job.getDefinition().resumeCount(), System.nanoTime());
      requestCommit();
    }
  }

  /** Commits again when a cancellation ends, since only then are all views' offsets known. */
  void handleAssignment() {
    if (finalOffsets.hasOffsets()) {
      requestCommit();
    }
  }

  /** Makes the last commit. {@code outcome} is that of the cluster's shutdown, if there is one. */
  void commitBeforeExit(Optional<StopOutcome> outcome) {
    if (outcome.isEmpty() && !finalOffsets.hasOffsets()) {
      return;
    }
    isExiting = true;
    boolean areRunningJobsSaved =
        outcome.orElse(StopOutcome.PENDING).compareTo(StopOutcome.UNDELIVERED_ROWS) >= 0;
    CompletableFuture.supplyAsync(() -> collectCommits(areRunningJobsSaved), exitExecutor)
        .thenCompose(
            commits ->
                CompletableFuture.allOf(
                    commits.stream()
                        .map(this::startLastCommit)
                        .toArray(CompletableFuture<?>[]::new)))
        .orTimeout(EXIT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(
            failure -> {
              LOG.warn(
                  "The last commit of offsets has failed, which affects only lag tools: {}",
                  failure.toString());
              return null;
            })
        .join();
  }

  @Override
  public void close() {
    thread.close();
    rounds.close();
  }

  /**
   * Waits for an earlier commit of the same job, but not for another job's Kafka. The lock excludes
   * {@link #startRounds}, which would replace the waiting commit.
   */
  private synchronized CompletableFuture<Boolean> startLastCommit(JobCommit commit) {
    String servers = getServers(commit.job());
    RoundState state = statesByServers.getOrDefault(servers, new RoundState());
    return CompletableFuture.supplyAsync(
        () -> commitJobOffsets(commit, state),
        commit.job().id() == state.committingJobId
            ? action -> rounds.submitAction(servers, action)
            : exitExecutor);
  }

  /** Returns false if the worker is exiting. */
  private synchronized boolean tryBeginCommit(RoundState state, int jobId) {
    if (isExiting) {
      return false;
    }
    state.committingJobId = jobId;
    return true;
  }

  private static String getServers(JobTopology job) {
    return job.plan().source().bootstrapServers();
  }

  private void requestCommit() {
    if (!isCommitRequested.getAndSet(true)) {
      thread.submitAction(this::startRounds);
    }
  }

  private synchronized void startRounds() {
    isCommitRequested.set(false);
    if (isExiting) {
      return;
    }
    Set<String> usedServers =
        clusterState.get().getJobs().stream()
            .map(job -> getServers(job.getTopology()))
            .collect(Collectors.toSet());
    statesByServers.keySet().retainAll(usedServers);
    detectorsByJobId.keySet().removeIf(jobId -> clusterState.get().findJob(jobId) == null);
    committedResumeCounts.keySet().removeIf(jobId -> clusterState.get().findJob(jobId) == null);
    long nowNanos = System.nanoTime();
    long maxAgeNanos = 0;
    for (String servers : usedServers) {
      RoundState state = statesByServers.computeIfAbsent(servers, unused -> new RoundState());
      maxAgeNanos = Math.max(maxAgeNanos, nowNanos - state.startNanos);
      rounds.submitAction(servers, () -> commitOffsets(servers, state));
    }
    // A slow round must not lose the offsets that it has yet to collect.
    finalOffsets.removeExpiredOffsets(nowNanos - maxAgeNanos);
  }

  private void commitOffsets(String servers, RoundState state) {
    long startNanos = System.nanoTime();
    Set<Integer> failedJobIds = new HashSet<>();
    for (JobCommit commit : collectCommits(/* areRunningJobsSaved= */ false)) {
      if (!getServers(commit.job()).equals(servers)) {
        continue;
      }
      if (!tryBeginCommit(state, commit.job().id())) {
        return;
      }
      if (!commitJobOffsets(commit, state)) {
        failedJobIds.add(commit.job().id());
      }
    }
    for (JobState job : listUncommittedCancellations(servers)) {
      if (!tryBeginCommit(state, job.getId())) {
        return;
      }
      if (!commitStoredOffsets(job, state)) {
        failedJobIds.add(job.getId());
      }
    }
    state.failingJobIds = failedJobIds;
    state.startNanos = startNanos;
  }

  /** Returns no job unless this worker has the oldest active session. */
  private List<JobState> listUncommittedCancellations(String servers) {
    ClusterState cluster = clusterState.get();
    if (cluster.listActiveSessions().stream()
        .min(Comparator.comparingInt(WorkerSession::id))
        .filter(session -> session.getNode().id().equals(nodeId))
        .isEmpty()) {
      return List.of();
    }
    return cluster.getJobs().stream()
        .filter(
            job ->
                getServers(job.getTopology()).equals(servers)
                    && !job.getDefinition().finalOffsets().isEmpty()
                    && committedResumeCounts.getOrDefault(job.getId(), -1)
                        < job.getDefinition().resumeCount()
                    && !mayBeCopy(job))
        .toList();
  }

  /** Lowers no offset, since the job may have run again since the state that this worker has. */
  private boolean commitStoredOffsets(JobState stored, RoundState state) {
    JobTopology job = stored.getTopology();
    int group = job.findPrimaryGroup();
    List<Long> storedOffsets = stored.getDefinition().finalOffsets();
    Map<TaskId, Long> offsets = new HashMap<>();
    try {
      Map<Integer, GroupOffset> committedOffsets = topics.readGroupOffsets(job, group);
      for (int source = 0; source < storedOffsets.size(); source++) {
        GroupOffset committed = committedOffsets.get(source);
        if (committed == null || committed.offset() < storedOffsets.get(source)) {
          offsets.put(TaskId.ofSource(group, source), storedOffsets.get(source));
        }
      }
    } catch (TopicException failure) {
      logFailure(job, state, failure);
      return false;
    }
    if (offsets.isEmpty()) {
      committedResumeCounts.put(job.id(), stored.getDefinition().resumeCount());
    }
    return commitJobOffsets(new JobCommit(job, offsets, /* areViewsAligned= */ true), state);
  }

  /** {@code areRunningJobsSaved} means that the cluster has stopped with all final checkpoints. */
  private List<JobCommit> collectCommits(boolean areRunningJobsSaved) {
    Map<Integer, Map<TaskId, Long>> offsetsByJobId = new HashMap<>();
    for (TaskStatistics task :
        tasks
            .collectStatistics()
            .completeOnTimeout(List.of(), INTERVAL_SECONDS, TimeUnit.SECONDS)
            .join()) {
      Long offset = task.values().get(TaskMetric.CHECKPOINTED_OFFSET);
      if (offset != null) {
        offsetsByJobId
            .computeIfAbsent(task.jobId(), id -> new HashMap<>())
            .put(task.task(), offset);
      }
    }
    List<JobCommit> commits = new ArrayList<>();
    for (JobState stored : clusterState.get().getJobs()) {
      JobTopology job = stored.getTopology();
      Map<TaskId, Long> offsets =
          stored.isRunning()
              ? offsetsByJobId.getOrDefault(job.id(), Map.of())
              : finalOffsets.getOffsets(job.id(), stored.getDefinition().resumeCount());
      JobDefinition.Phase phase = stored.getDefinition().phase();
      boolean areViewsAligned =
          (stored.isRunning() && areRunningJobsSaved)
              || phase == JobDefinition.Phase.CANCELLED_AFTER_CHECKPOINT
              || phase == JobDefinition.Phase.CANCELLED_AFTER_DELIVERY;
      if (!offsets.isEmpty() && phase != JobDefinition.Phase.DELETING && !mayBeCopy(stored)) {
        commits.add(new JobCommit(job, offsets, areViewsAligned));
      }
    }
    return commits;
  }

  /** The consumer group of a job in a copied store is the original's. */
  private boolean mayBeCopy(JobState job) {
    return job.getTopology().input().hasOtherGroupOwner(topics.getStorage())
        || job.getTopology().listActiveResults().stream()
            .anyMatch(topic -> topic.hasOtherOwner(topics.getStorage()))
        || !job.getTopology().plan().listActiveSinks().stream()
            .map(job::getClaim)
            .allMatch(TopicClaim::isHeld);
  }

  /** A cluster that has kept most of its first coordinators runs on no copy of the store. */
  private boolean checkGroup(
      JobTopology job, int viewGroup, Set<Integer> partitions, ClusterState cluster)
      throws TopicException {
    if (cluster.getCoordinators().stream().filter(record -> record.generation() == 0).count()
        >= cluster.getMajorityCount()) {
      return true;
    }
    Map<Integer, GroupOffset> committedOffsets = topics.readGroupOffsets(job, viewGroup);
    long nowNanos = System.nanoTime();
    OtherCommitterDetector detector =
        detectorsByJobId
            .computeIfAbsent(job.id(), id -> new ConcurrentHashMap<>())
            .computeIfAbsent(
                TopicAdministrator.formatGroupId(job, viewGroup),
                groupId -> new OtherCommitterDetector(groupId, nowNanos));
    CommitSignature signature = CommitSignature.ofState(cluster);
    // In a job with a sink, the claim of its topic has decided between the clusters.
    if (job.plan().listActiveSinks().isEmpty()
        && detector.checkOtherSignature(committedOffsets, signature)) {
      return false;
    }
    return detector.checkCommit(partitions, committedOffsets, signature, nowNanos);
  }

  private boolean commitJobOffsets(JobCommit commit, RoundState state) {
    ClusterState cluster = clusterState.get();
    JobTopology job = commit.job();
    Map<Integer, Map<Integer, Long>> offsetsByViewGroup = new HashMap<>();
    commit
        .offsets()
        .forEach(
            (source, offset) ->
                offsetsByViewGroup
                    .computeIfAbsent(source.stage(), group -> new HashMap<>())
                    .put(source.index(), offset));
    try {
      for (Map.Entry<Integer, Map<Integer, Long>> group : offsetsByViewGroup.entrySet()) {
        if (checkGroup(job, group.getKey(), group.getValue().keySet(), cluster)) {
          String metadata = CommitSignature.ofState(cluster).createMetadata();
          topics.commitGroupOffsets(
              job, group.getKey(), group.getValue(), metadata, commit.areViewsAligned());
        }
      }
      return true;
    } catch (TopicException failure) {
      logFailure(job, state, failure);
      return false;
    }
  }

  private static void logFailure(JobTopology job, RoundState state, TopicException failure) {
    if (!state.failingJobIds.contains(job.id())) {
      LOG.warn(
          "Cannot commit offsets to the consumer group {}, which affects only lag tools: {}",
          TopicAdministrator.formatGroupId(job),
          failure.getMessage());
    }
  }
}
