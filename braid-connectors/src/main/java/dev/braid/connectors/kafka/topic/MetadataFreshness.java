package dev.braid.connectors.kafka.topic;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.Retry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.NotControllerException;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.DescribeQuorumResponse;

/**
 * Confirms with Kafka's controller that a broker has current metadata. An isolated broker answers
 * all other requests like a healthy one. See journal/kafka-end-offsets.md.
 */
final class MetadataFreshness {
  /** Below the default fetch timeout of 2 s, after which a voter supports another candidate. */
  private static final long MAX_VOTER_FETCH_AGE_MILLIS = 1500;

  /** A healthy broker fetches the metadata log at least every 500 ms. */
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(1);

  /** How long a broker's forwarded request may take before other brokers forward one too. */
  private static final long FALLBACK_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  /** Sends a query to several brokers of the topic's cluster, and yields the first answer. */
  interface ClusterQuery {
    CompletableFuture<Long> queryBrokers(Function<Node, CompletableFuture<Long>> query);
  }

  private final ClientThread client;
  private final ClusterQuery cluster;
  private final Map<Node, QueuedRequest> requests = new HashMap<>();

  MetadataFreshness(ClientThread client, ClusterQuery cluster) {
    this.client = client;
    this.cluster = cluster;
  }

  /**
   * Succeeds once {@code broker} has applied all metadata that was committed before this call.
   * Without {@code Describe} on the cluster, it fails with {@link ClusterAuthorizationException}.
   */
  CompletableFuture<Void> confirmBroker(Node broker) {
    return requests
        .computeIfAbsent(broker, node -> new QueuedRequest(() -> requestConfirmation(node)))
        .enqueueRequest();
  }

  /**
   * Any broker can supply the high watermark. One that has a connection to a lost controller
   * forwards nothing for longer than one that must first connect.
   */
  private CompletableFuture<Void> requestConfirmation(Node broker) {
    CompletableFuture<Long> highWatermark = requestHighWatermark(broker);
    client.scheduleAction(
        FALLBACK_DELAY_NANOS,
        () -> {
          if (!highWatermark.isDone()) {
            Futures.ignoreOutcome(
                cluster
                    .queryBrokers(this::requestHighWatermark)
                    .thenAccept(highWatermark::complete));
          }
        });
    return highWatermark.thenCompose(
        offset ->
            Retry.repeatAttempt(
                client, CATCH_UP_TIMEOUT, () -> checkAppliedOffset(broker, offset)));
  }

  private CompletableFuture<Long> requestHighWatermark(Node broker) {
    DescribeQuorumRequest.Builder request =
        new DescribeQuorumRequest.Builder(
            DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION));
    return client
        .sendRequest(broker, request, DescribeQuorumResponse.class, REQUEST_TIMEOUT_MILLIS)
        .thenApply(MetadataFreshness::readHighWatermark);
  }

  private static long readHighWatermark(DescribeQuorumResponse response) {
    if (response.errorCounts().containsKey(Errors.CLUSTER_AUTHORIZATION_FAILED)) {
      throw new ClusterAuthorizationException(
          "A broker does not answer, and Kafka's controller can confirm the others only with the permission Describe on the cluster");
    }
    Futures.checkErrorCode(response.data().errorCode(), "the metadata quorum");
    PartitionData quorum = response.data().topics().get(0).partitions().get(0);
    Futures.checkErrorCode(quorum.errorCode(), "the metadata quorum");
    if (quorum.highWatermark() < 0 || !hasRecentMajority(quorum)) {
      throw new NotControllerException(
          "Kafka's controller " + quorum.leaderId() + " has no majority of the voters");
    }
    return quorum.highWatermark();
  }

  /** Excludes a deposed controller. The quorum's leader reports its current time for itself. */
  private static boolean hasRecentMajority(PartitionData quorum) {
    List<ReplicaState> voters = quorum.currentVoters();
    long nowMillis =
        voters.stream().mapToLong(ReplicaState::lastFetchTimestamp).reduce(0, Math::max);
    long recentCount =
        voters.stream()
            .filter(voter -> nowMillis - voter.lastFetchTimestamp() <= MAX_VOTER_FETCH_AGE_MILLIS)
            .count();
    return 2 * recentCount > voters.size();
  }

  /** In KRaft mode, the epoch of the finalized features is the last applied metadata offset. */
  private CompletableFuture<Void> checkAppliedOffset(Node broker, long highWatermark) {
    return client
        .sendRequest(
            broker,
            new ApiVersionsRequest.Builder(),
            ApiVersionsResponse.class,
            REQUEST_TIMEOUT_MILLIS)
        .thenAccept(
            response -> {
              long nextOffset = response.data().finalizedFeaturesEpoch() + 1;
              if (nextOffset < highWatermark) {
                throw new OffsetNotAvailableException(
                    "Kafka broker %d has applied the metadata log up to offset %d of %d"
                        .formatted(broker.id(), nextOffset, highWatermark));
              }
            });
  }
}
