package dev.braid.server.api;

import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.connectors.kafka.claim.ClaimIds;
import dev.braid.connectors.kafka.claim.ClaimProtocol;
import dev.braid.connectors.kafka.claim.ClaimProtocol.StoredClaim;
import dev.braid.connectors.kafka.claim.TransactionalIds;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.plan.SinkPlan;
import dev.braid.server.runtime.FatalErrors;
import dev.braid.server.runtime.PeriodicThread;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Runs the {@link ClaimProtocol} for the sinks of all jobs, cancelled ones too, and stores its
 * decisions. Each Kafka cluster has its own thread, so that an outage of one delays no answer in
 * another.
 */
public final class TopicClaimKeeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TopicClaimKeeper.class);
  private static final long INTERVAL_MILLIS = ClaimProtocol.ROUND_INTERVAL.toMillis();
  private static final long ACQUISITION_RETRY_MILLIS = 5000;

  /** {@code id} is null for a job of an earlier release that has not stored it yet. */
  private record KafkaCluster(String bootstrapServers, @Nullable String id) {}

  private record ClaimedSink(
      KafkaCluster cluster, SinkPlan plan, ResultTopic topic, StoredClaim stored) {}

  private final CoordinatorAccess access;
  private final Supplier<ClusterState> clusterState;
  private final TopicAdministrator topics;
  private final PeriodicThread timer;
  private final ExecutorService threads;
  private final Set<KafkaCluster> servedClusters = ConcurrentHashMap.newKeySet();

  /** The claims whose next generation this coordinator has acquired, but not stored yet. */
  private final Set<StoredClaim> acquiredClaims = ConcurrentHashMap.newKeySet();

  /** The topics whose reservation this coordinator has checked, or is checking. */
  private final Set<String> reservedTopicIds = ConcurrentHashMap.newKeySet();

  public TopicClaimKeeper(
      String nodeId,
      CoordinatorAccess access,
      Supplier<ClusterState> clusterState,
      TopicAdministrator topics) {
    this.access = access;
    this.clusterState = clusterState;
    this.topics = topics;
    threads = Executors.newCachedThreadPool(FatalErrors.createThreadFactory(nodeId + "-claims"));
    timer = new PeriodicThread(nodeId + "-claim-timer");
    timer.repeatAction(ClaimProtocol.ROUND_INTERVAL, this::startMissingThreads);
  }

  @Override
  public void close() {
    timer.close();
    threads.shutdownNow();
  }

  private void startMissingThreads() {
    List<ClaimedSink> sinks = listSinks();
    reservedTopicIds.retainAll(
        sinks.stream().map(sink -> sink.topic().topicId()).collect(Collectors.toSet()));
    for (ClaimedSink sink : sinks) {
      if (servedClusters.add(sink.cluster())) {
        threads.execute(() -> serveKafkaCluster(sink));
      }
    }
  }

  /** Returns after a failure, or once no sink uses the Kafka cluster of {@code firstSink}. */
  private void serveKafkaCluster(ClaimedSink firstSink) {
    KafkaCluster cluster = firstSink.cluster();
    String servers = cluster.bootstrapServers();
    try (TransactionalIds kafka =
        topics.bindToCluster(servers, cluster.id()).openTransactionalIds(firstSink.plan())) {
      ClaimProtocol protocol = new ClaimProtocol(kafka);
      for (List<StoredClaim> claims = listClaims(cluster);
          !claims.isEmpty();
          claims = listClaims(cluster)) {
        if (reachesMajority()) {
          for (var change :
              protocol
                  .runRound(
                      claims.stream().filter(stored -> !acquiredClaims.contains(stored)).toList())
                  .entrySet()) {
            if (change.getValue().isHeld()) {
              acquiredClaims.add(change.getKey());
              threads.execute(
                  () -> completeAcquisition(cluster, change.getKey(), change.getValue()));
            } else {
              storeClaim(change.getKey(), change.getValue());
            }
          }
          claims.forEach(this::maybeRemoveRequiredOffsets);
          startMissingReservations(cluster);
        }
        Thread.sleep(INTERVAL_MILLIS);
      }
    } catch (TopicException | CompletionException failure) {
      boolean delaysSinks =
          listClaims(cluster).stream().anyMatch(stored -> !stored.claim().isHeld());
      LOG.atLevel(delaysSinks ? Level.WARN : Level.DEBUG)
          .log(
              "The claims to result topics at {} will be checked again: {}",
              servers,
              failure.getMessage());
    } catch (InterruptedException | RejectedExecutionException stopping) {
      Thread.currentThread().interrupt();
    } finally {
      servedClusters.remove(cluster);
    }
  }

  private void startMissingReservations(KafkaCluster cluster) {
    List<ClaimedSink> sinks = new ArrayList<>();
    for (ClaimedSink sink : listSinks()) {
      if (sink.cluster().equals(cluster)
          && sink.stored().claim().isHeld()
          && reservedTopicIds.add(sink.topic().topicId())) {
        sinks.add(sink);
      }
    }
    if (!sinks.isEmpty()) {
      threads.execute(() -> sinks.forEach(this::reserveTopic));
    }
  }

  private void reserveTopic(ClaimedSink sink) {
    try {
      topics.reserveStoredResultTopic(sink.plan(), sink.topic(), clusterState.get().getClusterId());
    } catch (TopicException failure) {
      LOG.debug("Cannot check the reservation of result topic {}", sink.plan().topic(), failure);
      if (failure.isTransient()) {
        reservedTopicIds.remove(sink.topic().topicId());
      }
    }
  }

  /** Runs on its own thread, because the job's input may be in a Kafka cluster that is down. */
  private void completeAcquisition(KafkaCluster cluster, StoredClaim stored, TopicClaim claim) {
    try {
      while (listClaims(cluster).contains(stored)) {
        try {
          storeClaim(stored, addRequiredOffsets(stored, claim));
          return;
        } catch (TopicException | CompletionException failure) {
          LOG.warn(
              "The acquisition of claim {} will be retried: {}",
              stored.ids().prefix(),
              failure.getMessage());
          Thread.sleep(ACQUISITION_RETRY_MILLIS);
        }
      }
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    } finally {
      acquiredClaims.remove(stored);
    }
  }

  /** An isolated coordinator may have been replaced, and would then answer its own successors. */
  private boolean reachesMajority() {
    return access.submitQuery(Coordinator::reachesMajority).exceptionally(notReady -> false).join();
  }

  /**
   * The previous holder of an acquired claim may have published all of the present input. Its sinks
   * are fenced before the offsets are read, and the claim's lock denies them new producers.
   */
  private TopicClaim addRequiredOffsets(StoredClaim stored, TopicClaim claim)
      throws TopicException, InterruptedException {
    JobState job = clusterState.get().findJob(stored.jobId());
    if (job == null) {
      return claim;
    }
    JobTopology topology = job.getTopology();
    if (!stored.isFromEarlierRelease() && areSinkTasksRunning(topology, stored.sinkIndex())) {
      return claim.withRequiredOffsets(stored.claim().requiredOffsets());
    }
    topics.fenceSinkProducers(topology, stored.sinkIndex());
    int view = topology.plan().sinks().get(stored.sinkIndex()).view();
    JobTopology group = topology.selectGroup(topology.findGroup(view));
    List<Long> kafkaOffsets = topics.listStableInputOffsets(topology);
    return claim.withRequiredOffsets(
        IntStream.range(0, kafkaOffsets.size())
            .mapToObj(
                partition ->
                    JobOffsets.fromKafkaOffset(
                        new PartitionGaps(group, partition).getGeneration(),
                        kafkaOffsets.get(partition)))
            .toList());
  }

  /**
   * No sink task starts while its claim is contested. So if all of them run, they have outlived the
   * replaced coordinators, and the previous holder was this cluster.
   */
  private boolean areSinkTasksRunning(JobTopology job, int sinkIndex) {
    return access
            .submitQuery(coordinator -> coordinator.getQueries().listTasks(job.name()))
            .join()
            .stream()
            .filter(
                status ->
                    status.task().kind() == TaskKind.SINK
                        && status.task().stage() == sinkIndex
                        && status.state() == TaskState.RUNNING)
            .count()
        == job.results().get(sinkIndex).taskCount();
  }

  /** Once the job has caught up, the sources' heads cover those offsets (R7). */
  private void maybeRemoveRequiredOffsets(StoredClaim stored) {
    JobState job = clusterState.get().findJob(stored.jobId());
    if (job == null || !job.isReadingInput() || stored.claim().requiredOffsets().isEmpty()) {
      return;
    }
    String jobName = job.getTopology().name();
    boolean hasCaughtUp =
        access
            .submitQuery(coordinator -> coordinator.getQueries().listTasks(jobName))
            .join()
            .stream()
            .allMatch(task -> task.state() == TaskState.RUNNING);
    if (hasCaughtUp) {
      storeClaim(stored, stored.claim().withRequiredOffsets(List.of()));
    }
  }

  private void storeClaim(StoredClaim stored, TopicClaim replacement) {
    TopicClaim result =
        access
            .<TopicClaim>runOperation(
                (coordinator, callback) ->
                    coordinator
                        .getCommands()
                        .replaceClaim(
                            stored.jobId(),
                            stored.sinkIndex(),
                            stored.claim(),
                            replacement,
                            callback))
            .join();
    LOG.info(
        "Claim {} is {} in generation {}",
        stored.ids().prefix(),
        result.state(),
        result.generation());
  }

  private List<StoredClaim> listClaims(KafkaCluster cluster) {
    return listSinks().stream()
        .filter(sink -> sink.cluster().equals(cluster))
        .map(ClaimedSink::stored)
        .toList();
  }

  /** Leaves out the sinks whose topic is known to belong to another cluster. */
  private List<ClaimedSink> listSinks() {
    List<ClaimedSink> sinks = new ArrayList<>();
    ClusterState state = clusterState.get();
    for (JobState job : state.getJobs()) {
      JobTopology topology = job.getTopology();
      for (int index : topology.plan().listActiveSinks()) {
        ResultTopic topic = topology.results().get(index);
        TopicClaim claim = job.getDefinition().getClaim(index);
        if (!claim.isLost() && !topic.hasOtherOwner(topics.getStorage())) {
          SinkPlan sink = topology.plan().sinks().get(index);
          sinks.add(
              new ClaimedSink(
                  new KafkaCluster(sink.bootstrapServers(), topic.clusterId()),
                  sink,
                  topic,
                  new StoredClaim(
                      job.getId(),
                      index,
                      ClaimIds.ofSink(topology, index),
                      claim,
                      topic.ownerStorage() == null)));
        }
      }
    }
    return sinks;
  }
}
