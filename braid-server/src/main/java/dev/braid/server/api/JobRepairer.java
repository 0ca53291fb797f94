package dev.braid.server.api;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.repair.RepairPlan;
import dev.braid.core.repair.RepairPlanner;
import dev.braid.core.repair.ResumeOffsets;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Repairs the failed tasks of a job. A repair that loses records needs {@code accept_loss}, and one
 * that writes to the result topics of another cluster needs {@code take_over}.
 *
 * @param executor runs the blocking calls to Kafka
 */
record JobRepairer(CoordinatorAccess access, TopicAdministrator topics, Executor executor) {
  private static final int MAX_GAPS_IN_MESSAGE = 8;

  /** How long a repair waits for the checkpoints that a skip needs. */
  private static final long CHECKPOINT_TIMEOUT_MILLIS = 10_000;

  private static final long POLL_INTERVAL_MILLIS = 200;

  /** {@code epoch} is the one that has failed. */
  private record TaskRepair(String task, int epoch, String action) {}

  private record RepairReport(List<TaskRepair> tasks, List<GapReport> gaps) {}

  CompletableFuture<Response> repairJob(JobTopology job, Request request) {
    boolean acceptsLoss = request.getBooleanParameter("accept_loss");
    boolean takesOver = request.getBooleanParameter("take_over");
    ResumeOffsets resumeOffsets = parseResumeOffsets(request);
    return waitForSavedHeads(job, CHECKPOINT_TIMEOUT_MILLIS)
        .thenCombineAsync(
            access.submitQuery(
                coordinator -> coordinator.getClusterState().getHeader().clusterId()),
            (failures, clusterId) ->
                planRepair(job, failures, clusterId, takesOver, acceptsLoss, resumeOffsets),
            executor)
        .thenCompose(plan -> applyPlan(plan, acceptsLoss));
  }

  private static ResumeOffsets parseResumeOffsets(Request request) {
    String text = request.findParameter("resume_from");
    try {
      return text == null ? ResumeOffsets.UNSTATED : ResumeOffsets.parseOffsets(text);
    } catch (IllegalArgumentException malformed) {
      throw HttpException.ofBadRequest("resume_from " + malformed.getMessage());
    }
  }

  /** Returns the job's failures once each skip is possible, or after {@code timeoutMillis}. */
  private CompletableFuture<List<TaskReport>> waitForSavedHeads(
      JobTopology job, long timeoutMillis) {
    return access
        .submitQuery(coordinator -> coordinator.getQueries().listFailures(job.name()))
        .thenCompose(
            failures ->
                timeoutMillis <= 0 || !RepairPlanner.hasUnsavedHead(failures)
                    ? CompletableFuture.completedFuture(failures)
                    : CompletableFuture.supplyAsync(
                            () -> timeoutMillis - POLL_INTERVAL_MILLIS,
                            CompletableFuture.delayedExecutor(
                                POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS))
                        .thenCompose(remainingMillis -> waitForSavedHeads(job, remainingMillis)));
  }

  private RepairPlan planRepair(
      JobTopology job,
      List<TaskReport> failures,
      long clusterId,
      boolean takesOver,
      boolean acceptsLoss,
      ResumeOffsets resumeOffsets) {
    boolean takesOverGroup =
        failures.isEmpty() && takesOver && job.plan().listActiveSinks().isEmpty();
    if (takesOverGroup) {
      clearGroupSignatures(job);
    }
    if (failures.isEmpty()
        && takesOver
        && (takesOverGroup || job.input().hasOtherGroupOwner(topics.getStorage()))
        && job.listActiveResults().stream()
            .noneMatch(topic -> topic.hasOtherOwner(topics.getStorage()))) {
      return new RepairPlan(job, job.withGroupOwnerStorage(topics.getStorage()), failures);
    }
    if (failures.isEmpty()) {
      throw HttpException.ofConflict("job '" + job.name() + "' has no failed task");
    }
    try {
      ClusterReplacement replacement = ClusterReplacement.findReplacement(topics, job, failures);
      replacement.checkAccepted(acceptsLoss);
      JobTopology adopted = replacement.adoptClusterIds();
      RepairPlan plan =
          new JobRepairer(access, topics.bindToJob(adopted), executor)
              .planTaskRepairs(
                  adopted, failures, replacement.listSinks(), clusterId, takesOver, resumeOffsets);
      return new RepairPlan(job, plan.repairedJob(), plan.failures(), plan.claimsBySink());
    } catch (TopicException failure) {
      String message = String.valueOf(failure.getMessage());
      throw failure.isTransient()
          ? HttpException.ofUnavailable(message)
          : HttpException.ofConflict(message);
    } catch (IllegalArgumentException refusal) {
      throw HttpException.ofConflict(String.valueOf(refusal.getMessage()));
    }
  }

  /** A job that Kafka refuses this commits no offsets either, so only an outage fails it. */
  private void clearGroupSignatures(JobTopology job) {
    try {
      topics.clearGroupSignatures(job);
    } catch (TopicException failure) {
      if (failure.isTransient()) {
        throw HttpException.ofUnavailable(String.valueOf(failure.getMessage()));
      }
    }
  }

  /** {@code movedSinks} are the indexes of the sinks whose Kafka cluster was replaced. */
  private RepairPlan planTaskRepairs(
      JobTopology job,
      List<TaskReport> failures,
      List<Integer> movedSinks,
      long clusterId,
      boolean takesOver,
      ResumeOffsets resumeOffsets)
      throws TopicException {
    ResultTopicTakeover takeover = new ResultTopicTakeover(access, topics, job, failures);
    Map<Integer, TopicClaim> claimsBySink = takeover.planClaims(takesOver);
    Map<Integer, String> newTopicIds = new TreeMap<>();
    Set<Integer> sinksWithoutTopic = new TreeSet<>(movedSinks);
    sinksWithoutTopic.addAll(RepairPlanner.listSinksWithoutTopic(failures));
    for (int sink : sinksWithoutTopic) {
      newTopicIds.put(sink, prepareResultTopic(job, sink, clusterId));
    }
    return takeover.assignOwners(
        claimsBySink,
        RepairPlanner.planRepair(
            job,
            clearRevertedTruncations(job, failures),
            topics.captureTopics(job.plan().source(), newTopicIds),
            resumeOffsets,
            System.currentTimeMillis()));
  }

  /**
   * A source needs only a restart if a replica with its truncated records has been elected since.
   */
  private List<TaskReport> clearRevertedTruncations(JobTopology job, List<TaskReport> failures)
      throws TopicException {
    List<TaskReport> reports = new ArrayList<>();
    for (TaskReport failure : failures) {
      Diagnosis diagnosis = failure.diagnosis();
      boolean isReverted =
          failure.task().kind() == TaskKind.SOURCE
              && diagnosis.kind() == Diagnosis.Kind.TRUNCATED
              && JobOffsets.toKafkaOffset(diagnosis.toOffset()) < diagnosis.lastRead().offset()
              && topics.hasInputPosition(job, failure.task().index(), diagnosis.lastRead());
      reports.add(
          isReverted
              ? new TaskReport(
                  failure.jobId(),
                  failure.task(),
                  failure.epoch(),
                  failure.state(),
                  failure.restoredBytes(),
                  failure.cause())
              : failure);
    }
    return reports;
  }

  /** Returns the id of an empty topic with the deleted one's name and partition count. */
  private String prepareResultTopic(JobTopology job, int sinkIndex, long clusterId)
      throws TopicException {
    SinkPlan sink = job.plan().sinks().get(sinkIndex);
    ResultTopic stored = job.results().get(sinkIndex);
    if (job.plan().deduplicates()) {
      throw HttpException.ofConflict(
          "result topic '%s' was deleted or changed, and a view with DISTINCT ON keeps no record that it could write again; start a new job"
              .formatted(sink.topic()));
    }
    int partitionCount = stored.startOffsets().size();
    ResultTopic topic =
        topics.prepareViewTopic(
            job.plan().source(),
            job.plan().views().get(sink.view()),
            sink,
            partitionCount,
            stored.taskCount());
    boolean hasSamePartitions = topic.startOffsets().size() == partitionCount;
    if (hasSamePartitions && topic.topicId().equals(stored.topicId())) {
      return stored.topicId();
    }
    if (!topic.startOffsets().equals(Collections.nCopies(partitionCount, 0L))
        || !topics.tryReserveResultTopic(sink, topic, clusterId)) {
      throw HttpException.ofConflict(
          "result topic '%s' %s, but sink '%s' needs an unused one with %d partitions; delete the topic, and the repair creates it"
              .formatted(
                  sink.topic(),
                  hasSamePartitions
                      ? "has had another writer"
                      : "has " + topic.startOffsets().size() + " partitions",
                  sink.name(),
                  partitionCount));
    }
    return topic.topicId();
  }

  private CompletableFuture<Response> applyPlan(RepairPlan plan, boolean acceptsLoss) {
    JobTopology job = plan.job();
    List<GapReport> gaps = GapReport.describeGaps(job, plan.listNewGaps());
    if (!gaps.isEmpty() && !acceptsLoss) {
      throw HttpException.ofConflict(describeRefusal(job, plan.listNewGaps()));
    }
    List<TaskRepair> tasks =
        plan.failures().stream()
            .map(
                failure ->
                    new TaskRepair(
                        job.getTaskName(failure.task()),
                        failure.epoch(),
                        Labels.formatEnum(plan.getAction(failure.task()))))
            .toList();
    return access
        .<JobTopology>runOperation(
            (coordinator, callback) -> coordinator.getCommands().repairJob(plan, callback))
        .thenApply(
            repaired ->
                Response.ofJson(HttpResponseStatus.ACCEPTED, new RepairReport(tasks, gaps)));
  }

  private static String describeRefusal(JobTopology job, List<AcceptedGap> gaps) {
    String losses =
        gaps.stream()
            .limit(MAX_GAPS_IN_MESSAGE)
            .map(
                gap ->
                    "%.200s would lose%s %s"
                        .formatted(
                            String.join(", ", GapReport.describeGap(job, gap).tasks()),
                            gap.cause() == Diagnosis.Kind.EXPIRY_LOST || gap.resultLoss() != null
                                ? ""
                                : ", of " + job.formatPartition(gap.source().index()) + ",",
                            gap.describeLoss(job)))
            .collect(Collectors.joining("; "));
    return "an exact repair is not possible: %s%s. To accept that, run `braid repair %s --accept-loss`"
        .formatted(losses, gaps.size() > MAX_GAPS_IN_MESSAGE ? "; and more" : "", job.name());
  }
}
