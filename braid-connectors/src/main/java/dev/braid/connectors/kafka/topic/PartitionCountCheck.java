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
  private boolean isRefused;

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
        .handle(
            (ignored, failure) -> {
              hasLastCheckSucceeded = failure == null;
              isRefused =
                  failure != null
                      && Futures.unwrapFailure(failure) instanceof ClusterAuthorizationException;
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

  /** Returns whether the last check has lacked the permission {@code Describe} on the cluster. */
  public boolean isRefused() {
    return isRefused;
  }

  private CompletableFuture<Void> queryConfirmedBroker(Node broker) {
    return metadata.confirmBroker(broker).thenCompose(ignored -> queryBroker(broker.id()));
  }

  private CompletableFuture<Void> queryBroker(int brokerId) {
    return requestsByBrokerId
        .computeIfAbsent(
            brokerId, id -> new QueuedRequest(() -> metadata.requestAddedPartitions(id)))
        .enqueueRequest();
  }
}
