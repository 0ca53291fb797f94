package dev.braid.connectors.kafka.result;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicSettings;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.ResultTopic;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * A producer for {@code transaction.version=2} that has one transaction at a time, and gives up its
 * identity after any failure. Its state belongs to the client thread.
 */
public final class KafkaResultWriter implements ResultWriter {
  /** The limit for each step of a request. It outlasts Kafka's default leader failover. */
  static final Duration TIMEOUT = Duration.ofSeconds(15);

  private final TopicClient client;
  private final ResultExecutors executors;
  private final Executor loop;
  private final String transactionalId;
  private final TransactionCoordinator coordinator;
  private final int topicPartitionCount;
  private final int[] partitions;
  private long[] endOffsets = new long[0];

  /** Null until initialized, while a request is in progress, and after one has failed. */
  private @Nullable ProducerIdAndEpoch producer;

  private volatile boolean isClosed;

  public KafkaResultWriter(
      TopicClient client,
      ResultExecutors executors,
      Executor loop,
      String transactionalId,
      ResultTopic topic,
      int taskIndex) {
    this.client = client;
    this.executors = executors;
    this.loop = loop;
    this.transactionalId = transactionalId;
    this.coordinator = new TransactionCoordinator(client, transactionalId);
    this.topicPartitionCount = topic.startOffsets().size();
    this.partitions = topic.listPartitions(taskIndex);
  }

  /** Looks up the leaders and the transaction coordinator, which has no effect on other writers. */
  public void warmUp() {
    Futures.ignoreOutcome(
        client
            .thread()
            .submitOperation(
                () -> checkTopic().thenCompose(ignored -> coordinator.findCoordinator())));
  }

  @Override
  public void initialize(Callback<long[]> callback) {
    startRequest(this::fenceEarlierWriters, callback);
  }

  @Override
  public void commitBatch(ResultBatch batch, Callback<long[]> callback) {
    startRequest(() -> writeTransaction(batch), callback);
  }

  @Override
  public void scanRecords(
      long[] fromOffsets, long[] toOffsets, RecordVisitor visitor, Callback<Long> callback) {
    List<ResultScan> scans =
        IntStream.range(0, partitions.length)
            .mapToObj(
                index ->
                    new ResultScan(
                        client,
                        partitions[index],
                        fromOffsets[index],
                        toOffsets[index],
                        visitor,
                        executors.scanner(),
                        this::checkOpen))
            .toList();
    startRequest(
        () ->
            Futures.collectResults(scans.stream().map(ResultScan::startScan).toList())
                .thenApply(counts -> counts.stream().mapToLong(Long::longValue).sum()),
        callback);
  }

  @Override
  public void findEpochEnds(int[] leaderEpochs, Callback<ResultPosition> callback) {
    EpochEndLookup lookup = new EpochEndLookup(client, partitions, leaderEpochs);
    startRequest(() -> repeatWhileOpen(lookup::findEpochEnds), callback);
  }

  /** A transaction that has started is completed, so that it does not block consumers. */
  @Override
  public void close() {
    isClosed = true;
  }

  private <T> void startRequest(Supplier<CompletableFuture<T>> request, Callback<T> callback) {
    Futures.deliverOutcome(client.thread().submitOperation(request), loop, callback);
  }

  private CompletableFuture<long[]> fenceEarlierWriters() {
    producer = null;
    return checkTopic()
        .thenCompose(ignored -> repeatWhileOpen(coordinator::initializeProducer))
        .thenCompose(
            identity ->
                Futures.collectResults(
                        Arrays.stream(partitions)
                            .mapToObj(client.offsets()::requestOffsets)
                            .toList())
                    .thenApply(offsets -> completeInitialization(identity, offsets)));
  }

  private long[] completeInitialization(
      ProducerIdAndEpoch identity, List<PartitionOffsets> offsets) {
    checkPartitionCount();
    producer = identity;
    endOffsets = offsets.stream().mapToLong(PartitionOffsets::endOffset).toArray();
    return endOffsets.clone();
  }

  private CompletableFuture<long[]> writeTransaction(ResultBatch batch) {
    ProducerIdAndEpoch identity = producer;
    if (identity == null) {
      throw new IllegalStateException("The writer for " + coordinator + " is not initialized");
    }
    producer = null;
    if (batch.getRecordCount() == 0) {
      return checkTopic().thenApply(ignored -> completeTransaction(identity, Map.of()));
    }
    return checkTopic()
        .thenApplyAsync(
            settings ->
                BatchEncoder.encodeTransaction(
                    batch, identity, partitions.length, settings.maxBatchBytes()),
            executors.encoder())
        .thenComposeAsync(
            batches -> new TransactionUpload(client, transactionalId, batches).appendBatches(),
            client.thread())
        .thenCompose(
            appendedOffsets ->
                Retry.repeatAttempt(
                        client.thread(), TIMEOUT, () -> coordinator.commitTransaction(identity))
                    .thenApply(nextIdentity -> completeTransaction(nextIdentity, appendedOffsets)));
  }

  private long[] completeTransaction(
      ProducerIdAndEpoch nextIdentity, Map<Integer, Long> appendedOffsets) {
    producer = nextIdentity;
    for (int index = 0; index < partitions.length; index++) {
      endOffsets[index] = appendedOffsets.getOrDefault(partitions[index], endOffsets[index]);
    }
    return endOffsets.clone();
  }

  /** Fails if metadata that is at most a few seconds old shows another id or partition count. */
  private CompletableFuture<TopicSettings> checkTopic() {
    return repeatWhileOpen(client.metadata()::refreshLeadersAndSettings)
        .thenApply(
            settings -> {
              checkPartitionCount();
              return settings;
            });
  }

  private void checkPartitionCount() {
    int partitionCount = client.metadata().getPartitionCount();
    if (partitionCount > topicPartitionCount) {
      throw new PermanentFailureException(
          ("Result topic '%s' has gained partitions: it has %d, but the job was submitted for %d,"
                  + " which determines each key's partition")
              .formatted(client.getTopic().name(), partitionCount, topicPartitionCount),
          Diagnosis.ofKind(Diagnosis.Kind.TOPIC_CHANGED));
    }
  }

  private <T> CompletableFuture<T> repeatWhileOpen(Supplier<CompletableFuture<T>> attempt) {
    return Retry.repeatAttempt(
        client.thread(),
        TIMEOUT,
        () -> {
          checkOpen();
          return attempt.get();
        });
  }

  private void checkOpen() {
    if (isClosed) {
      throw new CancellationException("The writer for " + coordinator + " is closed");
    }
  }
}
