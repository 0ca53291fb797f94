package dev.braid.connectors.kafka.fetch;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.topic.EpochEndLookup;
import dev.braid.connectors.kafka.topic.PartitionCountCheck;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicSettings;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.InputStall;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** One partition of a job's input topic. */
public final class KafkaInputPartition implements InputPartition {
  private final TopicClient client;
  private final int partition;
  private final FetchScheduler scheduler;
  private final int jobId;
  private final Executor loop;
  private final PartitionCountCheck partitionCountCheck;

  /** Until it is set, a recovery is waiting for the offsets. For the client thread only. */
  private boolean hasDeliveredOffsets;

  /** The readers with the same {@code jobId} share one part of the fetch budget. */
  public KafkaInputPartition(
      TopicClient client, int partition, FetchScheduler scheduler, int jobId, Executor loop) {
    this.client = client;
    this.partition = partition;
    this.scheduler = scheduler;
    this.jobId = jobId;
    this.loop = loop;
    this.partitionCountCheck = new PartitionCountCheck(client.thread(), client.metadata());
  }

  @Override
  public RecordReader openReader(long offset, int lastLeaderEpoch, Runnable onAvailable) {
    return openReader(offset, lastLeaderEpoch, BatchChecksum.NONE, onAvailable);
  }

  @Override
  public RecordReader openReader(
      long offset, int lastLeaderEpoch, BatchChecksum lastBatch, Runnable onAvailable) {
    KafkaRecordReader reader =
        new KafkaRecordReader(client, partition, scheduler, jobId, loop, onAvailable);
    reader.startReading(offset, lastLeaderEpoch, lastBatch);
    return reader;
  }

  @Override
  public void requestOffsetsAndEpochEnd(int leaderEpoch, Callback<PartitionOffsets> callback) {
    Futures.deliverOutcome(
        client
            .thread()
            .submitOperation(
                () -> resolveOffsets().thenCompose(offsets -> addEpochEnd(offsets, leaderEpoch))),
        loop,
        callback);
  }

  @Override
  public void requestBatchStatus(BatchChecksum checksum, Callback<BatchStatus> callback) {
    PartitionFetcher fetcher =
        new PartitionFetcher(
            client, partition, checksum.lastOffset(), PartitionFetcher.MissingOffsets.FAIL);
    Futures.deliverOutcome(
        client.thread().submitOperation(() -> fetcher.fetchBatchStatus(checksum)), loop, callback);
  }

  @Override
  public InputStall.Cause classifyFailure(Exception failure) {
    return Prefetcher.classifyFailure(failure);
  }

  /** The connections belong to the worker, so there is nothing to release. */
  @Override
  public void close() {}

  private CompletableFuture<PartitionOffsets> resolveOffsets() {
    // The settings are needed last, and their request can overlap the others.
    Futures.ignoreOutcome(client.metadata().requestSettings());
    // A view is complete only as far as all its partitions are, so one of them can check for all.
    CompletableFuture<Boolean> countCheck =
        partition == 0
            ? partitionCountCheck.startCheck(partition)
            : CompletableFuture.completedFuture(true);
    CompletableFuture<PartitionOffsets> request =
        hasDeliveredOffsets
            ? client.offsets().requestBatchedOffsets(partition)
            : client.offsets().requestOffsets(partition);
    return request
        .thenCompose(offsets -> addPartitionCount(offsets, countCheck))
        .thenCompose(
            offsets ->
                client
                    .metadata()
                    .requestSettings()
                    .thenApply(settings -> acceptOffsets(offsets, settings)));
  }

  private CompletableFuture<PartitionOffsets> addPartitionCount(
      PartitionOffsets offsets, CompletableFuture<Boolean> countCheck) {
    return partitionCountCheck
        .waitForCheck(countCheck)
        .thenApply(
            isCurrent ->
                offsets.withPartitionCount(
                    client.metadata().getPartitionCount(),
                    isCurrent,
                    partitionCountCheck.isRefused()));
  }

  /** This takes a request only from an election until the source has read the next record. */
  private CompletableFuture<PartitionOffsets> addEpochEnd(
      PartitionOffsets offsets, int leaderEpoch) {
    if (leaderEpoch == RecordBatch.UNKNOWN_LEADER_EPOCH || leaderEpoch >= offsets.leaderEpoch()) {
      return CompletableFuture.completedFuture(offsets);
    }
    return new EpochEndLookup(client, new int[] {partition}, new int[] {leaderEpoch})
        .findEpochEnds()
        .thenApply(ends -> offsets.withEpochEndOffset(ends.offsets()[0]));
  }

  private PartitionOffsets acceptOffsets(PartitionOffsets offsets, TopicSettings settings) {
    if (settings.isCompacted()) {
      // The next epoch must see a corrected policy at once.
      client.metadata().invalidateSettings();
      throw new PermanentFailureException(settings.describeCompaction(client.getTopic().name()));
    }
    hasDeliveredOffsets = true;
    return offsets.withUncleanElection(settings.permitsUncleanElection());
  }
}
