package dev.braid.connectors.kafka.topic;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeQuorumResponseData.PartitionData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeQuorumRequest;
import org.apache.kafka.common.requests.DescribeQuorumResponse;

/**
 * Asks Kafka's controller, through a broker, whether that broker has current metadata. An isolated
 * broker cannot forward the request, although it answers all other requests like a healthy one.
 */
final class MetadataFreshness {
  /** A healthy broker fetches the metadata log at least every 500 ms. */
  private static final long MAX_LAG_MILLIS = 2000;

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);

  /** How long after a broker's last check its confirmation is still renewed. */
  private static final Duration RENEWAL_PERIOD = Duration.ofSeconds(10);

  private final ClientThread client;
  private final Map<Node, CompletableFuture<?>> lastRenewals = new HashMap<>();
  private final Map<Node, Long> checkNanos = new HashMap<>();
  private final Map<Node, CachedRequest<Void>> requests = new HashMap<>();

  /** For each broker, when the last request that has confirmed it was sent. */
  private final Map<Node, Long> confirmationNanos = new HashMap<>();

  /** The request needs {@code Describe} on the cluster, which a job does not have to have. */
  private boolean isRequestRefused;

  /** The node ids of Kafka's controllers, or none before the first answer. */
  private List<Integer> voterIds = List.of();

  MetadataFreshness(ClientThread client) {
    this.client = client;
  }

  /**
   * Returns whether {@code broker} was current at or after {@code sinceNanos}, or true if Kafka
   * does not tell. It does not wait, but renews the confirmation for the next call.
   */
  boolean checkBroker(Node broker, long sinceNanos) {
    checkNanos.put(broker, System.nanoTime());
    maybeRenewConfirmation(broker);
    Long nanos = confirmationNanos.get(broker);
    return isRequestRefused || (nanos != null && nanos - sinceNanos >= 0);
  }

  boolean isPossibleController(int nodeId) {
    return voterIds.isEmpty() || voterIds.contains(nodeId);
  }

  /**
   * Requests a confirmation if {@link #checkBroker} has recently needed one for {@code broker}, or
   * if the controllers are unknown.
   */
  void maybeRenewConfirmation(Node broker) {
    Long nanos = checkNanos.get(broker);
    boolean isNeeded =
        voterIds.isEmpty()
            || (nanos != null && System.nanoTime() - nanos <= RENEWAL_PERIOD.toNanos());
    if (isRequestRefused || !isNeeded) {
      return;
    }
    CompletableFuture<Void> renewal =
        requests
            .computeIfAbsent(broker, node -> new CachedRequest<>(() -> describeQuorum(node)))
            .requestResult(RENEWAL_INTERVAL);
    Futures.handleOutcome(
        renewal,
        ignored -> {},
        failure -> isRequestRefused |= failure instanceof UnsupportedVersionException);
    lastRenewals.put(broker, renewal.exceptionally(failure -> null));
  }

  /** Completes when the last request through {@code broker} has succeeded or failed. */
  CompletableFuture<?> getLastRenewal(Node broker) {
    return lastRenewals.getOrDefault(broker, CompletableFuture.completedFuture(null));
  }

  private CompletableFuture<Void> describeQuorum(Node broker) {
    long requestNanos = System.nanoTime();
    DescribeQuorumRequest.Builder request =
        new DescribeQuorumRequest.Builder(
            DescribeQuorumRequest.singletonRequest(Topic.CLUSTER_METADATA_TOPIC_PARTITION));
    return client
        .sendRequest(broker, request, DescribeQuorumResponse.class, REQUEST_TIMEOUT_MILLIS)
        .thenAccept(
            response -> {
              Map<Errors, Integer> errors = response.errorCounts();
              isRequestRefused |= errors.containsKey(Errors.CLUSTER_AUTHORIZATION_FAILED);
              response.data().topics().stream()
                  .flatMap(topic -> topic.partitions().stream())
                  .filter(quorum -> quorum.errorCode() == Errors.NONE.code())
                  .forEach(quorum -> recordQuorum(quorum, broker, requestNanos));
            });
  }

  private void recordQuorum(PartitionData quorum, Node broker, long requestNanos) {
    voterIds = quorum.currentVoters().stream().map(ReplicaState::replicaId).toList();
    if (hasCaughtUp(quorum, broker.id())) {
      confirmationNanos.put(broker, requestNanos);
    }
  }

  /** The quorum's leader reports its current time for itself. */
  private static boolean hasCaughtUp(PartitionData quorum, int brokerId) {
    return findCaughtUpMillis(quorum, quorum.leaderId()) - findCaughtUpMillis(quorum, brokerId)
        <= MAX_LAG_MILLIS;
  }

  private static long findCaughtUpMillis(PartitionData quorum, int nodeId) {
    return Stream.concat(quorum.currentVoters().stream(), quorum.observers().stream())
        .filter(replica -> replica.replicaId() == nodeId)
        .mapToLong(ReplicaState::lastCaughtUpTimestamp)
        .reduce(0, Math::max);
  }
}
