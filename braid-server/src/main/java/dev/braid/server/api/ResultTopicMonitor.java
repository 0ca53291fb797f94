package dev.braid.server.api;

import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.repair.RepairPlan;
import dev.braid.server.runtime.FatalErrors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the cleanup settings of running jobs' result topics. It also adopts the topics of jobs
 * that an earlier release has submitted: it corrects their settings once, and stores their owner.
 */
public final class ResultTopicMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ResultTopicMonitor.class);
  private static final long INTERVAL_SECONDS = 2;

  /** The settings of an adopted topic are read in one of this many rounds. */
  private static final int ROUNDS_PER_CHECK = 15;

  private final CoordinatorAccess access;
  private final TopicAdministrator topics;
  private final ScheduledExecutorService thread;
  private volatile Map<String, String> lossesByTopicId = Map.of();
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
    return Optional.ofNullable(lossesByTopicId.get(topic.topicId()));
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
    try {
      List<JobStatus> jobs = access.submitQuery(Coordinator::listJobs).join();
      for (JobStatus job : jobs) {
        // A sink of a topic without an owner runs only if it has seen no other writer.
        if (job.runningTaskCount() == job.taskCount()) {
          adoptTopics(job.topology(), jobs);
        }
      }
      if (++roundCount % ROUNDS_PER_CHECK == 0) {
        checkSettings(jobs);
      }
    } catch (CompletionException failure) {
      LOG.debug("The coordinator is not ready, or a job has changed during the round", failure);
    }
  }

  private void adoptTopics(JobTopology job, List<JobStatus> jobs) {
    List<ResultTopic> results = new ArrayList<>(job.results());
    for (int index = 0; index < results.size(); index++) {
      ResultTopic topic = results.get(index);
      if (topic.ownerStorage() == null && tryAdjustSettings(job, index, isJobInput(topic, jobs))) {
        results.set(index, topic.withOwnerStorage(topics.getStorage()));
      }
    }
    if (!results.equals(job.results())) {
      RepairPlan plan =
          new RepairPlan(
              job, job.withRepairs(job.input().topicId(), results, job.repairs()), List.of());
      access
          .<JobTopology>runOperation(
              (coordinator, callback) -> coordinator.repairJob(plan, callback))
          .join();
    }
  }

  private boolean tryAdjustSettings(JobTopology job, int sinkIndex, boolean isJobInput) {
    SinkPlan sink = job.plan().sinks().get(sinkIndex);
    try {
      topics.adjustCleanupSettings(sink, job.plan().views().get(sink.view()).window(), isJobInput);
      return true;
    } catch (TopicException failure) {
      LOG.warn("Job {}: {}", job.name(), failure.getMessage());
      return !failure.isTransient();
    }
  }

  private void checkSettings(List<JobStatus> jobs) {
    Map<String, String> losses = new HashMap<>();
    for (JobStatus status : jobs) {
      JobTopology job = status.topology();
      for (int index = 0; status.runningTaskCount() > 0 && index < job.results().size(); index++) {
        ResultTopic topic = job.results().get(index);
        SinkPlan sink = job.plan().sinks().get(index);
        readRowLoss(topic, sink, job.plan().views().get(sink.view()))
            .ifPresent(loss -> losses.put(topic.topicId(), loss));
      }
    }
    lossesByTopicId = losses;
  }

  private Optional<String> readRowLoss(ResultTopic topic, SinkPlan sink, ViewPlan view) {
    try {
      return topics.findRowLoss(sink, view.window());
    } catch (TopicException failure) {
      LOG.debug("Cannot read the settings of topic {}", sink.topic(), failure);
      return findRowLoss(topic);
    }
  }
}
