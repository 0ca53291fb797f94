package dev.braid.server.api;

import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.repair.RepairPlan;
import dev.braid.server.runtime.FatalErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the cleanup settings of running jobs' result topics, and has deleted rows written again
 * once the settings are corrected. It also adopts the topics of jobs that an earlier release has
 * submitted: it corrects their settings once, and stores their owner.
 */
public final class ResultTopicMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ResultTopicMonitor.class);
  private static final long INTERVAL_SECONDS = 2;

  /** Settings that were correct are read again in one of this many rounds. */
  private static final int ROUNDS_PER_CHECK = 15;

  /** Settings that lose rows, and how often the sink had been rebuilt when they were last seen. */
  private record RowLoss(String message, int rebuildCount) {}

  private final CoordinatorAccess access;
  private final TopicAdministrator topics;
  private final ScheduledExecutorService thread;
  private final Map<String, RowLoss> lossesByTopicId = new ConcurrentHashMap<>();
  private long roundCount;

  public ResultTopicMonitor(String nodeId, CoordinatorAccess access, TopicAdministrator topics) {
    this.access = access;
    this.topics = topics;
    thread =
        Executors.newSingleThreadScheduledExecutor(
            FatalErrors.createThreadFactory(nodeId + "-result-topics"));
    var unused =
        thread.scheduleWithFixedDelay(
            this::runRound, INTERVAL_SECONDS, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  /**
   * Returns the explanation if the last check found that Kafka deletes the topic's current rows.
   */
  public Optional<String> findRowLoss(ResultTopic topic) {
    return Optional.ofNullable(lossesByTopicId.get(topic.topicId())).map(RowLoss::message);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  /** Returns whether a job reads {@code topic}, which would stop if the topic were compacted. */
  static boolean isJobInput(ResultTopic topic, List<JobStatus> jobs) {
    return jobs.stream().anyMatch(job -> job.topology().input().topicId().equals(topic.topicId()));
  }

  private void runRound() {
    boolean isCheckDue = ++roundCount % ROUNDS_PER_CHECK == 0;
    try {
      List<JobStatus> jobs = access.submitQuery(Coordinator::listJobs).join();
      lossesByTopicId
          .keySet()
          .retainAll(
              jobs.stream()
                  .flatMap(job -> job.topology().results().stream())
                  .map(ResultTopic::topicId)
                  .collect(Collectors.toSet()));
      for (JobStatus job : jobs) {
        // A sink of a topic without an owner runs only if it has seen no other writer.
        if (job.runningTaskCount() == job.taskCount()) {
          checkJob(job.topology(), jobs, isCheckDue);
        }
      }
    } catch (CompletionException failure) {
      LOG.debug("The coordinator is not ready, or a job has changed during the round", failure);
    }
  }

  private void checkJob(JobTopology job, List<JobStatus> jobs, boolean isCheckDue) {
    List<ResultTopic> results = new ArrayList<>(job.results());
    Map<Integer, Integer> rebuildCounts = new TreeMap<>(job.repairs().rebuildCounts());
    for (int sink = 0; sink < results.size(); sink++) {
      ResultTopic topic = results.get(sink);
      boolean isUnowned = topic.ownerStorage() == null;
      if (!isUnowned && !isCheckDue && !lossesByTopicId.containsKey(topic.topicId())) {
        continue;
      }
      try {
        if (checkSettings(job, sink)) {
          for (int index = 0; index < topic.taskCount(); index++) {
            rebuildCounts.merge(new TaskId(TaskKind.SINK, sink, index).pack(), 1, Integer::sum);
          }
        }
        if (isUnowned) {
          adjustSettings(job, sink, isJobInput(topic, jobs));
          results.set(sink, topic.withOwnerStorage(topics.getStorage()));
        }
      } catch (TopicException failure) {
        LOG.debug("A later round checks the result topics of job {} again", job.name(), failure);
      }
    }
    Repairs repairs = new Repairs(job.repairs().gaps(), rebuildCounts);
    if (!results.equals(job.results()) || !repairs.equals(job.repairs())) {
      RepairPlan plan =
          new RepairPlan(job, job.withRepairs(job.input().topicId(), results, repairs), List.of());
      access
          .<JobTopology>runOperation(
              (coordinator, callback) -> coordinator.repairJob(plan, callback))
          .join();
    }
  }

  /**
   * Records whether the topic's settings lose rows, and returns whether its sink tasks must be
   * rebuilt. That makes them compare every row with the topic. It is due once such settings are
   * corrected, if Kafka has deleted records and no other coordinator has rebuilt the tasks already.
   */
  private boolean checkSettings(JobTopology job, int sinkIndex) throws TopicException {
    SinkPlan sink = job.plan().sinks().get(sinkIndex);
    String topicId = job.results().get(sinkIndex).topicId();
    int rebuildCount = job.repairs().countRebuilds(new TaskId(TaskKind.SINK, sinkIndex, 0));
    Optional<String> message =
        topics.findRowLoss(sink, job.plan().views().get(sink.view()).window());
    if (message.isPresent()) {
      lossesByTopicId.put(topicId, new RowLoss(message.get(), rebuildCount));
      return false;
    }
    RowLoss earlierLoss = lossesByTopicId.get(topicId);
    if (earlierLoss != null
        && earlierLoss.rebuildCount() == rebuildCount
        && topics.hasDeletedRecords(sink)) {
      LOG.info(
          "Job {} will write the rows that Kafka has deleted from topic {} again",
          job.name(),
          sink.topic());
      return true;
    }
    lossesByTopicId.remove(topicId);
    return false;
  }

  private void adjustSettings(JobTopology job, int sinkIndex, boolean isJobInput)
      throws TopicException {
    SinkPlan sink = job.plan().sinks().get(sinkIndex);
    try {
      topics.adjustCleanupSettings(sink, job.plan().views().get(sink.view()).window(), isJobInput);
    } catch (TopicException failure) {
      if (failure.isTransient()) {
        throw failure;
      }
      LOG.warn("Job {}: {}", job.name(), failure.getMessage());
    }
  }
}
