package dev.braid.connectors.kafka.result;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.Retry;
import dev.braid.connectors.kafka.fetch.ScanBudget;
import dev.braid.connectors.kafka.result.TransactionProtocol.Commit;
import dev.braid.connectors.kafka.topic.EpochEndLookup;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicSettings;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordSizeLimit;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.connector.ResultWriter.RecordVisitor;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.ResultTopic;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A producer for {@code transaction.version=2} that has one transaction at a time, and gives up its
 * identity after any failure. A transaction has one record batch in each partition. Its state
 * belongs to the client thread.
 */
public final class KafkaResultWriter implements ResultWriter {
  /** The limit for each step of a request. It outlasts Kafka's default leader failover. */
  static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final Logger LOG = LoggerFactory.getLogger(KafkaResultWriter.class);

  /** Without it, a write that Kafka always refuses would fill the topic with markers. */
  private static final Duration REPEATED_FAILURE_DELAY = Duration.ofSeconds(1);

  /**
   * From this size on, some brokers of a topic are nearly always slow. So its writers take two
   * replication rounds in place of five for a write, at the price of a slower fence.
   */
  private static final int MIN_LARGE_TOPIC_PARTITION_COUNT = 32;

  private final TopicClient client;
  private final ResultExecutors executors;
  private final Supplier<ScanBudget> scanBudgets;
  private final Executor loop;
  private final ProducerInitializer initializer;
  private final HangingTransactions hangingTransactions;
  private final RecordClock clock = new RecordClock(System::currentTimeMillis);
  private final TransactionLimit limit = new TransactionLimit();
  private final OtherWriterDetector otherWriters;
  private final WriterHealth health;
  private final WriterClaim claim;
  private final TransactionOpener opener;
  private final ForeignProducerFence foreignFence;
  private final boolean mayOpenTransactionsEarly;
  private final int topicPartitionCount;
  private final int[] partitions;
  private final long[] endOffsets;
  private final MarkerChecksums markerChecksums;
  private TransactionCoordinator coordinator;
  private boolean hasStartedInitialization;
  private boolean hasLastCommitFailed;
  private boolean hasCommittedRows;
  private CompletableFuture<?> retryDelay = completedFuture(null);

  /** Null until initialized, while a request is in progress, and after one has failed. */
  private @Nullable ProducerIdAndEpoch producer;

  private @Nullable BatchSizeLimit batchSizeLimit;
  private volatile boolean isClosed;
  private volatile RecordSizeLimit sizeLimit = RecordSizeLimit.NONE;

  public KafkaResultWriter(
      TopicClient client,
      ResultExecutors executors,
      Supplier<ScanBudget> scanBudgets,
      Executor loop,
      String transactionalId,
      ResultTopic topic,
      int taskIndex,
      WriterClaim claim,
      boolean mayOpenTransactionsEarly) {
    this.mayOpenTransactionsEarly = mayOpenTransactionsEarly;
    this.client = client;
    this.executors = executors;
    this.scanBudgets = scanBudgets;
    this.loop = loop;
    this.otherWriters = new OtherWriterDetector(client);
    this.health = new WriterHealth(client.getTopic().name());
    this.claim = claim;
    this.opener = new TransactionOpener(client.thread());
    this.topicPartitionCount = topic.startOffsets().size();
    this.partitions = topic.listPartitions(taskIndex);
    this.endOffsets = new long[partitions.length];
    this.markerChecksums = new MarkerChecksums(client, partitions);
    List<Integer> partitionList = Arrays.stream(partitions).boxed().toList();
    this.hangingTransactions = new HangingTransactions(client, partitionList);
    this.foreignFence = new ForeignProducerFence(client, partitionList);
    this.initializer =
        new ProducerInitializer(client, transactionalId, partitionList, this::checkOpen);
    this.coordinator = initializer.getFirstCoordinator();
  }

  /** Looks up the leaders and the transaction coordinator, which has no effect on other writers. */
  public void warmUp() {
    Futures.ignoreOutcome(
        client
            .thread()
            .submitOperation(
                () -> checkTopic().thenCompose(ignored -> coordinator.findCoordinator())));
  }

  /**
   * Fences the task's producers in every cluster, without a claim, also if the topic was replaced.
   * It writes no rows, and markers only where release 0.5.0 appends without transactions.
   */
  public CompletableFuture<?> fenceProducers() {
    return client
        .thread()
        .submitOperation(
            () ->
                checkTopic()
                    .thenCompose(ignored -> initializer.initializeProducer())
                    .thenCompose(
                        initialized ->
                            isLargeTopic()
                                ? writeFenceMarkers(initialized).thenAccept(ignored -> {})
                                : CompletableFuture.allOf())
                    .exceptionallyCompose(
                        failure ->
                            Futures.unwrapFailure(failure) instanceof PermanentFailureException
                                ? initializer.fenceExistingIds()
                                : CompletableFuture.failedFuture(failure)));
  }

  @Override
  public void initialize(Callback<long[]> callback) {
    startWrite(
        () -> {
          markerChecksums.clearCache();
          return claim.needsReadOnlyStart() ? startReadOnly() : fenceEarlierWriters();
        },
        callback);
  }

  @Override
  public void commitBatch(ResultBatch batch, Callback<long[]> callback) {
    startWrite(() -> writeBatch(batch), callback);
  }

  @Override
  public void scanRecords(
      long[] fromOffsets, long[] toOffsets, RecordVisitor visitor, Callback<Long> callback) {
    ScanBudget budget = scanBudgets.get();
    List<ResultScan> scans =
        IntStream.range(0, partitions.length)
            .mapToObj(
                index ->
                    new ResultScan(
                        client,
                        budget,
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
                .thenApply(counts -> counts.stream().mapToLong(Long::longValue).sum())
                .whenComplete((recordCount, failure) -> budget.close()),
        callback);
  }

  @Override
  public void findEpochEnds(int[] leaderEpochs, Callback<ResultPosition> callback) {
    EpochEndLookup lookup = new EpochEndLookup(client, partitions, leaderEpochs);
    startRequest(
        () -> {
          // A sink whose only rows are too large commits nothing, but still makes these lookups.
          Futures.ignoreOutcome(
              client.metadata().requestSettings().thenAccept(this::recordSettings));
          return repeatWhileOpen(lookup::findEpochEnds);
        },
        callback);
  }

  @Override
  public void findMarkerChecksums(long[] endOffsets, Callback<int[]> callback) {
    startRequest(() -> markerChecksums.findChecksums(endOffsets), callback);
  }

  @Override
  public RecordSizeLimit getSizeLimit() {
    return sizeLimit;
  }

  @Override
  public long estimateWriteDelayNanos() {
    return opener.estimateDelayNanos();
  }

  @Override
  public long countTransactions() {
    return health.getTransactionCount();
  }

  @Override
  public Optional<DeliveryProblem> findProblem() {
    return health.findProblem(System.nanoTime());
  }

  /**
   * A transaction that has started is completed, so that it does not block consumers. That of the
   * first rows is aborted.
   */
  @Override
  public void close() {
    isClosed = true;
    client.thread().execute(opener::endTransaction);
  }

  private void startWrite(Supplier<CompletableFuture<long[]>> request, Callback<long[]> callback) {
    health.recordRequest(System.nanoTime());
    startRequest(
        request,
        Callback.of(
            callback::handleSuccess,
            failure -> {
              health.recordFailure(failure);
              callback.handleFailure(failure);
            }));
  }

  private <T> void startRequest(Supplier<CompletableFuture<T>> request, Callback<T> callback) {
    Futures.deliverOutcome(client.thread().submitOperation(request), loop, callback);
  }

  private boolean isLargeTopic() {
    return topicPartitionCount >= MIN_LARGE_TOPIC_PARTITION_COUNT;
  }

  /**
   * The end offsets are read after the fence, and are replaced by those of the empty transaction's
   * markers, because its commit can expose records.
   */
  private CompletableFuture<long[]> fenceEarlierWriters() {
    producer = null;
    opener.discardTransaction();
    hasCommittedRows = false;
    executors.encoder().execute(Lz4FrameWriter::loadCompressor);
    return retryDelay
        .thenCompose(ignored -> checkTopic())
        .thenCompose(ignored -> repeatWhileOpen(claim::checkHeld))
        .thenCompose(ignored -> checkLeadersBeforeRetry())
        .thenCompose(ignored -> initializer.initializeProducer())
        .thenCompose(this::writeFenceMarkers)
        // Another cluster may have acquired the claim while this process was paused.
        .thenCompose(commit -> repeatWhileOpen(claim::checkHeld).thenApply(ignored -> commit))
        .thenApply(
            commit -> {
              checkPartitionCount();
              health.recordInitialization(System.nanoTime());
              Arrays.fill(endOffsets, 0);
              recordEndOffsets(commit.endOffsets());
              return completeRequest(commit.nextProducer());
            });
  }

  /** A foreign producer can append until its marker, so the end offsets are from a later one. */
  private CompletableFuture<Commit> writeFenceMarkers(ProducerInitializer.Producer initialized) {
    if (!isLargeTopic()) {
      return commitEmptyTransaction(initialized);
    }
    CompletableFuture<Boolean> permission = repeatWhileOpen(foreignFence::checkPermission);
    return commitEmptyTransaction(initialized)
        .thenCompose(
            commit ->
                permission.thenCompose(
                    isPermitted ->
                        isPermitted ? fenceForeignProducers(commit) : completedFuture(commit)));
  }

  private CompletableFuture<Commit> fenceForeignProducers(Commit commit) {
    ProducerIdAndEpoch identity = commit.nextProducer();
    return repeatWhileOpen(() -> foreignFence.fenceProducers(identity.producerId))
        .thenCompose(
            hasFenced ->
                hasFenced
                    ? commitEmptyTransaction(
                        new ProducerInitializer.Producer(coordinator, identity))
                    : completedFuture(commit));
  }

  private CompletableFuture<Commit> commitEmptyTransaction(
      ProducerInitializer.Producer initialized) {
    coordinator = initialized.coordinator();
    return requestEndOffsets()
        .thenCompose(
            offsets -> createProtocol().commitEmptyTransaction(initialized.identity(), offsets))
        .exceptionallyCompose(
            failure ->
                prepareRetry(Futures.unwrapFailure(failure))
                    .thenCompose(ignored -> CompletableFuture.failedFuture(failure)));
  }

  /** Removes what could make the next initialization fail with {@code failure} too. */
  private CompletableFuture<?> prepareRetry(Exception failure) {
    // The coordinator's address may have passed to another cluster.
    coordinator.invalidateCoordinator();
    if (!(failure instanceof BlockedPartitionException)) {
      return completedFuture(null);
    }
    return hangingTransactions
        .commitTransactions(initializer.listOwnProducerIds(), initializer.getStuckProducerIds())
        .handle(
            (ignored, cause) -> {
              if (cause != null) {
                LOG.warn(
                    "Cannot end hanging transactions of {}: {}",
                    client.getTopic(),
                    Futures.unwrapFailure(cause).getMessage());
              }
              return cause == null;
            });
  }

  private TransactionProtocol createProtocol() {
    return new TransactionProtocol(client, coordinator, clock, markerChecksums);
  }

  private CompletableFuture<long[]> startReadOnly() {
    producer = null;
    return checkTopic()
        .thenCompose(ignored -> claim.startReadOnlyPhase(this::requestOffsets))
        .thenApply(
            offsets -> {
              health.recordInitialization(System.nanoTime());
              return offsets;
            });
  }

  private CompletableFuture<List<PartitionOffsets>> requestOffsets() {
    return Futures.collectResults(
        Arrays.stream(partitions).mapToObj(client.offsets()::requestOffsets).toList());
  }

  /** Each attempt to initialize uses up producer epochs, so none is repeated during an outage. */
  private CompletableFuture<?> checkLeadersBeforeRetry() {
    boolean isRetry = hasStartedInitialization;
    hasStartedInitialization = true;
    return isRetry ? requestEndOffsets() : completedFuture(null);
  }

  /**
   * Returns the partitions that get a marker. In a large topic the empty ones do too, so that the
   * first rows do not wait for the connections and the code that a commit needs in the brokers.
   */
  private CompletableFuture<Map<Integer, Long>> requestEndOffsets() {
    return requestOffsets()
        .thenApply(
            offsets ->
                IntStream.range(0, partitions.length)
                    .filter(index -> isLargeTopic() || offsets.get(index).endOffset() > 0)
                    .boxed()
                    .collect(
                        toMap(
                            index -> partitions[index], index -> offsets.get(index).endOffset())));
  }

  private CompletableFuture<long[]> writeBatch(ResultBatch batch) {
    ProducerIdAndEpoch identity = producer;
    if (identity == null && claim.isReadOnly()) {
      return claim.endReadOnlyPhase(this::requestOffsets);
    }
    if (identity == null) {
      throw new IllegalStateException("The writer for " + coordinator + " is not initialized");
    }
    producer = null;
    if (batch.getRecordCount() == 0) {
      return checkTopic().thenApply(ignored -> completeBatch(identity));
    }
    CompletableFuture<long[]> result = new CompletableFuture<>();
    writeRemainingRecords(new UncommittedRecords(batch), identity, result);
    return result;
  }

  private void writeRemainingRecords(
      UncommittedRecords records, ProducerIdAndEpoch identity, CompletableFuture<long[]> result) {
    if (records.isEmpty()) {
      result.complete(completeBatch(identity));
      return;
    }
    long startNanos = System.nanoTime();
    Futures.handleOutcome(
        Futures.startOperation(() -> opener.takeStart(createProtocol(), identity))
            .thenCompose(start -> writeTransaction(records, start)),
        commit -> {
          hasLastCommitFailed = false;
          hasCommittedRows = true;
          otherWriters.recordCommit();
          health.recordTransaction(System.nanoTime());
          recordEndOffsets(commit.endOffsets());
          // A throttled upload must begin its transaction, whose timeout would otherwise run.
          if (mayOpenTransactionsEarly && isLargeTopic() && !limit.isActive() && !isClosed) {
            opener.maybeOpenTransaction(createProtocol(), commit);
          }
          writeRemainingRecords(records, commit.nextProducer(), result);
        },
        failure -> {
          clock.recordFailure(failure);
          maybeAddCompressionMargin(failure);
          if (hasLastCommitFailed) {
            retryDelay =
                client
                    .thread()
                    .startDelay(startNanos + REPEATED_FAILURE_DELAY.toNanos() - System.nanoTime());
          }
          hasLastCommitFailed = true;
          result.completeExceptionally(
              otherWriters.classifyFailure(
                  failure, Duration.ofNanos(System.nanoTime() - startNanos)));
        });
  }

  private CompletableFuture<Commit> writeTransaction(
      UncommittedRecords records, TransactionOpener.Start start) {
    recordEndOffsets(start.endOffsets());
    return uploadRecords(records, start.producer())
        .thenCompose(
            upload -> {
              Map<Integer, Long> offsets =
                  new HashMap<>(start.isOpen() ? start.endOffsets() : Map.of());
              offsets.putAll(upload.getEndOffsets());
              return createProtocol()
                  .commitTransaction(start.producer(), offsets, upload.getUnreplicatedEpochs());
            });
  }

  /** Appends the first of {@code records}, and removes them if they may be committed. */
  private CompletableFuture<TransactionUpload> uploadRecords(
      UncommittedRecords records, ProducerIdAndEpoch identity) {
    int limitBytes = limit.getLimitBytes();
    long timestampMillis = clock.getMillis();
    String transactionalId = coordinator.getTransactionalId();
    return checkTopic()
        .thenApplyAsync(
            batchLimit ->
                BatchEncoder.encodeTransaction(
                    records, limitBytes, identity, timestampMillis, partitions.length, batchLimit),
            executors.encoder())
        .thenComposeAsync(
            batches ->
                uploadBatches(
                    records,
                    new TransactionUpload(client, transactionalId, !isLargeTopic(), batches)),
            client.thread())
        .thenCompose(
            upload ->
                upload
                    // A recreated topic can have as many markers as this one.
                    .checkTopicId(partition -> hasCommittedRows ? getEndOffset(partition) : 0)
                    .thenCompose(ignored -> createProtocol().checkTimestamp(timestampMillis))
                    .thenApply(
                        ignored -> {
                          checkUpload(upload, identity);
                          records.removeRecords(upload.getRecordCounts());
                          return upload;
                        }));
  }

  /** Throws unless the transaction of {@code upload} may be committed. */
  private void checkUpload(TransactionUpload upload, ProducerIdAndEpoch identity) {
    // While a topic has no rows, a deleted job's successor can take it, and fences nobody.
    if (isClosed && !hasCommittedRows) {
      Futures.ignoreOutcome(coordinator.abortTransaction(identity));
      throw createClosedFailure();
    }
    // A partition that was empty at the initialization has no marker of this writer, so its leader
    // may since have accepted a predecessor's delayed request. In a large topic, so it may from
    // release 0.5.0.
    checkNoOtherRecords(upload, offset -> offset == 0 || isLargeTopic() || !hasCommittedRows);
  }

  private CompletableFuture<TransactionUpload> uploadBatches(
      UncommittedRecords records, TransactionUpload upload) {
    return (limit.isActive() ? upload.appendWithOneRequest() : upload.appendBatches())
        .whenComplete(
            (ignored, failure) -> {
              limit.recordUpload(
                  records.estimateBytes(upload.getRecordCounts()), upload.isDelayed());
              health.recordUpload(upload.wasThrottled(), limit.isActive());
            })
        .thenApply(ignored -> upload);
  }

  /**
   * Fails unless the upload directly follows this writer's last record or marker, in each partition
   * whose previous end offset matches {@code isChecked}.
   */
  private void checkNoOtherRecords(TransactionUpload upload, LongPredicate isChecked) {
    upload
        .getEndOffsets()
        .forEach(
            (partition, endOffset) -> {
              long previousOffset = getEndOffset(partition);
              if (isChecked.test(previousOffset)
                  && endOffset
                      > previousOffset + upload.getRecordCounts().getOrDefault(partition, 0)) {
                throw new KafkaException(
                    "Another producer has written to "
                        + client.getTopic().describePartition(partition));
              }
            });
  }

  private long getEndOffset(int partition) {
    return endOffsets[Arrays.binarySearch(partitions, partition)];
  }

  private void recordEndOffsets(Map<Integer, Long> offsets) {
    offsets.forEach(
        (partition, offset) -> endOffsets[Arrays.binarySearch(partitions, partition)] = offset);
  }

  private long[] completeBatch(ProducerIdAndEpoch nextIdentity) {
    health.recordCommit();
    return completeRequest(nextIdentity);
  }

  private long[] completeRequest(ProducerIdAndEpoch nextIdentity) {
    producer = nextIdentity;
    return endOffsets.clone();
  }

  /** Fails if metadata that is at most a few seconds old shows another id or partition count. */
  private CompletableFuture<BatchSizeLimit> checkTopic() {
    return repeatWhileOpen(client.metadata()::refreshLeadersAndSettings)
        .thenApply(
            settings -> {
              recordSettings(settings);
              checkPartitionCount();
              return requireNonNull(batchSizeLimit);
            });
  }

  private void recordSettings(TopicSettings settings) {
    if (batchSizeLimit == null || !batchSizeLimit.settings().equals(settings)) {
      setBatchSizeLimit(new BatchSizeLimit(settings, /* hasCompressionMargin= */ false));
    }
  }

  /** Most batches shrink, so the margin applies only from a refusal until the settings change. */
  private void maybeAddCompressionMargin(Exception failure) {
    if (failure instanceof RecordTooLargeException
        && batchSizeLimit != null
        && batchSizeLimit.settings().isCompressedByBroker()) {
      setBatchSizeLimit(
          new BatchSizeLimit(batchSizeLimit.settings(), /* hasCompressionMargin= */ true));
    }
  }

  private void setBatchSizeLimit(BatchSizeLimit newLimit) {
    batchSizeLimit = newLimit;
    sizeLimit = newLimit.createRecordLimit();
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
    return repeatWhileOpen(client, this::checkOpen, attempt);
  }

  /** Repeats {@code attempt} for up to {@link #TIMEOUT}, or until {@code checkOpen} throws. */
  static <T> CompletableFuture<T> repeatWhileOpen(
      TopicClient client, Runnable checkOpen, Supplier<CompletableFuture<T>> attempt) {
    return Retry.repeatAttempt(
        client.thread(),
        TIMEOUT,
        () -> {
          checkOpen.run();
          return attempt.get();
        });
  }

  private void checkOpen() {
    claim.checkNotLost();
    if (isClosed) {
      throw createClosedFailure();
    }
  }

  private CancellationException createClosedFailure() {
    return new CancellationException("The writer for " + coordinator + " is closed");
  }
}
