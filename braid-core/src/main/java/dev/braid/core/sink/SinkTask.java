package dev.braid.core.sink;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.RecordSizeLimit;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.task.FinalCheckpoint;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import dev.braid.state.store.DiskCache;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the rows of its result partitions in transactions (R10). It has no checkpoint: owners keep
 * what it has not confirmed, and the position in the topic of what it has. {@link SinkState} lists
 * its states.
 *
 * <p>It confirms the frames of a transaction about one commit interval after its commit. Owners
 * answer a confirmation with their next frame, so their frames arrive together and share a
 * transaction ({@link CommitSchedule}).
 */
public final class SinkTask implements Task, RowReceiver.Listener, VersionCheck.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(SinkTask.class);

  /** The size at which a transaction ends, as a multiple of the size limit of a frame. */
  private static final int TRANSACTION_SIZE_FACTOR = 16;

  /** If memory permits, JSON of up to this multiple of a frame's size limit is not split. */
  private static final int ORDINARY_EXPANSION_FACTOR = 8;

  /** A small share of the memory area does not lower the split size below this. */
  private static final int MIN_SPLIT_BYTES = 8 << 10;

  /** A transaction that exceeds the task's share takes at most this part of the memory area. */
  private static final int MAX_BORROWED_AREA_DIVISOR = 4;

  private record CommittedFrame(SinkFrame frame, long confirmationNanos) {}

  private final TaskContext context;
  private final ResultWriter writer;
  private final ResultEncoder encoder;
  private final RejectedKeyLimit rejectedKeyLimit;
  private final RowReceiver owners;

  private final SnapshotFilter filter;
  private final LookupQueue lookups;
  private final VersionCheck versionCheck;
  private final PublishedPositions inputPositions;
  private final PoolAccount memory;
  private final long[] unconfirmedFrameBytes;
  private final long commitIntervalNanos;
  private final CommitSchedule schedule;
  private final List<SinkFrame> readyFrames = new ArrayList<>();
  private final Queue<CommittedFrame> committedFrames = new ArrayDeque<>();

  /** Counts scanned records, on the connector's threads, and merge steps and compared frames. */
  private final LongAdder scanStepCount = new LongAdder();

  /** The frames of the transaction that is being encoded or committed. */
  private List<SinkFrame> openFrames = List.of();

  private ResultEncoder.@Nullable Transaction encoded;
  private SinkState state = SinkState.CREATED;

  /** Each initialization replaces it. */
  private CheckedResultWriter checkedWriter;

  /** The position when the last subscriptions ended. The scans have read only records before it. */
  private ResultPosition scannedPosition = ResultPosition.NONE;

  /** The number of first frames whose position is being looked up. */
  private int positionCheckCount;

  /** What the transaction counts as until it is encoded. */
  private long reservedBytes;

  private boolean hasReadInputPositions;
  private boolean isStopping;
  private long leaderCheckNanos;
  private long initializeNanos;

  private long writtenRowCount;
  private long transactionCount;
  private long lossCount;
  private long batchStartTransactionCount;

  public SinkTask(TaskContext context, DiskCache disk) {
    JobTopology topology = context.getTopology();
    SinkPlan plan = topology.plan().sinks().get(context.getId().stage());
    this.context = context;
    this.commitIntervalNanos = TimeUnit.MILLISECONDS.toNanos(plan.commitIntervalMillis());
    this.schedule =
        new CommitSchedule(
            commitIntervalNanos,
            topology.results().stream().mapToInt(ResultTopic::taskCount).sum());
    this.memory = context.openMemoryAccount(MemoryArea.SINKS);
    VersionHasher hasher = new VersionHasher(context.getServices().random().nextLong());
    this.encoder = new ResultEncoder(topology, context.getId(), hasher);
    this.rejectedKeyLimit = new RejectedKeyLimit(plan.topic());
    this.owners =
        new RowReceiver(
            context, context.getRouter().listSinkSenders(plan.view(), context.getId()), this);
    this.unconfirmedFrameBytes = new long[owners.getEdgeCount()];
    this.writer =
        RepairedResultWriter.openWriter(
            context.getServices().connectors(), topology, context.getId());
    this.checkedWriter = new CheckedResultWriter(writer);
    this.lookups =
        new LookupQueue(context, hasher, owners, this::addReadyFrame, this::handleScanFailure);
    this.filter =
        new SnapshotFilter(
            context,
            new TopicScan.Resources(
                writer, disk, context.openMemoryAccount(MemoryArea.SINKS), hasher, scanStepCount),
            owners,
            lookups::addFrame,
            this::handleScanFailure);
    this.inputPositions = new PublishedPositions(context);
    this.versionCheck = new VersionCheck(context, writer, owners, scanStepCount, this);
  }

  @Override
  public void start() {
    Optional<InputLoss> loss = context.getPlacement().findInputLoss(context.getId());
    if (loss.isPresent()) {
      throw loss.get().createFailure();
    }
    transitionTo(SinkState.UNINITIALIZED);
  }

  @Override
  public void handleMessage(Message message) {
    switch (message.header().type()) {
      case ROW_FRAME -> owners.handleFrame(message);
      case VERSION_REPLY -> versionCheck.handleReply(message);
      default ->
          throw new FormatException("a sink task got a message of type " + message.header().type());
    }
  }

  @Override
  public void handleFrame(int edge, RowFrame frame) {
    if (frame.isNotice()) {
      if (frame.scanOffsets().length > 0) {
        filter.announceSnapshot(edge, frame);
      }
      return;
    }
    unconfirmedFrameBytes[edge] = frame.rows().getRemaining();
    if (frame.sequence() == 1) {
      checkConfirmedPosition(edge, frame);
    } else {
      filter.addFrame(edge, frame);
    }
  }

  @Override
  public void handleCheckedFrame(int edge, RowFrame frame) {
    filter.addFrame(edge, frame);
  }

  @Override
  public void handleLowerVersion() {
    throw new PermanentFailureException(
        "Result topic '%s' has a higher version of a key than the job has now, so Kafka has lost input records that were already published, or another program has written a row to that topic"
            .formatted(context.getTopology().plan().sinks().get(context.getId().stage()).topic()),
        Diagnosis.ofKind(Diagnosis.Kind.DIVERGED));
  }

  @Override
  public ResultPosition getResultPosition() {
    return checkedWriter.getPosition();
  }

  @Override
  public long getTransactionCount(int edge) {
    boolean waitsForCommit =
        state == SinkState.COMMITTING
            && (isInOpenTransaction(edge)
                || lookups.listUnencodedFrames(readyFrames).stream()
                    .anyMatch(ready -> ready.edge() == edge)
                || committedFrames.stream()
                    .anyMatch(committed -> committed.frame().edge() == edge));
    long count = writer.countTransactions();
    return waitsForCommit && count > batchStartTransactionCount ? count : 0;
  }

  @Override
  public void handlePlacement() {
    owners.handlePlacement();
  }

  @Override
  public long step(long nowNanos) {
    if (!state.isSubscribed()) {
      return state == SinkState.UNINITIALIZED ? maybeInitialize(nowNanos) : Clock.NEVER;
    }
    long deadline =
        versionCheck.hasFrames()
            ? versionCheck.step(
                nowNanos, checkedWriter.getPosition().offsets(), this::isInOpenTransaction)
            : Clock.NEVER;
    boolean expectsFirstFrames =
        positionCheckCount > 0 || versionCheck.hasFrames() || owners.hasUnansweredEdges();
    deadline =
        Math.min(
            deadline,
            filter.maybeStartScan(nowNanos, this::isInOpenTransaction, expectsFirstFrames));
    deadline = Math.min(deadline, Math.min(owners.step(nowNanos), maybeCheckLeaders(nowNanos)));
    deadline = Math.min(deadline, inputPositions.step(nowNanos));
    if (state == SinkState.ENCODED
        && (hasReadInputPositions
            || Objects.requireNonNull(encoded).batch().getRecordCount() == 0)) {
      commitBatch(Objects.requireNonNull(encoded));
    }
    if (state == SinkState.IDLE) {
      deadline = Math.min(deadline, advanceSchedule(nowNanos));
    }
    lookups.maybeStartLookup(computeLookupBytes());
    filter.closeUnusedScans(lookups.listUnencodedFrames(readyFrames));
    memory.setUsedBytes(computeUsedBytes());
    return deadline;
  }

  @Override
  public boolean isPublishing() {
    return state.isSubscribed();
  }

  @Override
  public boolean isCurrent() {
    return owners.hasCaughtUp();
  }

  /** An open transaction would have to be aborted before the successor could write. */
  @Override
  public boolean prepareHandover(long requestNanos) {
    return state == SinkState.CREATED
        || state == SinkState.UNINITIALIZED
        || state == SinkState.IDLE;
  }

  /** The job's stop waits for the last rows, so they do not wait for the commit interval. */
  @Override
  public FinalCheckpoint prepareFinalCheckpoint() {
    isStopping = true;
    return FinalCheckpoint.COMPLETE;
  }

  @Override
  public void abandonFinalCheckpoint() {
    isStopping = false;
  }

  @Override
  public long countScanSteps() {
    return scanStepCount.sum() + writer.countTransactions();
  }

  @Override
  public void collectStatistics(TaskStatistics statistics) {
    statistics.values().put(TaskMetric.ROWS_WRITTEN, writtenRowCount);
    statistics.values().put(TaskMetric.TRANSACTIONS, transactionCount);
    schedule.collectStatistics(statistics);
    writer.findProblem().ifPresent(statistics.problems()::add);
    statistics.values().put(TaskMetric.RESULT_LOSSES, lossCount);
  }

  @Override
  public void close() {
    filter.close();
    versionCheck.close();
    inputPositions.close();
    writer.close();
  }

  /**
   * The subscriptions leave only after a lease check, so a fenced epoch that initializes gets no
   * rows.
   */
  private long maybeInitialize(long nowNanos) {
    if (nowNanos < initializeNanos) {
      return initializeNanos;
    }
    transitionTo(SinkState.INITIALIZING);
    positionCheckCount = 0;
    checkedWriter = new CheckedResultWriter(writer);
    checkedWriter.initialize(
        createWriteCallback(
            position ->
                checkedWriter.checkPosition(
                    filter.hasScans() ? scannedPosition : ResultPosition.NONE,
                    createWriteCallback(
                        check ->
                            subscribeToOwners(
                                check.retainedPosition().isNone()
                                    && !check.hasCompactedMarker())))));
    return Clock.NEVER;
  }

  /** No record is committed before this scan has ended. */
  private void readInputPositions() {
    hasReadInputPositions = false;
    Callback<Collection<InputPosition>> callback =
        createReadCallback(
            positions -> {
              inputPositions.addStoredPositions(positions);
              hasReadInputPositions = true;
            });
    new LastPositionsScan(context, writer, checkedWriter.getPosition().offsets(), callback)
        .startScan();
  }

  private void subscribeToOwners(boolean areScansValid) {
    transitionTo(SinkState.IDLE);
    scheduleLeaderCheck();
    filter.resetEdges(checkedWriter.getPosition().offsets());
    if (areScansValid) {
      filter.resumeScans();
    } else {
      filter.discardScans();
    }
    owners.subscribeAll();
    readInputPositions();
  }

  /** Takes a first frame only if the topic still has the rows that its owner counts as written. */
  private void checkConfirmedPosition(int edge, RowFrame frame) {
    positionCheckCount++;
    checkedWriter.checkPosition(
        frame.confirmedPosition(),
        createReadCallback(
            check -> {
              ResultPosition retained = check.retainedPosition();
              positionCheckCount--;
              if (!owners.isCurrent(edge, frame)) {
                return;
              }
              if (!retained.isNone()) {
                requestAllRows(edge, frame.confirmedPosition(), retained);
              } else if (check.hasCompactedMarker() && !canRewriteRows()) {
                throw createCompactionFailure();
              } else if ((precedesTakeover(frame.confirmedPosition()) || check.hasCompactedMarker())
                  && !owners.isSubscribedToAllRows(edge)) {
                owners.subscribeToAllRows(edge, checkedWriter.getRetainedPosition());
              } else if (frame.needsVersionCheck()) {
                versionCheck.addFrame(edge, frame);
              } else {
                filter.addFrame(edge, frame);
              }
            }));
  }

  /** A view with {@code DISTINCT ON} keeps no record that it could compare with the topic. */
  private boolean canRewriteRows() {
    JobPlan plan = context.getTopology().plan();
    int view = plan.sinks().get(context.getId().stage()).view();
    return plan.views().get(view).findRecordCopy().isEmpty();
  }

  private PermanentFailureException createCompactionFailure() {
    return new PermanentFailureException(
        "Result topic '%s' was compacted, so a view with DISTINCT ON cannot tell whether it still has the confirmed records"
            .formatted(context.getTopology().plan().sinks().get(context.getId().stage()).topic()),
        Diagnosis.EXTERNAL);
  }

  /** Returns whether another cluster may have replaced rows that {@code confirmed} covers. */
  private boolean precedesTakeover(ResultPosition confirmed) {
    ResultTopic topic = context.getTopology().results().get(context.getId().stage());
    int[] partitions = listPartitions();
    long[] offsets = confirmed.offsets();
    return IntStream.range(0, offsets.length)
        .anyMatch(index -> topic.hasTakeoverAfter(partitions[index], offsets[index]));
  }

  private int[] listPartitions() {
    TaskId id = context.getId();
    return context.getTopology().results().get(id.stage()).listPartitions(id.index());
  }

  private boolean isInOpenTransaction(int edge) {
    return openFrames.stream().anyMatch(open -> open.edge() == edge);
  }

  private void requestAllRows(int edge, ResultPosition lostPosition, ResultPosition retained) {
    LOGGER.warn(
        "Task {} found that Kafka has lost committed rows before offsets {} of its partitions. It"
            + " will compare all rows of {} with the topic, and write the missing ones again",
        context.getName(),
        lostPosition.offsets(),
        context.getTopology().getTaskName(owners.getSender(edge)));
    lossCount++;
    owners.subscribeToAllRows(edge, markDeletedPartitions(lostPosition, retained));
  }

  /**
   * The owner learns of a premature deletion from this task, since its own topology may be older.
   */
  private ResultPosition markDeletedPartitions(
      ResultPosition lostPosition, ResultPosition retained) {
    ResultTopic topic = context.getTopology().results().get(context.getId().stage());
    int[] partitions = topic.listPartitions(context.getId().index());
    int[] epochs = new int[partitions.length];
    Arrays.setAll(
        epochs,
        index ->
            topic.hasPrematureDeletionAfter(partitions[index], lostPosition.offsets()[index])
                ? ResultPosition.DELETED_EPOCH
                : retained.leaderEpochs()[index]);
    return new ResultPosition(retained.offsets(), epochs);
  }

  /** Each commit checks the leaders too, so this matters only while no rows arrive. */
  private long maybeCheckLeaders(long nowNanos) {
    if (nowNanos >= leaderCheckNanos && state == SinkState.IDLE) {
      leaderCheckNanos = Clock.NEVER;
      checkedWriter.checkLeaders(createReadCallback(position -> scheduleLeaderCheck()));
    }
    return state == SinkState.IDLE ? leaderCheckNanos : Clock.NEVER;
  }

  private void scheduleLeaderCheck() {
    leaderCheckNanos = context.getNanos() + 2 * context.getSettings().statusIntervalNanos();
  }

  private void addReadyFrame(SinkFrame frame) {
    frame.frame().inputPositions().forEach(inputPositions::addPosition);
    schedule.recordFrame(context.getNanos(), readyFrames.isEmpty(), isConfirmedImmediately(frame));
    readyFrames.add(frame);
  }

  /** A postponement covers both steps, so that no late frame overtakes a confirmation. */
  private long advanceSchedule(long nowNanos) {
    long postponementNanos = schedule.computePostponementNanos(writer.estimateWriteDelayNanos());
    return postponementNanos > 0 && !isStopping
        ? nowNanos + postponementNanos
        : Math.min(maybeConfirmFrames(nowNanos), maybeEncodeFrames(nowNanos));
  }

  private long maybeEncodeFrames(long nowNanos) {
    readyFrames.removeIf(ready -> !owners.isCurrent(ready.edge(), ready.frame()));
    if (readyFrames.isEmpty()) {
      return Clock.NEVER;
    }
    boolean mayGetMoreFrames = readyFrames.size() + committedFrames.size() < owners.getEdgeCount();
    long startNanos = schedule.getStartNanos(mayGetMoreFrames);
    if (nowNanos < startNanos && !isStopping) {
      return startNanos;
    }
    schedule.recordTransactionStart(nowNanos);
    List<SinkFrame> frames = List.copyOf(readyFrames);
    long frameBytes = context.getSettings().maxFrameBytes();
    long previousBytes = memory.getUsedBytes();
    long readyBytes = frames.stream().mapToLong(ready -> ready.frame().rows().getRemaining()).sum();
    long maxBytes = reserveTransactionBytes(memory, frameBytes, readyBytes);
    reservedBytes = memory.getUsedBytes() - previousBytes;
    long maxBytesPerFrame =
        maxBytes < frameBytes
            ? maxBytes
            : Math.max(maxBytes, computeSplitBytes(frameBytes, memory.getShareBytes()));
    RecordSizeLimit sizeLimit = writer.getSizeLimit();
    openFrames = frames;
    transitionTo(SinkState.ENCODING);
    context
        .getServices()
        .background()
        .submit(
            () -> encoder.encodeFrames(frames, maxBytes, maxBytesPerFrame, sizeLimit),
            createWriteCallback(
                transaction -> {
                  transitionTo(SinkState.ENCODED);
                  encoded = transaction;
                  openFrames = frames.subList(0, transaction.frameCount());
                  readyFrames
                      .subList(0, transaction.frameCount())
                      .removeIf(ready -> !ready.hasUnencodedRows());
                  if (transaction.frameCount() < frames.size()
                      || openFrames.stream().anyMatch(SinkFrame::hasUnencodedRows)) {
                    schedule.recordFullTransaction();
                  }
                }));
    return Clock.NEVER;
  }

  /**
   * Returns the size of JSON at which a frame continues in the next transaction. {@code shareBytes}
   * is the share of one of the task's two memory accounts.
   */
  static long computeSplitBytes(long maxFrameBytes, long shareBytes) {
    long limitBytes = ORDINARY_EXPANSION_FACTOR * maxFrameBytes;
    return Math.min(limitBytes, Math.max(MIN_SPLIT_BYTES, 2 * Math.min(limitBytes, shareBytes)));
  }

  /**
   * Returns the size at which a transaction ends that has {@code readyBytes} of frames. All sink
   * tasks may encode at once, so a size above the task's share needs a reservation. Without one the
   * task still does not wait, because a stalled sink may hold the memory (P3).
   */
  static long reserveTransactionBytes(PoolAccount memory, long frameBytes, long readyBytes) {
    long borrowedBytes =
        Math.min(
            Math.min(ORDINARY_EXPANSION_FACTOR * readyBytes, TRANSACTION_SIZE_FACTOR * frameBytes),
            memory.getPool().getLimitBytes() / MAX_BORROWED_AREA_DIVISOR);
    for (; borrowedBytes > Math.max(frameBytes, memory.getShareBytes()); borrowedBytes /= 2) {
      if (memory.tryReserve(2 * (borrowedBytes + frameBytes))) {
        return borrowedBytes;
      }
    }
    // The last frame can double the size, and a batch counts twice.
    if (memory.getShareBytes() < frameBytes && !memory.tryReserve(4 * frameBytes)) {
      return Math.min(frameBytes, Math.max(MIN_SPLIT_BYTES, memory.getShareBytes() / 2));
    }
    return memory.isExceeded()
        ? frameBytes
        : Math.max(
            frameBytes, Math.min(TRANSACTION_SIZE_FACTOR * frameBytes, memory.getShareBytes()));
  }

  private void commitBatch(ResultEncoder.Transaction transaction) {
    if (transaction.hasLowerVersion()) {
      handleLowerVersion();
    }
    ResultBatch batch = transaction.batch();
    batchStartTransactionCount = writer.countTransactions();
    if (batch.getRecordCount() == 0) {
      if (openFrames.stream().anyMatch(open -> open.frame().isPositionCheck())) {
        transitionTo(SinkState.COMMITTING);
        checkedWriter.checkLeaders(createWriteCallback(position -> finishEmptyTransaction()));
      } else {
        finishEmptyTransaction();
      }
      return;
    }
    batch.setInputPositions(inputPositions.encodePositions());
    transitionTo(SinkState.COMMITTING);
    long[] startOffsets = checkedWriter.getPosition().offsets();
    checkedWriter.commitBatch(
        batch,
        listPartitions(),
        () -> schedule.recordWrite(context.getNanos()),
        createWriteCallback(
            position -> {
              scheduleLeaderCheck();
              writtenRowCount += batch.getRecordCount();
              transactionCount++;
              long confirmationNanos = schedule.recordCommit(context.getNanos());
              Iterator<byte[]> entries = transaction.frameEntries().iterator();
              for (SinkFrame open : openFrames) {
                filter.recordCommit(open.edge(), startOffsets, position.offsets(), entries.next());
                if (!open.hasUnencodedRows()) {
                  scheduleConfirmation(open, confirmationNanos);
                }
              }
              if (isStopping && context.getTopology().plan().deduplicates()) {
                // The final checkpoints of the other owners need the new position too (R17).
                owners.sendAllStatuses();
              }
              transitionTo(SinkState.IDLE);
            }));
  }

  private void finishEmptyTransaction() {
    for (SinkFrame open : openFrames) {
      if (!open.scans().isEmpty()) {
        scanStepCount.increment();
      }
      if (open.rejectedRows().isEmpty()) {
        confirmFrame(open);
      } else {
        scheduleConfirmation(open, context.getNanos() + commitIntervalNanos);
      }
    }
    transitionTo(SinkState.IDLE);
    context.requestStep();
  }

  /** A recovery ends only with the frame after the first. */
  private static boolean isConfirmedImmediately(SinkFrame written) {
    return written.frame().needsImmediateConfirmation() || written.frame().sequence() == 1;
  }

  private void scheduleConfirmation(SinkFrame written, long confirmationNanos) {
    if (isConfirmedImmediately(written)) {
      confirmFrame(written);
    } else {
      committedFrames.add(new CommittedFrame(written, confirmationNanos));
    }
  }

  private long maybeConfirmFrames(long nowNanos) {
    while (!committedFrames.isEmpty()) {
      if (nowNanos < committedFrames.element().confirmationNanos() && !isStopping) {
        return committedFrames.element().confirmationNanos();
      }
      confirmFrame(committedFrames.remove().frame());
      schedule.recordConfirmation(nowNanos);
    }
    return Clock.NEVER;
  }

  /** Returns the callback of the initialization, encoding or commit that the state waits for. */
  private <T> Callback<T> createWriteCallback(Consumer<T> onSuccess) {
    return context.createCallback(
        result -> {
          if (state == SinkState.DRAINING) {
            transitionTo(SinkState.UNINITIALIZED);
          } else {
            onSuccess.accept(result);
          }
        },
        this::handleWriteFailure);
  }

  /**
   * An encoding that fails for another cause than the disk would fail again, so it ends the epoch.
   */
  private void handleWriteFailure(Exception failure) {
    if (state == SinkState.ENCODING
        && !(failure instanceof UncheckedIOException
            || failure instanceof PermanentFailureException)) {
      throw new IllegalStateException("encoding the result records failed: " + failure, failure);
    }
    handleFailure(failure, SinkState.UNINITIALIZED);
  }

  /** Returns the callback of a lookup, which counts only until the current subscriptions end. */
  private <T> Callback<T> createReadCallback(Consumer<T> onSuccess) {
    CheckedResultWriter requester = checkedWriter;
    return context.createCallback(
        result -> {
          if (requester.equals(checkedWriter) && state.isSubscribed()) {
            onSuccess.accept(result);
          }
        },
        failure -> {
          if (requester.equals(checkedWriter) && state.isSubscribed()) {
            handleReadFailure(failure);
          }
        });
  }

  /** A scan outlives the subscriptions. If it fails meanwhile, the initialization resumes it. */
  @Override
  public void handleScanFailure(Exception failure) {
    if (state.isSubscribed()) {
      handleReadFailure(failure);
    }
  }

  private void handleReadFailure(Exception failure) {
    boolean isWriting = state == SinkState.ENCODING || state == SinkState.COMMITTING;
    handleFailure(failure, isWriting ? SinkState.DRAINING : SinkState.UNINITIALIZED);
  }

  /**
   * Every pending frame belongs to a subscription that ends here, so none of them will be written.
   */
  private void handleFailure(Exception failure, SinkState nextState) {
    if (failure instanceof PermanentFailureException permanent && !isTruncation(permanent)) {
      throw permanent;
    }
    if (failure instanceof UncheckedIOException) {
      filter.recordDiskFailure();
    }
    if (TopicScan.isFatalFailure(failure)) {
      filter.discardScans();
    }
    if (state.isSubscribed()) {
      scannedPosition = checkedWriter.getPosition();
    }
    LOGGER.warn(
        "Task {} will initialize its producer again: {}", context.getName(), failure.toString());
    initializeNanos =
        context.getNanos()
            + (state.isSubscribed() ? 0 : context.getSettings().getMaxRetryIntervalNanos());
    transitionTo(nextState);
    owners.suspend();
    filter.resetEdges(new long[0]);
    filter.closeUnusedScans(lookups.listUnencodedFrames(readyFrames));
  }

  /** A scan can meet a truncation. That stops a source, but a sink can write its rows again. */
  private static boolean isTruncation(PermanentFailureException failure) {
    Diagnosis.Kind kind = failure.getDiagnosis().kind();
    return kind == Diagnosis.Kind.TRUNCATED || kind == Diagnosis.Kind.DIVERGED;
  }

  /** A batch counts twice, because the writer copies it into Kafka's format. */
  private long computeUsedBytes() {
    long byteCount = encoded == null ? reservedBytes : 2L * encoded.batch().getSizeBytes();
    return byteCount
        + versionCheck.computeUsedBytes()
        + Arrays.stream(unconfirmedFrameBytes).sum()
        + computeLookupBytes();
  }

  private long computeLookupBytes() {
    long byteCount = 0;
    for (SinkFrame ready : readyFrames) {
      byteCount += ready.getLookupBytes();
    }
    return byteCount;
  }

  private void confirmFrame(SinkFrame written) {
    if (owners.isCurrent(written.edge(), written.frame())) {
      unconfirmedFrameBytes[written.edge()] = 0;
      written.rejectedRows().forEach(row -> rejectedKeyLimit.checkRow(row, context.getNanos()));
      owners.confirmFrame(written.edge(), written.frame(), written.rejectedRows());
    }
  }

  private void transitionTo(SinkState nextState) {
    state = state.transitionTo(nextState);
    if (state == SinkState.IDLE || state == SinkState.UNINITIALIZED) {
      openFrames = List.of();
      encoded = null;
      reservedBytes = 0;
    }
  }
}
