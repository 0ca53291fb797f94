package dev.braid.connectors.kafka.fetch;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.fetch.PartitionFetcher.MissingOffsets;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicSettings;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One partition of a job's input topic. */
public final class KafkaInputPartition implements InputPartition {
  private final TopicClient client;
  private final int partition;
  private final Executor loop;

  /** Until it is set, a recovery is waiting for the offsets. For the client thread only. */
  private boolean hasDeliveredOffsets;

  public KafkaInputPartition(TopicClient client, int partition, Executor loop) {
    this.client = client;
    this.partition = partition;
    this.loop = loop;
  }

  @Override
  public RecordReader openReader(long offset, int lastLeaderEpoch, Runnable onAvailable) {
    PartitionFetcher fetcher = new PartitionFetcher(client, partition, offset, MissingOffsets.FAIL);
    fetcher.expectLastLeaderEpoch(lastLeaderEpoch);
    Prefetcher prefetcher = new Prefetcher(client.thread(), fetcher, loop, onAvailable);
    prefetcher.startFetching();
    return new KafkaRecordReader(prefetcher, offset);
  }

  @Override
  public void requestOffsets(Callback<PartitionOffsets> callback) {
    Futures.deliverOutcome(client.thread().submitOperation(this::resolveOffsets), loop, callback);
  }

  /** The connections belong to the worker, so there is nothing to release. */
  @Override
  public void close() {}

  private CompletableFuture<PartitionOffsets> resolveOffsets() {
    CompletableFuture<PartitionOffsets> request =
        hasDeliveredOffsets
            ? client.offsets().requestBatchedOffsets(partition)
            : client.offsets().requestOffsets(partition);
    return request.thenCompose(
        offsets ->
            client
                .metadata()
                .requestSettings()
                .thenApply(settings -> acceptOffsets(offsets, settings)));
  }

  private PartitionOffsets acceptOffsets(PartitionOffsets offsets, TopicSettings settings) {
    if (settings.isCompacted()) {
      // The next epoch must see a corrected policy at once.
      client.metadata().invalidateSettings();
      throw new PermanentFailureException(settings.describeCompaction(client.getTopic().name()));
    }
    hasDeliveredOffsets = true;
    return offsets;
  }
}
