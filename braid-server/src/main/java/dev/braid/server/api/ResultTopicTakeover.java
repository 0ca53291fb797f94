package dev.braid.server.api;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.connectors.kafka.claim.ClaimIds;
import dev.braid.connectors.kafka.claim.ClaimProtocol;
import dev.braid.connectors.kafka.claim.TransactionalIds;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.repair.RepairPlan;
import dev.braid.server.http.HttpException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The part of a repair that makes this cluster's store the owner of a job's result topics. */
record ResultTopicTakeover(
    CoordinatorAccess access,
    TopicAdministrator topics,
    JobTopology job,
    List<TaskReport> failures) {
  private static final Duration WATCH_DURATION = Duration.ofSeconds(3);

  /**
   * The values that change while another cluster uses a sink's topic.
   *
   * @param generation the claim's last generation that has had a holder
   * @param endOffsets those of the stopped tasks' partitions
   */
  private record Activity(int generation, Optional<?> renewal, List<Long> endOffsets) {}

  /**
   * Returns the claims of the stopped sinks, for the coordinators to acquire. Refuses with 409
   * unless the operator asks for it and the other cluster has stopped.
   */
  Map<Integer, TopicClaim> planClaims(boolean isRequested) throws TopicException {
    List<TaskId> stoppedTasks = listStoppedTasks();
    if (stoppedTasks.isEmpty()) {
      return Map.of();
    }
    if (!isRequested) {
      throw HttpException.ofConflict(
          "the result topics of job '%s' belong to another cluster. If that cluster is gone for good, run `braid repair %s --take-over`"
              .formatted(job.name(), job.name()));
    }
    Map<Integer, Activity> earlier = sampleActivity(stoppedTasks);
    waitForWrites();
    sampleActivity(stoppedTasks)
        .forEach(
            (sinkIndex, later) -> {
              if (!later.equals(earlier.get(sinkIndex))) {
                throw HttpException.ofConflict(
                    "another cluster still writes to result topic '%s'; stop it before this one takes over"
                        .formatted(job.plan().sinks().get(sinkIndex).topic()));
              }
            });
    Map<Integer, TopicClaim> claimsBySink = new TreeMap<>();
    earlier.forEach(
        (sinkIndex, activity) ->
            claimsBySink.put(
                sinkIndex, new TopicClaim(activity.generation(), TopicClaim.State.UNVERIFIED)));
    return claimsBySink;
  }

  /**
   * Returns {@code plan} with {@code claimsBySink}, and with this store as the owner of the topics
   * that it takes or creates. The sinks will compare their rows with the topics that it takes.
   */
  RepairPlan assignOwners(Map<Integer, TopicClaim> claimsBySink, RepairPlan plan)
      throws TopicException {
    boolean takesOver = !listStoppedTasks().isEmpty();
    JobTopology repaired =
        takesOver
            ? plan.repairedJob().withGroupOwnerStorage(topics.getStorage())
            : plan.repairedJob();
    List<ResultTopic> results =
        repaired.results().stream()
            .map(
                topic ->
                    takesOver || !job.results().contains(topic)
                        ? topic.withOwnerStorage(topics.getStorage())
                        : topic)
            .collect(Collectors.toCollection(ArrayList::new));
    for (int sinkIndex : claimsBySink.keySet()) {
      List<Long> endOffsets = topics.listEndOffsets(repaired.plan().sinks().get(sinkIndex));
      int generation = repaired.repairs().countRebuilds(new TaskId(TaskKind.SINK, sinkIndex, 0));
      results.set(sinkIndex, results.get(sinkIndex).withTakeover(endOffsets, generation));
    }
    return new RepairPlan(
        job,
        repaired.withRepairs(repaired.input().topicId(), List.copyOf(results), repaired.repairs()),
        plan.failures(),
        claimsBySink);
  }

  private List<TaskId> listStoppedTasks() {
    return failures.stream()
        .filter(failure -> failure.diagnosis().kind() == Diagnosis.Kind.TOPIC_IN_USE)
        .map(TaskReport::task)
        .toList();
  }

  /** Returns the activity by sink index, and challenges the holders of the claims. */
  private Map<Integer, Activity> sampleActivity(List<TaskId> stoppedTasks) throws TopicException {
    Map<Integer, Activity> activities = new TreeMap<>();
    for (int sinkIndex : stoppedTasks.stream().map(TaskId::stage).distinct().toList()) {
      SinkPlan sink = job.plan().sinks().get(sinkIndex);
      ResultTopic topic = job.results().get(sinkIndex);
      List<Long> endOffsets = topics.listEndOffsets(sink);
      ClaimIds ids = ClaimIds.ofSink(job, sinkIndex);
      TopicClaim claim = readClaim(sinkIndex);
      boolean answersItself = claim.isHeld() && !topic.hasOtherOwner(topics.getStorage());
      try (TransactionalIds kafka = topics.openTransactionalIds(sink)) {
        ClaimProtocol protocol = new ClaimProtocol(kafka);
        int generation = protocol.findLastHeldGeneration(ids, claim.generation());
        activities.put(
            sinkIndex,
            new Activity(
                generation,
                answersItself ? Optional.empty() : protocol.challengeHolder(ids, generation),
                stoppedTasks.stream()
                    .filter(task -> task.stage() == sinkIndex)
                    .flatMapToInt(task -> Arrays.stream(topic.listPartitions(task.index())))
                    .filter(partition -> partition < endOffsets.size())
                    .mapToObj(endOffsets::get)
                    .toList()));
      }
    }
    return activities;
  }

  private TopicClaim readClaim(int sinkIndex) {
    JobState stored = access.submitQuery(Coordinator::getClusterState).join().findJob(job.id());
    if (stored == null) {
      throw HttpException.ofNotFound("job '" + job.name() + "' was deleted");
    }
    return stored.getDefinition().getClaim(sinkIndex);
  }

  private static void waitForWrites() {
    try {
      Thread.sleep(WATCH_DURATION.toMillis());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw HttpException.ofUnavailable("the coordinator is stopping");
    }
  }
}
