package dev.braid.server.api;

import dev.braid.base.runtime.Callback;
import dev.braid.connectors.kafka.LiveRowOffsets;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.core.coordinator.DeletionChecker;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.health.ExternalService;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TopicRetention;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.repair.RepairPlan;
import dev.braid.server.runtime.KeyedExecutor;
import dev.braid.server.runtime.PeriodicThread;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the cleanup settings of running jobs' result topics, and has deleted rows written again
 * while the settings are correct. It also adopts the topics of jobs that an earlier release has
 * submitted: it corrects their settings once, and stores their Kafka cluster, their owner and that
 * of the consumer group.
 */
public final class ResultTopicMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ResultTopicMonitor.class);
  private static final long INTERVAL_SECONDS = 2;

  /** A topic with correct settings is checked in one of this many rounds. */
  private static final int ROUNDS_PER_CHECK = 15;

  private final CoordinatorAccess access;
  private final Supplier<ClusterState> clusterState;
  private final TopicAdministrator topics;
  private final LiveRowCheck liveRows;
  private final RetentionKeeper retentions;
  private final PeriodicThread thread;

  /** Only jobs that use the same Kafka clusters wait for each other's checks. */
  private final KeyedExecutor<Set<ExternalService>> checks;

  /** The keys of {@link #checks} whose next run checks every topic. */
  private final Set<Set<ExternalService>> dueKeys = ConcurrentHashMap.newKeySet();

  /** Runs the checks of stopping jobs, because other jobs can delay {@link #checks}. */
  private final Executor stopExecutor;

  private final Map<String, String> lossesByTopicId = new ConcurrentHashMap<>();
  private final Set<String> adjustedTopicIds = ConcurrentHashMap.newKeySet();
  private final Map<String, LiveRowOffsets> samplesByTopicId = new ConcurrentHashMap<>();
  private long roundCount;

  /** Kafka has deleted rows, in {@code prematurePartitions} ahead of the topic's retention. */
  private record Deletion(List<Long> logStartOffsets, List<Integer> prematurePartitions) {}

  private interface TopicCheck {
    boolean computeResult() throws TopicException;
  }

  public ResultTopicMonitor(
      String nodeId,
      CoordinatorAccess access,
      Supplier<ClusterState> clusterState,
      TopicAdministrator topics,
      NodeClient client,
      Executor stopExecutor) {
    this.stopExecutor = stopExecutor;
    liveRows = new LiveRowCheck(access, client);
    retentions = new RetentionKeeper(access, topics);
    this.clusterState = clusterState;
    this.access = access;
    this.topics = topics;
    checks = new KeyedExecutor<>(nodeId + "-result-topics");
    thread = new PeriodicThread(nodeId + "-result-topic-timer");
    thread.repeatAction(Duration.ofSeconds(INTERVAL_SECONDS), this::runRound);
  }

  /**
   * Returns the explanation if the last check found that Kafka deletes the topic's current rows.
   */
  public Optional<String> findRowLoss(ResultTopic topic) {
    return Optional.ofNullable(lossesByTopicId.get(topic.topicId()))
        .or(() -> retentions.findRowLoss(topic.topicId()));
  }

  /** Implements {@link DeletionChecker}, and has deleted rows written again if that is possible. */
  public void checkStoppingJob(JobTopology job, Callback<Boolean> callback) {
    Futures.handleOutcome(
        runCheck(
            () -> (!hasDeletedRecords(job) || checkDeletedRecords(job)) && !hasDeletedTopic(job),
            stopExecutor),
        hasAllRows -> access.loop().execute(() -> callback.handleSuccess(hasAllRows)),
        failure -> {
          LOG.info(
              "The stop of job {} has not confirmed its result topics: {}",
              job.name(),
              failure.getMessage());
          access.loop().execute(() -> callback.handleFailure(new CompletionException(failure)));
        });
  }

  @Override
  public void close() {
    thread.close();
    checks.close();
  }

  /** Returns whether a job reads {@code topic}, which would stop if the topic were compacted. */
  static boolean isJobInput(ResultTopic topic, List<JobStatus> jobs) {
    return jobs.stream()
        .anyMatch(job -> job.topology().input().listTopicIds().contains(topic.topicId()));
  }

  /**
   * The topic of a job with DISTINCT ON is a log of events, which may expire like any other input.
   * Its owners keep no record that a rewrite could use.
   */
  private static boolean mustRetainRecords(JobTopology job) {
    return !job.plan().deduplicates();
  }

  private static CompletableFuture<Boolean> runCheck(TopicCheck check, Executor executor) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return check.computeResult();
          } catch (TopicException failure) {
            throw new CompletionException(failure);
          }
        },
        executor);
  }

  /**
   * Returns whether a topic has lost records since its last rewrite, even those of expired rows.
   */
  private boolean hasDeletedRecords(JobTopology job) throws TopicException {
    if (!mustRetainRecords(job)) {
      return false;
    }
    for (int sink : job.plan().listActiveSinks()) {
      if (findDeletedRows(job, sink, millis -> true).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a result topic is missing or has another ID. It needs no running sink task. */
  private boolean hasDeletedTopic(JobTopology job) throws TopicException {
    for (int sinkIndex : job.plan().listActiveSinks()) {
      SinkPlan sink = job.plan().sinks().get(sinkIndex);
      Optional<String> topicId =
          topics.bindToJob(job).findTopicId(sink.bootstrapServers(), sink.topic());
      if (!topicId.equals(Optional.of(job.results().get(sinkIndex).topicId()))) {
        LOG.warn("Job {} stops without the rows of the deleted topic {}", job.name(), sink.topic());
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the topics of a stopping job have all rows. It throws after it has stored a
   * rewrite, because the stop must then check the changed job.
   */
  private boolean checkDeletedRecords(JobTopology job) throws TopicException {
    List<ResultTopic> results = new ArrayList<>(job.results());
    Map<Integer, Integer> rebuildCounts = new TreeMap<>(job.repairs().rebuildCounts());
    boolean hasAllRows = true;
    for (int sink : job.plan().listActiveSinks()) {
      LongPredicate hasLiveRowsThrough = millis -> liveRows.isRewriteDueAtStop(job, sink, millis);
      Optional<String> message = findSettingsLoss(job, sink);
      if (message.isEmpty()) {
        Optional<Deletion> deletion = findDeletion(job, sink, hasLiveRowsThrough);
        if (deletion.isPresent()) {
          results.set(sink, planRewrite(results.get(sink), sink, deletion.get(), rebuildCounts));
        }
      } else if (findDeletedRows(job, sink, millis -> true).isPresent()) {
        // Such a topic is not sampled, so rows that have expired may have been live at their
        // deletion.
        LOG.warn("Job {} stops without its deleted rows: {}", job.name(), message.get());
        hasAllRows = false;
      }
    }
    if (results.equals(job.results())) {
      return hasAllRows;
    }
    Repairs repairs = new Repairs(job.repairs().gaps(), rebuildCounts);
    RepairPlan plan =
        new RepairPlan(job, job.withRepairs(job.input().topicId(), results, repairs), List.of());
    access
        .<JobTopology>runOperation(
            (coordinator, callback) -> coordinator.getCommands().rewriteResults(plan, callback))
        .join();
    throw new CancellationException("its sinks must first write the deleted rows again");
  }

  private void runRound() {
    boolean isCheckDue = ++roundCount % ROUNDS_PER_CHECK == 0;
    try {
      List<JobStatus> jobs =
          access.submitQuery(coordinator -> coordinator.getQueries().listJobs()).join();
      Set<String> topicIds =
          jobs.stream()
              .flatMap(job -> job.topology().listActiveResults().stream())
              .map(ResultTopic::topicId)
              .collect(Collectors.toSet());
      lossesByTopicId.keySet().retainAll(topicIds);
      samplesByTopicId.keySet().retainAll(topicIds);
      retentions.retainTopics(topicIds);
      for (Set<ExternalService> key :
          jobs.stream().map(ResultTopicMonitor::getKafkaClusters).distinct().toList()) {
        if (isCheckDue) {
          dueKeys.add(key);
        }
        checks.submitAction(key, () -> checkJobs(key));
      }
    } catch (CompletionException failure) {
      LOG.debug("The coordinator is not ready", failure);
    }
  }

  private static Set<ExternalService> getKafkaClusters(JobStatus job) {
    return Set.copyOf(ExternalService.listKafkaClusters(job.topology().plan()));
  }

  /** Lists the jobs again, because the previous run may have changed them. */
  private void checkJobs(Set<ExternalService> kafkaClusters) {
    boolean isCheckDue = dueKeys.remove(kafkaClusters);
    try {
      List<JobStatus> jobs =
          access.submitQuery(coordinator -> coordinator.getQueries().listJobs()).join();
      for (JobStatus job : jobs) {
        if (!getKafkaClusters(job).equals(kafkaClusters)) {
          continue;
        }
        switch (job.state()) {
          case STARTING, RUNNING, RECOVERING, FAILED -> checkJob(job, jobs, isCheckDue);
          case CANCELLING, CANCELLED, DELETING -> {}
        }
      }
    } catch (CompletionException failure) {
      LOG.debug("The coordinator is not ready, or a job has changed during the round", failure);
    }
  }

  private void checkJob(JobStatus status, List<JobStatus> jobs, boolean isCheckDue) {
    JobTopology job = status.topology();
    boolean isRunning = status.runningTaskCount() == status.taskCount();
    List<ResultTopic> results = new ArrayList<>(job.results());
    Map<Integer, Integer> rebuildCounts = new TreeMap<>(job.repairs().rebuildCounts());
    for (int sink : job.plan().listActiveSinks()) {
      ResultTopic topic = results.get(sink);
      boolean isUnowned = isRunning && topic.ownerStorage() == null;
      boolean isAdoptionDue =
          isUnowned && (isClaimHeld(job, sink) || !adjustedTopicIds.contains(topic.topicId()));
      boolean isFirstSampleDue =
          isRunning
              && findExpiringWindow(job, sink).isPresent()
              && !samplesByTopicId.containsKey(topic.topicId());
      boolean isDue =
          retentions.pollDueCheck(topic.topicId())
              || isAdoptionDue
              || isCheckDue
              || isFirstSampleDue
              || lossesByTopicId.containsKey(topic.topicId());
      if (!isDue || hasSinkFailed(job, sink)) {
        continue;
      }
      try {
        Optional<Deletion> deletion = checkTopic(job, sink);
        if (deletion.isPresent()) {
          results.set(sink, planRewrite(topic, sink, deletion.get(), rebuildCounts));
        }
        if (isUnowned && !adjustedTopicIds.contains(topic.topicId())) {
          adjustSettings(job, sink, isJobInput(topic, jobs));
          adjustedTopicIds.add(topic.topicId());
        }
        if (isUnowned && isClaimHeld(job, sink)) {
          results.set(sink, results.get(sink).withOwnerStorage(topics.getStorage()));
        }
      } catch (TopicException failure) {
        LOG.debug("A later round checks the result topics of job {} again", job.name(), failure);
      }
    }
    Repairs repairs = new Repairs(job.repairs().gaps(), rebuildCounts);
    boolean isGroupUnowned = job.input().groupOwnerStorage() == null;
    JobTopology owned = isGroupUnowned ? job.withGroupOwnerStorage(topics.getStorage()) : job;
    JobTopology changed = addClusterIds(owned.withRepairs(job.input().topicId(), results, repairs));
    if (!changed.input().equals(job.input())
        || !changed.results().equals(job.results())
        || !repairs.equals(job.repairs())) {
      RepairPlan plan = new RepairPlan(job, changed, List.of());
      access
          .<JobTopology>runOperation(
              (coordinator, callback) -> coordinator.getCommands().repairJob(plan, callback))
          .join();
    }
  }

  /**
   * Raises the sink's {@code rebuildCounts}, and returns its topic with {@code deletion} recorded.
   */
  private static ResultTopic planRewrite(
      ResultTopic topic, int sinkIndex, Deletion deletion, Map<Integer, Integer> rebuildCounts) {
    ResultTopic rewritten = topic.withRewrittenOffsets(deletion.logStartOffsets());
    for (int index = 0; index < topic.taskCount(); index++) {
      int generation =
          rebuildCounts.merge(new TaskId(TaskKind.SINK, sinkIndex, index).pack(), 1, Integer::sum);
      for (int partition : topic.listPartitions(index)) {
        if (deletion.prematurePartitions().contains(partition)) {
          rewritten = rewritten.withPrematureDeletion(partition, generation);
        }
      }
    }
    return rewritten;
  }

  /** Returns whether all tasks of the sink have failed, as they do if its topic is gone. */
  private boolean hasSinkFailed(JobTopology job, int sinkIndex) {
    return access
            .submitQuery(coordinator -> coordinator.getQueries().listFailures(job.name()))
            .join()
            .stream()
            .filter(
                report ->
                    report.task().kind() == TaskKind.SINK && report.task().stage() == sinkIndex)
            .count()
        == job.results().get(sinkIndex).taskCount();
  }

  private static Optional<WindowPlan> findExpiringWindow(JobTopology job, int sinkIndex) {
    return job.plan().views().get(job.plan().sinks().get(sinkIndex).view()).findExpiringWindow();
  }

  /** Adds the Kafka cluster ids that a job of an earlier release lacks. */
  private JobTopology addClusterIds(JobTopology job) {
    try {
      InputTopic input = job.input();
      if (input.clusterId() == null) {
        SourcePlan source = job.plan().source();
        input =
            input.withClusterId(
                topics.describeClusterId(
                    source.bootstrapServers(), source.topic(), input.topicId()));
      }
      List<ResultTopic> results = new ArrayList<>(job.results());
      for (int index : job.plan().listActiveSinks()) {
        SinkPlan sink = job.plan().sinks().get(index);
        ResultTopic topic = results.get(index);
        if (topic.clusterId() == null) {
          results.set(
              index,
              topic.withClusterId(
                  topics.describeClusterId(
                      sink.bootstrapServers(), sink.topic(), topic.topicId())));
        }
      }
      return job.withInput(input).withRepairs(input.topicId(), results, job.repairs());
    } catch (TopicException failure) {
      LOG.debug("A later round looks up the Kafka clusters of job {} again", job.name(), failure);
      return job;
    }
  }

  /**
   * Records whether the topic's settings lose rows. If they do not, but Kafka has deleted rows that
   * were not written again yet, it returns that deletion. The sink tasks must then be rebuilt,
   * which makes them compare every row with the topic.
   */
  private Optional<Deletion> checkTopic(JobTopology job, int sinkIndex) throws TopicException {
    if (!mustRetainRecords(job)) {
      return Optional.empty();
    }
    String topicId = job.results().get(sinkIndex).topicId();
    Optional<String> message = findSettingsLoss(job, sinkIndex);
    if (message.isPresent()) {
      lossesByTopicId.put(topicId, message.get());
      return Optional.empty();
    }
    Optional<Deletion> deletion =
        findDeletion(job, sinkIndex, millis -> liveRows.isRewriteDue(job, sinkIndex, millis));
    if (deletion.isEmpty()) {
      lossesByTopicId.remove(topicId);
    }
    return deletion;
  }

  private Optional<String> findSettingsLoss(JobTopology job, int sinkIndex) throws TopicException {
    SinkPlan sink = job.plan().sinks().get(sinkIndex);
    return topics.bindToJob(job).findRowLoss(sink, job.plan().views().get(sink.view()).window());
  }

  private Optional<List<Long>> findDeletedRows(
      JobTopology job, int sinkIndex, LongPredicate hasLiveRowsThrough) throws TopicException {
    SinkPlan sink = job.plan().sinks().get(sinkIndex);
    return topics
        .bindToJob(job)
        .findDeletedRows(
            sink,
            job.plan().views().get(sink.view()).window(),
            job.results().get(sinkIndex).topicId(),
            listCheckedOffsets(job, sinkIndex),
            hasLiveRowsThrough);
  }

  private Optional<Deletion> findDeletion(
      JobTopology job, int sinkIndex, LongPredicate hasLiveRowsThrough) throws TopicException {
    Optional<List<Long>> logStartOffsets = findDeletedRows(job, sinkIndex, hasLiveRowsThrough);
    Optional<Deletion> deletion =
        findPrematureDeletion(job, sinkIndex, logStartOffsets.isPresent())
            .or(() -> logStartOffsets.map(offsets -> new Deletion(offsets, List.of())));
    if (deletion.isPresent()) {
      LOG.info(
          "Job {} will write the rows that Kafka has deleted from topic {} again",
          job.name(),
          job.plan().sinks().get(sinkIndex).topic());
    }
    return deletion;
  }

  /**
   * Finds deleted rows whose windows were live at the last check. They may have expired since, and
   * the owners then report their loss. Without such rows, it passes the sample on to {@link
   * #retentions}.
   */
  private Optional<Deletion> findPrematureDeletion(
      JobTopology job, int sinkIndex, boolean isRewriteDue) throws TopicException {
    WindowPlan window = findExpiringWindow(job, sinkIndex).orElse(null);
    JobState jobState = clusterState.get().findJob(job.id());
    if (window == null || jobState == null) {
      return Optional.empty();
    }
    String topicId = job.results().get(sinkIndex).topicId();
    Optional<Long> oldestLiveRowMillis = liveRows.findOldestLiveRowMillis(job, sinkIndex);
    long liveFromMillis = LiveRowCheck.estimateLiveFromMillis(window, oldestLiveRowMillis);
    LiveRowOffsets sample =
        topics
            .bindToJob(job)
            .findLiveRowOffsets(job.plan().sinks().get(sinkIndex), topicId, liveFromMillis)
            .orElse(null);
    if (sample == null) {
      return Optional.empty();
    }
    List<Long> checkedOffsets = listCheckedOffsets(job, sinkIndex);
    TopicRetention stored = jobState.getDefinition().getRetention(topicId);
    LiveRowOffsets earlier =
        samplesByTopicId.getOrDefault(
            topicId,
            Optional.of(LiveRowOffsets.ofStoredSample(stored))
                .filter(sample::canCompareWith)
                .orElse(isRewriteDue ? LiveRowOffsets.ofUnknownAge(checkedOffsets) : sample));
    List<Integer> partitions = sample.listPrematureDeletions(earlier, checkedOffsets);
    // The earlier sample stays until the job has stored the deletion.
    samplesByTopicId.put(topicId, partitions.isEmpty() ? sample : earlier);
    if (partitions.isEmpty()
        && isClaimHeld(job, sinkIndex)
        && !job.results().get(sinkIndex).hasOtherOwner(topics.getStorage())) {
      retentions.updateTopic(job, sinkIndex, stored, sample, oldestLiveRowMillis);
    }
    return partitions.isEmpty()
        ? Optional.empty()
        : Optional.of(new Deletion(sample.logStartOffsets(), partitions));
  }

  /** Returns the offsets before which the sink's topic has no row that the job still needs. */
  private static List<Long> listCheckedOffsets(JobTopology job, int sinkIndex) {
    ResultTopic topic = job.results().get(sinkIndex);
    if (!topic.rewrittenOffsets().isEmpty()) {
      return topic.rewrittenOffsets();
    }
    // A topic that has replaced a deleted one keeps the start offsets of that one.
    boolean isRecreated = job.repairs().countRebuilds(new TaskId(TaskKind.SINK, sinkIndex, 0)) > 0;
    return isRecreated
        ? Collections.nCopies(topic.startOffsets().size(), 0L)
        : topic.startOffsets();
  }

  private boolean isClaimHeld(JobTopology job, int sinkIndex) {
    JobState stored = clusterState.get().findJob(job.id());
    return stored != null && stored.getDefinition().getClaim(sinkIndex).isHeld();
  }

  private void adjustSettings(JobTopology job, int sinkIndex, boolean isJobInput)
      throws TopicException {
    SinkPlan sink = job.plan().sinks().get(sinkIndex);
    try {
      topics
          .bindToJob(job)
          .adjustCleanupSettings(sink, job.plan().views().get(sink.view()).window(), isJobInput);
    } catch (TopicException failure) {
      if (failure.isTransient()) {
        throw failure;
      }
      LOG.warn("Job {}: {}", job.name(), failure.getMessage());
    }
  }
}
