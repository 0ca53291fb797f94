package dev.braid.connectors.kafka.topic;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;
import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.core.connector.PartitionOffsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.FencedLeaderEpochException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to read the offsets of partitions that have the same leader, and then to confirm that
 * leader with their replicas. The second step also shows that the topic was not recreated.
 */
final class OffsetRound {
  /** How long a silent replica, and then a silent controller, can delay the offsets. */
  private static final long REPLICA_WAIT_NANOS = Duration.ofMillis(200).toNanos();

  /** Kafka replaces an isolated leader only after a session timeout, of 9 s by default. */
  private static final Duration MAX_METADATA_AGE = Duration.ofSeconds(4);

  private final class Query {
    final PartitionState state;
    final LeaderConfirmation confirmation;
    final CompletableFuture<PartitionOffsets> result;
    final Set<Integer> answeringIds = new HashSet<>();

    /** The start, stable and end offsets, in the order of their requests. */
    final List<Long> offsets = new ArrayList<>();

    Query(PartitionState state, CompletableFuture<PartitionOffsets> result) {
      this.state = state;
      this.confirmation =
          new LeaderConfirmation(
              state.leaderId(),
              state.leaderEpoch(),
              minInSyncReplicas,
              () -> checkFreshness(answeringIds));
      this.result = result;
    }
  }

  private final ClientThread client;
  private final TopicMetadata metadata;
  private final Node leader;
  private final int minInSyncReplicas;
  private final Map<Integer, Query> queries = new HashMap<>();
  private final long startNanos = System.nanoTime();

  /** Completes when the brokers that are no replicas have answered, if they were asked. */
  private @Nullable CompletableFuture<?> nonReplicaReports;

  OffsetRound(ClientThread client, TopicMetadata metadata, Node leader, int minInSyncReplicas) {
    this.client = client;
    this.metadata = metadata;
    this.leader = leader;
    this.minInSyncReplicas = minInSyncReplicas;
  }

  void addPartition(int partition, CompletableFuture<PartitionOffsets> result) {
    queries.put(partition, new Query(metadata.getPartition(partition), result));
  }

  void startRequests() {
    metadata.prepareFreshnessCheck(leader);
    Futures.handleOutcome(
        listOffsets(EARLIEST_TIMESTAMP, READ_UNCOMMITTED)
            .thenCompose(ignored -> listOffsets(LATEST_TIMESTAMP, READ_COMMITTED))
            .thenCompose(ignored -> listOffsets(LATEST_TIMESTAMP, READ_UNCOMMITTED))
            .thenCompose(ignored -> queryReplicas()),
        ignored -> queries.forEach(this::failUnconfirmedQuery),
        failure -> queries.values().forEach(query -> query.result.completeExceptionally(failure)));
  }

  /** A new leader refuses the latest offset until it has reached its predecessor's (KIP-207). */
  private CompletableFuture<Void> listOffsets(long timestamp, IsolationLevel isolation) {
    ListOffsetsTopic topic = new ListOffsetsTopic().setName(metadata.getTopic().name());
    queries.forEach(
        (partition, query) ->
            topic
                .partitions()
                .add(
                    new ListOffsetsPartition()
                        .setPartitionIndex(partition)
                        .setCurrentLeaderEpoch(query.state.leaderEpoch())
                        .setTimestamp(timestamp)));
    ListOffsetsRequest.Builder request =
        ListOffsetsRequest.Builder.forConsumer(/* requireTimestamp= */ true, isolation)
            .setTargetTimes(List.of(topic))
            .setTimeoutMs(REQUEST_TIMEOUT_MILLIS);
    return client
        .sendRequest(leader, request, ListOffsetsResponse.class, REQUEST_TIMEOUT_MILLIS)
        .thenAccept(response -> response.topics().get(0).partitions().forEach(this::addOffset));
  }

  private void addOffset(ListOffsetsPartitionResponse response) {
    Query query = queries.get(response.partitionIndex());
    if (query == null) {
      return;
    }
    try {
      Futures.checkErrorCode(response.errorCode(), metadata.getTopic());
      query.offsets.add(response.offset());
    } catch (RuntimeException failure) {
      query.result.completeExceptionally(failure);
    }
  }

  /**
   * A replica that fails to answer, or does not know the topic, only withholds its confirmation.
   */
  private CompletableFuture<Void> queryReplicas() {
    client.scheduleAction(REPLICA_WAIT_NANOS, this::stopWaiting);
    return queryBrokers(PartitionState::replicaIds)
        .thenRun(this::stopWaiting)
        .thenCompose(
            ignored ->
                nonReplicaReports == null
                    ? CompletableFuture.completedFuture(null)
                    : nonReplicaReports
                        .thenRun(this::stopWaiting)
                        .thenCompose(unused -> waitForController()));
  }

  private CompletableFuture<Void> waitForController() {
    return CompletableFuture.anyOf(
            metadata.getLastFreshnessRequest(leader), client.startDelay(REPLICA_WAIT_NANOS))
        .thenRun(this::stopWaiting);
  }

  /** If the replicas are not enough, the other brokers can complete a majority. */
  private boolean checkFreshness(Set<Integer> answeringIds) {
    if (metadata.checkFreshness(leader, answeringIds, startNanos - MAX_METADATA_AGE.toNanos())) {
      return true;
    }
    if (nonReplicaReports == null) {
      List<Integer> brokerIds = metadata.listKnownBrokerIds();
      nonReplicaReports =
          queryBrokers(
              state -> brokerIds.stream().filter(id -> !state.replicaIds().contains(id)).toList());
      // A request to a silent replica can still be pending when the controller answers.
      Futures.ignoreOutcome(metadata.getLastFreshnessRequest(leader).thenRun(this::stopWaiting));
    }
    return false;
  }

  private CompletableFuture<?> queryBrokers(
      Function<PartitionState, List<Integer>> selectBrokerIds) {
    Map<Integer, List<Integer>> partitionsByBroker = new HashMap<>();
    queries.forEach(
        (partition, query) -> {
          if (!query.result.isDone()) {
            for (int id : selectBrokerIds.apply(query.state)) {
              partitionsByBroker.computeIfAbsent(id, unused -> new ArrayList<>()).add(partition);
            }
          }
        });
    List<CompletableFuture<Void>> reports = new ArrayList<>();
    partitionsByBroker.forEach(
        (id, partitions) ->
            reports.add(
                metadata
                    .requestPartitionsFrom(id, partitions)
                    .exceptionally(
                        failure -> {
                          maybeFailUnsupportedLeader(id, Futures.unwrapFailure(failure));
                          return Map.of();
                        })
                    .thenAccept(states -> addReport(id, states))));
    return Futures.collectResults(reports);
  }

  /** No query can succeed without the leader's own report. */
  private void maybeFailUnsupportedLeader(int brokerId, Exception cause) {
    if (brokerId == leader.id() && cause instanceof UnsupportedVersionException) {
      Exception failure =
          new UnsupportedVersionException(
              BrokerSupport.describeRequirement(metadata.getTopic()), cause);
      queries.values().forEach(query -> query.result.completeExceptionally(failure));
    }
  }

  private void addReport(int brokerId, Map<Integer, PartitionState> states) {
    queries.forEach(
        (partition, query) -> {
          PartitionState state = states.get(partition);
          if (state != null) {
            query.answeringIds.add(brokerId);
            query.confirmation.addReport(brokerId, state);
            maybeCompleteQuery(partition, query);
          }
        });
  }

  private void stopWaiting() {
    queries.forEach(
        (partition, query) -> {
          query.confirmation.stopWaiting();
          maybeCompleteQuery(partition, query);
        });
  }

  private void maybeCompleteQuery(int partition, Query query) {
    if (query.result.isDone()) {
      return;
    }
    if (query.confirmation.isConfirmed()) {
      List<Long> offsets = query.offsets;
      query.result.complete(
          new PartitionOffsets(
              offsets.get(0),
              offsets.get(1),
              offsets.get(2),
              metadata.getPartitionCount(),
              query.state.leaderEpoch(),
              Long.MAX_VALUE));
    } else if (query.confirmation.isDeposed()) {
      query.result.completeExceptionally(
          new FencedLeaderEpochException(describeLeader(partition) + " was deposed"));
    }
  }

  private void failUnconfirmedQuery(int partition, Query query) {
    if (!query.result.isDone()) {
      query.result.completeExceptionally(
          new NotEnoughReplicasException(
              describeLeader(partition) + " was confirmed by too few replicas"));
    }
  }

  private String describeLeader(int partition) {
    return "Leader " + leader.id() + " of " + metadata.getTopic().describePartition(partition);
  }
}
