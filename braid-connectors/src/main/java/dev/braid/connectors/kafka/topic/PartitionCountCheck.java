package dev.braid.connectors.kafka.topic;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ClusterAuthorizationException;

/**
 * Brings a topic's partition count up to date, so that complete_through passes no new partition.
 */
public final class PartitionCountCheck {
  /** How long a check can delay offsets while Kafka's controller may be unavailable. */
  private static final long UNCONFIRMED_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();

  private final ClientThread client;
  private final TopicMetadata metadata;
  private final Map<Integer, QueuedRequest> requestsByBrokerId = new HashMap<>();
  private boolean hasLastCheckSucceeded;

  public PartitionCountCheck(ClientThread client, TopicMetadata metadata) {
    this.client = client;
    this.metadata = metadata;
  }

  /**
   * Yields whether {@link TopicMetadata#getPartitionCount} includes every partition that existed at
   * this call. It queries the leader of {@code partition}, and never fails.
   */
  public CompletableFuture<Boolean> startCheck(int partition) {
    return metadata
        .resolveLeader(partition, /* hasFailed= */ false)
        .thenCompose(ignored -> queryConfirmedBroker(metadata.getLeader(partition)))
        .exceptionallyCompose(
            failure ->
                Futures.unwrapFailure(failure) instanceof ClusterAuthorizationException
                    ? queryAllBrokers()
                    : CompletableFuture.failedFuture(failure))
        .handle(
            (ignored, failure) -> {
              hasLastCheckSucceeded = failure == null;
              return hasLastCheckSucceeded;
            });
  }

  /** Yields the result of {@code check}, or false after a timeout unless the last one succeeded. */
  public CompletableFuture<Boolean> waitForCheck(CompletableFuture<Boolean> check) {
    return check.isDone() || hasLastCheckSucceeded
        ? check
        : CompletableFuture.anyOf(check, client.startDelay(UNCONFIRMED_TIMEOUT_NANOS))
            .thenApply(ignored -> check.getNow(false));
  }

  private CompletableFuture<Void> queryConfirmedBroker(Node broker) {
    return metadata.confirmBroker(broker).thenCompose(ignored -> queryBroker(broker.id()));
  }

  /**
   * Serves a stored job that may not ask the controller. A broker that has acknowledged a record
   * knows its partition.
   */
  private CompletableFuture<Void> queryAllBrokers() {
    return metadata
        .refreshLeaders()
        .thenCompose(
            ignored ->
                Futures.collectResults(
                    metadata.getExpectedBrokerIds().stream().map(this::queryBroker).toList()))
        .thenAccept(ignored -> {});
  }

  private CompletableFuture<Void> queryBroker(int brokerId) {
    return requestsByBrokerId
        .computeIfAbsent(
            brokerId, id -> new QueuedRequest(() -> metadata.requestAddedPartitions(id)))
        .enqueueRequest();
  }
}
