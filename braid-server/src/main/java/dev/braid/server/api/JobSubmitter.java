package dev.braid.server.api;

import dev.braid.base.runtime.Callback;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.coordinator.ClusterStatus;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.JobDefaults;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.SinkPlan;
import dev.braid.server.http.HttpException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;

/** Compiles a submitted job, prepares its topics and hands it to the coordinator. */
final class JobSubmitter {
  private static final int MAX_PENDING_SUBMISSIONS = 16;

  private record ClusterSnapshot(ClusterStatus status, List<JobStatus> jobs) {}

  private final CoordinatorAccess access;
  private final TopicAdministrator topics;
  private final FunctionLibrary functions;
  private final Executor executor;
  private final Semaphore permits = new Semaphore(MAX_PENDING_SUBMISSIONS);

  JobSubmitter(
      CoordinatorAccess access,
      TopicAdministrator topics,
      FunctionLibrary functions,
      Executor blockingExecutor) {
    this.functions = functions;
    this.topics = topics;
    this.access = access;
    executor = blockingExecutor;
  }

  CompletableFuture<JobTopology> submitJob(byte[] body) {
    if (!permits.tryAcquire()) {
      throw HttpException.ofUnavailable(MAX_PENDING_SUBMISSIONS + " submissions are pending");
    }
    return access
        .submitQuery(
            coordinator ->
                new ClusterSnapshot(coordinator.getClusterStatus(), coordinator.listJobs()))
        .thenApplyAsync(cluster -> prepareJob(body, cluster), executor)
        .thenCompose(access::runOperation)
        .whenComplete((job, failure) -> permits.release());
  }

  private BiConsumer<Coordinator, Callback<JobTopology>> prepareJob(
      byte[] body, ClusterSnapshot cluster) {
    try {
      SubmitRequest request = SubmitRequest.parseBody(body, functions);
      for (JobStatus job : cluster.jobs()) {
        if (job.topology().name().equals(request.name())
            && job.state() != JobStatus.State.DELETING) {
          JobTopology resumed = checkResumption(request, job);
          return (coordinator, callback) -> coordinator.resumeJob(resumed, callback);
        }
      }
      JobSubmission submission = prepareNewJob(request, cluster);
      return (coordinator, callback) -> coordinator.submitJob(submission, callback);
    } catch (TopicException failure) {
      String message = String.valueOf(failure.getMessage());
      throw failure.isTransient()
          ? HttpException.ofUnavailable(message)
          : HttpException.ofBadRequest(message);
    } catch (IllegalArgumentException invalid) {
      throw HttpException.ofBadRequest(String.valueOf(invalid.getMessage()));
    }
  }

  private static JobTopology checkResumption(SubmitRequest request, JobStatus existing) {
    JobTopology job = existing.topology();
    if (existing.state() != JobStatus.State.CANCELLED) {
      throw HttpException.ofConflict(
          "job '%s' already exists in state %s"
              .formatted(job.name(), Labels.formatEnum(existing.state())));
    }
    int storedCount = job.parallelism().aggregateCount();
    Integer requestedCount = request.aggregateCount();
    if (!request.plan().equals(job.plan())
        || (requestedCount != null && requestedCount != storedCount)) {
      throw HttpException.ofConflict(
          ("the cancelled job '%s' resumes only with its original SQL and parallelism %d;"
                  + " delete its state or choose another name")
              .formatted(job.name(), storedCount));
    }
    return job;
  }

  private JobSubmission prepareNewJob(SubmitRequest request, ClusterSnapshot cluster)
      throws TopicException {
    int workerCount = cluster.status().countActiveWorkers();
    if (workerCount == 0) {
      throw HttpException.ofUnavailable("no worker has joined the cluster");
    }
    InputTopic input = topics.describeInputTopic(request.plan().source());
    Map<String, String> usersByTopicId = describeResultTopicUsers(cluster.jobs());
    usersByTopicId.put(input.topicId(), "this job's source");
    int defaultPartitionCount = JobDefaults.chooseResultPartitionCount(workerCount);
    int maxTaskCount = JobDefaults.chooseSinkTaskCount(workerCount, defaultPartitionCount);
    List<ResultTopic> results = new ArrayList<>();
    for (SinkPlan sink : request.plan().sinks()) {
      ResultTopic topic = topics.prepareResultTopic(sink, defaultPartitionCount, maxTaskCount);
      reserveTopic(sink, topic, usersByTopicId, cluster.status().clusterId());
      results.add(topic);
    }
    Integer aggregateCount = request.aggregateCount();
    if (aggregateCount == null) {
      int partitionCount =
          results.isEmpty() ? defaultPartitionCount : results.get(0).startOffsets().size();
      aggregateCount =
          JobDefaults.chooseAggregateCount(cluster.status().countActiveLoops(), partitionCount);
    }
    return new JobSubmission(
        request.name(),
        request.plan(),
        Parallelism.ofAggregateCount(aggregateCount),
        HotKeyPolicy.DEFAULT,
        input,
        results);
  }

  private static Map<String, String> describeResultTopicUsers(List<JobStatus> jobs) {
    Map<String, String> usersByTopicId = new HashMap<>();
    for (JobStatus job : jobs) {
      for (ResultTopic topic : job.topology().results()) {
        usersByTopicId.put(topic.topicId(), "job '" + job.topology().name() + "'");
      }
    }
    return usersByTopicId;
  }

  /**
   * A new sink starts at version 1, which would break P2 for the consumers of a used topic. They
   * remember versions whose records Kafka has deleted, too.
   */
  private void reserveTopic(
      SinkPlan sink, ResultTopic topic, Map<String, String> usersByTopicId, long clusterId)
      throws TopicException {
    String user = usersByTopicId.put(topic.topicId(), "sink '" + sink.name() + "'");
    String conflict;
    if (user != null) {
      conflict = "belongs to " + user;
    } else if (topic.startOffsets().stream().anyMatch(offset -> offset > 0)) {
      conflict = "already holds records or has held some";
    } else if (!topics.tryReserveResultTopic(sink, topic, clusterId)) {
      conflict = "is reserved by another Braid cluster";
    } else {
      return;
    }
    throw HttpException.ofConflict(
        "result topic '%s' of sink '%s' %s, and a new sink would lower its rows' versions; use a new topic"
            .formatted(sink.topic(), sink.name(), conflict));
  }
}
