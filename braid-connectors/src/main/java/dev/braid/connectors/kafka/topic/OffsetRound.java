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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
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
  /** How long a replica may be silent before Kafka's controller is asked. */
  private static final long REPLICA_WAIT_NANOS = Duration.ofMillis(200).toNanos();

  private static final class Query {
    final PartitionState state;
    final LeaderConfirmation confirmation;
    final CompletableFuture<PartitionOffsets> result;

    /** The start, stable and end offsets, in the order of their requests. */
    final List<Long> offsets = new ArrayList<>();

    Query(PartitionState state, CompletableFuture<PartitionOffsets> result) {
      this.state = state;
      this.confirmation = new LeaderConfirmation(state.leaderId(), state.leaderEpoch());
      this.result = result;
    }
  }

  private final ClientThread client;
  private final TopicMetadata metadata;
  private final Node leader;
  private final Map<Integer, Query> queries = new HashMap<>();
  private @Nullable Exception controllerFailure;

  OffsetRound(ClientThread client, TopicMetadata metadata, Node leader) {
    this.client = client;
    this.metadata = metadata;
    this.leader = leader;
  }

  void addPartition(int partition, CompletableFuture<PartitionOffsets> result) {
    queries.put(partition, new Query(metadata.getPartition(partition), result));
  }

  void startRequests() {
    Futures.handleOutcome(
        listOffsets(EARLIEST_TIMESTAMP, READ_UNCOMMITTED)
            .thenCompose(ignored -> listOffsets(LATEST_TIMESTAMP, READ_COMMITTED))
            .thenCompose(ignored -> listOffsets(LATEST_TIMESTAMP, READ_UNCOMMITTED))
            .thenCompose(ignored -> confirmLeader()),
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

  private CompletableFuture<Void> confirmLeader() {
    CompletableFuture<?> replicaReports = queryReplicas();
    return CompletableFuture.allOf(
        replicaReports,
        CompletableFuture.anyOf(replicaReports, client.startDelay(REPLICA_WAIT_NANOS))
            .thenCompose(ignored -> maybeQueryController()));
  }

  private CompletableFuture<Void> maybeQueryController() {
    List<Integer> partitions =
        queries.entrySet().stream()
            .filter(entry -> !entry.getValue().result.isDone())
            .map(Map.Entry::getKey)
            .toList();
    if (partitions.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return metadata
        .confirmBroker(leader)
        .thenCompose(ignored -> metadata.requestPartitionsFrom(leader.id(), partitions))
        .thenAccept(states -> addReport(leader.id(), states, /* isCurrent= */ true))
        .exceptionally(
            failure -> {
              controllerFailure = Futures.unwrapFailure(failure);
              return null;
            });
  }

  /**
   * A replica that fails to answer, or does not know the topic, only withholds its confirmation.
   */
  private CompletableFuture<?> queryReplicas() {
    Map<Integer, List<Integer>> partitionsByBroker = new HashMap<>();
    queries.forEach(
        (partition, query) -> {
          if (!query.result.isDone()) {
            for (int id : query.state.replicaIds()) {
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
                    .thenAccept(states -> addReport(id, states, /* isCurrent= */ false))));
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

  private void addReport(int brokerId, Map<Integer, PartitionState> states, boolean isCurrent) {
    queries.forEach(
        (partition, query) -> {
          PartitionState state = states.get(partition);
          if (state != null) {
            query.confirmation.addReport(brokerId, state, isCurrent);
            maybeCompleteQuery(partition, query);
          }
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
          controllerFailure instanceof ClusterAuthorizationException denial
              ? denial
              : new NotEnoughReplicasException(
                  describeLeader(partition)
                      + " was confirmed by too few replicas, and not by Kafka's controller",
                  controllerFailure));
    }
  }

  private String describeLeader(int partition) {
    return "Leader " + leader.id() + " of " + metadata.getTopic().describePartition(partition);
  }
}
