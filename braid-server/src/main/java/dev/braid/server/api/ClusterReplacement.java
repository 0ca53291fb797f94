package dev.braid.server.api;

import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.server.http.HttpException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The part of a repair that moves a job to the Kafka clusters that have replaced its own at all
 * their bootstrap servers.
 */
record ClusterReplacement(JobTopology job, Map<StoredCluster, String> newClusterIds) {
  record StoredCluster(String bootstrapServers, @Nullable String id) {}

  /** Checks the clusters of the failed sources and sinks in {@code reports}. */
  static ClusterReplacement findReplacement(
      TopicAdministrator topics, JobTopology job, List<TaskReport> reports) throws TopicException {
    Map<StoredCluster, String> topicNames = new LinkedHashMap<>();
    for (TaskReport report : reports) {
      boolean hasFailed = report.state() == TaskState.FAILED;
      int stage = report.task().stage();
      if (hasFailed && report.task().kind() == TaskKind.SOURCE) {
        topicNames.put(getInputCluster(job), job.plan().source().topic());
      } else if (hasFailed && report.task().kind() == TaskKind.SINK) {
        topicNames.put(getResultCluster(job, stage), job.plan().sinks().get(stage).topic());
      }
    }
    Map<StoredCluster, String> newClusterIds = new LinkedHashMap<>();
    for (var entry : topicNames.entrySet()) {
      StoredCluster cluster = entry.getKey();
      topics
          .findReplacementClusterId(cluster.bootstrapServers(), entry.getValue(), cluster.id())
          .ifPresent(id -> newClusterIds.put(cluster, id));
    }
    return new ClusterReplacement(job, newClusterIds);
  }

  /** Refuses a replacement with 409 unless {@code acceptsLoss}. */
  void checkAccepted(boolean acceptsLoss) {
    if (acceptsLoss || newClusterIds.isEmpty()) {
      return;
    }
    String replacements =
        newClusterIds.entrySet().stream()
            .map(
                entry ->
                    "Kafka at %s is now cluster %s, but the job uses cluster %s"
                        .formatted(
                            entry.getKey().bootstrapServers(),
                            entry.getValue(),
                            entry.getKey().id()))
            .collect(Collectors.joining("; "));
    throw HttpException.ofConflict(
        "an exact repair is not possible: %s. If the job's cluster will return, repair the job then. If it is lost for good, run `braid repair %s --accept-loss`, which treats its topics as recreated. A recreated input topic also needs --resume-from"
            .formatted(replacements, job.name()));
  }

  /** Returns the indexes of the sinks whose cluster was replaced. */
  List<Integer> listSinks() {
    return job.plan().listActiveSinks().stream()
        .filter(sink -> newClusterIds.containsKey(getResultCluster(job, sink)))
        .toList();
  }

  /** Returns the job with the new cluster ids, and still with its old topic ids. */
  JobTopology adoptClusterIds() {
    List<ResultTopic> results = new ArrayList<>(job.results());
    for (int sink : listSinks()) {
      results.set(
          sink, results.get(sink).withClusterId(newClusterIds.get(getResultCluster(job, sink))));
    }
    String inputClusterId = newClusterIds.get(getInputCluster(job));
    return (inputClusterId == null ? job : job.withInput(job.input().withClusterId(inputClusterId)))
        .withRepairs(job.input().topicId(), List.copyOf(results), job.repairs());
  }

  private static StoredCluster getInputCluster(JobTopology job) {
    SourcePlan source = job.plan().source();
    return new StoredCluster(source.bootstrapServers(), job.input().clusterId());
  }

  private static StoredCluster getResultCluster(JobTopology job, int sinkIndex) {
    SinkPlan sink = job.plan().sinks().get(sinkIndex);
    return new StoredCluster(sink.bootstrapServers(), job.results().get(sinkIndex).clusterId());
  }
}
