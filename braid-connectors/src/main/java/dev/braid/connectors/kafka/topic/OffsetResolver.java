package dev.braid.connectors.kafka.topic;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.core.connector.PartitionOffsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.RetriableException;

/**
 * Reads the offsets of one topic's partitions, at least as new as the call (R7). Calls are batched,
 * and a call never joins a batch whose requests have been sent.
 */
public final class OffsetResolver {
  /** Longer than {@link TopicIdentity#DENIAL_PERIOD}, so that one call can detect a recreation. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final long BATCH_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final ClientThread client;
  private final TopicMetadata metadata;
  private Map<Integer, CompletableFuture<PartitionOffsets>> nextBatch = new HashMap<>();
  private final Set<Integer> failedPartitions = new HashSet<>();
  private long lastBatchNanos = System.nanoTime() - BATCH_INTERVAL_NANOS;

  public OffsetResolver(ClientThread client, TopicMetadata metadata) {
    this.client = client;
    this.metadata = metadata;
  }

  /** Requests the offsets at once. */
  public CompletableFuture<PartitionOffsets> requestOffsets(int partition) {
    return Retry.repeatAttempt(client, TIMEOUT, () -> attemptRequest(partition, 0));
  }

  /** Requests the offsets with the next batch, which may be up to one batch interval away. */
  public CompletableFuture<PartitionOffsets> requestBatchedOffsets(int partition) {
    return Retry.repeatAttempt(
        client,
        TIMEOUT,
        () -> attemptRequest(partition, lastBatchNanos + BATCH_INTERVAL_NANOS - System.nanoTime()));
  }

  private CompletableFuture<PartitionOffsets> attemptRequest(int partition, long delayNanos) {
    return metadata
        .resolveLeader(partition, failedPartitions.contains(partition))
        .thenCompose(ignored -> joinNextBatch(partition, delayNanos))
        .whenComplete(
            (offsets, failure) -> {
              if (failure == null) {
                failedPartitions.remove(partition);
              } else {
                failedPartitions.add(partition);
                metadata.invalidateLeaders();
              }
            });
  }

  private CompletableFuture<PartitionOffsets> joinNextBatch(int partition, long delayNanos) {
    client.scheduleAction(Math.max(0, delayNanos), this::startBatch);
    return nextBatch.computeIfAbsent(partition, ignored -> new CompletableFuture<>());
  }

  private void startBatch() {
    if (nextBatch.isEmpty()) {
      return;
    }
    Map<Integer, CompletableFuture<PartitionOffsets>> batch = nextBatch;
    nextBatch = new HashMap<>();
    lastBatchNanos = System.nanoTime();
    Map<Node, OffsetRound> roundsByLeader = new HashMap<>();
    batch.forEach(
        (partition, result) -> {
          try {
            roundsByLeader
                .computeIfAbsent(
                    metadata.getLeader(partition),
                    leader -> new OffsetRound(client, metadata, leader))
                .addPartition(partition, result);
          } catch (RetriableException noLeader) {
            result.completeExceptionally(noLeader);
          }
        });
    roundsByLeader.values().forEach(OffsetRound::startRequests);
  }
}
