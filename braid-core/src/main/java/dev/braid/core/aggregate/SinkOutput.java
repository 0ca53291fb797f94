package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.RejectedRow;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.edge.AppliedPositions;
import dev.braid.core.edge.RowSender;
import dev.braid.core.edge.UnconfirmedRows;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.metadata.KeyList;
import dev.braid.core.metadata.StoredSink;
import dev.braid.core.metadata.StoredSinkEdge;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.KeyTime;
import dev.braid.state.LazyTable;
import dev.braid.state.TaskStore;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An owner's edges to the tasks of one sink, and their part of its checkpoint (R10). */
final class SinkOutput implements UnconfirmedRows.Table {
  /** The mean key length covers about this many rows. */
  private static final int KEY_SAMPLE_COUNT = 64;

  private static final int MIN_ROW_LIMIT = 64;

  /**
   * A queue of this size spills even if its sink takes rows and memory is free. That bounds the
   * keys that each checkpoint copies.
   */
  private static final long MAX_QUEUE_BYTES = 8 << 20;

  /** The frames that a sink task holds of all its owners take at most this many size limits. */
  private static final int MAX_FRAME_COUNT_PER_SINK = 8;

  private static final int MIN_FRAME_SHARE_BYTES = 16 << 10;

  /** A round of a scan or fill costs lookups and a transaction, so it has at least this many. */
  private static final int MIN_ROUND_ROW_COUNT = 32;

  /**
   * A stop waits this long for a sink task that confirms nothing. It outlasts a transaction's
   * timeout.
   */
  private static final long DELIVERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(45);

  /** A fill waits this long for an edge that trails the others. Its rows then queue up or spill. */
  private static final long MAX_FILL_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A recovering sink waits for a commit interval up to this one before it counts as running. */
  private static final int MAX_SHORT_COMMIT_INTERVAL_MILLIS = 1000;

  private final TaskContext context;
  private final TaskStore store;
  private final LazyTable table;
  private final OwnedRows ownedRows;
  private final int sink;
  private final int mark;
  private final RowSender sender;
  private final UnconfirmedRows rows;
  private final SpilledRows spilledRows;
  private final RejectedRows rejectedRows = new RejectedRows();
  private final SettledRanges[] settledRanges;
  private final SinkProgress progress;
  private final @Nullable SinkFill fill;
  private final PoolAccount memory;
  private final int maxFrameBytes;
  private long stallTimeoutNanos;
  private final @Nullable WindowExpiry expiry;

  /** Null unless the view deduplicates. */
  private final @Nullable WrittenIds writtenIds;

  /** Null unless the view has {@code delete_when}. */
  private final @Nullable Tombstones tombstones;

  /** The rows in flight of {@link #writtenIds} or {@link #tombstones}. */
  private final SentRows sentRows;

  /**
   * For each result partition, the earliest window end of the rows that were sent since the last
   * confirmation.
   */
  private final Int2LongOpenHashMap firstSentEndMillis = new Int2LongOpenHashMap(0);

  /** The edges whose changed rows are spilled, and the ones that can take spilled rows back. */
  private final BitSet spillingEdges = new BitSet();

  private final BitSet readyEdges = new BitSet();

  /** A moving sum of the lengths of changed keys. */
  private int recentKeyBytes;

  /** The number of rows from which an edge may spill, as of the last step. */
  private int spillRowCount = MIN_ROW_LIMIT;

  private long nextLocalWriteNanos;
  private boolean hasWithheldKeys;
  private boolean isCheckRequired;

  /**
   * Restores the unconfirmed keys from {@code metadata}, or starts at the result topic's start
   * offsets.
   */
  SinkOutput(
      TaskContext context,
      TaskStore store,
      OwnedRows ownedRows,
      AppliedPositions positions,
      int sink,
      int mark,
      Optional<StoredSink> metadata) {
    boolean isAddedLater = context.getTopology().plan().sinks().get(sink).addedLater();
    this.context = context;
    this.store = store;
    this.table = store.getLazyTable();
    this.ownedRows = ownedRows;
    this.sink = sink;
    this.mark = mark;
    this.sender =
        new RowSender(
            context, context.getRouter().listSinkTasks(sink, context.getId()), this, positions);
    this.rows = sender.getRows();
    this.memory = context.openMemoryAccount(MemoryArea.SINKS);
    this.expiry = ownedRows.getExpiry();
    this.sentRows = new SentRows(table, sender.getEdgeCount());
    this.writtenIds = WrittenIds.createIfNeeded(context, store, sentRows);
    this.tombstones = ownedRows.canErase() ? new Tombstones(ownedRows, mark, sentRows) : null;
    firstSentEndMillis.defaultReturnValue(Long.MAX_VALUE);
    maxFrameBytes = computeMaxFrameBytes();
    this.progress = new SinkProgress(context, sink, sender);
    this.spilledRows =
        new SpilledRows(
            store,
            ownedRows,
            mark,
            sender,
            this::findEdgeIfReached,
            context.getServices().clock(),
            context.getSettings().spillRowCount());
    adoptCommitInterval();
    this.settledRanges = new SettledRanges[sender.getEdgeCount()];
    Arrays.setAll(settledRanges, edge -> new SettledRanges(OffsetRanges.NONE));
    ResultTopic topic = context.getTopology().results().get(sink);
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      if (metadata.isPresent()) {
        restoreEdge(edge, metadata.get().edges().get(edge));
      } else {
        int[] partitions = topic.listPartitions(sender.getReceiver(edge).index());
        rows.restoreEdge(
            edge,
            Arrays.stream(partitions).mapToLong(topic.startOffsets()::get).toArray(),
            ResultPosition.NONE);
      }
    }
    this.fill =
        isAddedLater
            ? new SinkFill(store, ownedRows, this::addChangedRow, metadata.map(StoredSink::fill))
            : null;
    updateSpillHold();
  }

  /** Takes the interval of the current topology. */
  void adoptCommitInterval() {
    int commitIntervalMillis =
        context.getTopology().plan().sinks().get(sink).commitIntervalMillis();
    sender.setLongCommitInterval(commitIntervalMillis > MAX_SHORT_COMMIT_INTERVAL_MILLIS);
    stallTimeoutNanos =
        2
            * (context.getSettings().statusIntervalNanos()
                + TimeUnit.MILLISECONDS.toNanos(commitIntervalMillis));
  }

  /** Declares whether the owner publishes while some keys still wait for a snapshot (R7). */
  void setHasWithheldKeys(boolean hasWithheldKeys) {
    if (hasWithheldKeys != this.hasWithheldKeys) {
      this.hasWithheldKeys = hasWithheldKeys;
      updateSpillHold();
    }
  }

  /**
   * From the call that sets {@code isCheckRequired}, rows count as unconfirmed until each sink task
   * has checked its partitions again. An idle task may not have noticed a loss, or not reach Kafka.
   */
  void setCheckRequired(boolean isCheckRequired) {
    if (isCheckRequired != this.isCheckRequired) {
      this.isCheckRequired = isCheckRequired;
      sender.setCheckPending(isCheckRequired);
      context.requestStep();
    }
  }

  void setSnapshotUrgent(boolean isSnapshotUrgent) {
    sender.setSnapshotUrgent(isSnapshotUrgent);
  }

  void requireVersionChecks(BitSet partitions) {
    sender.requireVersionChecks(partitions);
  }

  void setCompleteThrough(long completeThroughMillis) {
    progress.setCompleteThrough(completeThroughMillis);
  }

  void handleStatus(Message message, boolean isPublishing) {
    if (message.header().sender().stage() == sink) {
      sender.handleStatus(message, isPublishing);
    }
  }

  void addChangedRow(int row, byte[] key, int offset, int length) {
    if (rows.isQueued(row)
        || sentRows.isInFlight(row)
        || (fill != null && !fill.hasReached(key, offset, length))) {
      return;
    }
    recentKeyBytes += length - recentKeyBytes / KEY_SAMPLE_COUNT;
    int edge = findEdge(key, offset, length);
    boolean isSpilling = spillingEdges.get(edge);
    spilledRows.recordChangedRow(
        edge, isSpilling && readyEdges.get(edge) && rows.countRows(edge) >= spillRowCount);
    if (isSpilling || (spilledRows.isOverloaded(edge) && !table.isLoaded(row))) {
      spilledRows.spillRow(edge, row);
      return;
    }
    rows.addRow(edge, row);
    // Many frames can arrive between two steps, so the limits are also checked at each doubling.
    int rowCount = rows.countRows(edge);
    if (rowCount >= spillRowCount && Integer.bitCount(rowCount) == 1) {
      spillingEdges.set(edge, isQueueFull(edge) || store.isFull());
    }
  }

  /** Lets the sink write each row that differs from its topic. It must precede the first frame. */
  void resendAllRows() {
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      long[] confirmedOffsets = rows.getConfirmedOffsets(edge);
      rows.resetScanOffsets(edge);
      markAllRows(edge, confirmedOffsets);
    }
  }

  void announceSnapshots() {
    sender.announceSnapshots();
  }

  /** Sends rows if the owner {@code isPublishing}, and returns the time of the next call. */
  long step(long nowNanos, boolean isPublishing, boolean isCurrent) {
    if (isCurrent) {
      sender.markCurrent();
    }
    for (byte[] key : rejectedRows.pollRetries(nowNanos)) {
      rows.addRow(findEdge(key, 0, key.length), table.acquireRow(key, 0, key.length));
    }
    int keyWeight = SpilledRows.computeKeyWeight(recentKeyBytes / KEY_SAMPLE_COUNT);
    int rowLimit = computeRowLimit();
    spillRowCount = Math.max(1, rowLimit / keyWeight);
    int roundRowCount = Math.max(MIN_ROUND_ROW_COUNT, 1 + rowLimit / 4);
    // A round of wide rows can exceed a frame, so an edge that is still too full takes no more.
    int maxRoundRows = spillingEdges.intersects(readyEdges) ? 0 : roundRowCount;
    SpilledRows.Progress scanProgress =
        isPublishing
            ? spilledRows.refillQueues(readyEdges, maxRoundRows)
            : SpilledRows.Progress.IDLE;
    sender.setMaxFrameBytes(computeFrameShareBytes());
    long deadline = isPublishing ? sender.sendRows(nowNanos, 0) : Clock.NEVER;
    if (isPublishing && fill != null) {
      deadline =
          Math.min(deadline, advanceFill(fill, nowNanos, Math.max(1, roundRowCount / keyWeight)));
    }
    memory.setUsedBytes(computeQueueBytes(countRows()));
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      boolean isStalled = nowNanos - sender.getReadyNanos(edge) > stallTimeoutNanos;
      boolean isReady = isPublishing && !isStalled;
      boolean hasManyRows = rows.countRows(edge) >= spillRowCount;
      // Wide rows on many edges can exhaust the budget while every edge is below the row limit.
      // Each checkpoint copies all unconfirmed keys, so long ones spill before the sink stalls.
      spillingEdges.set(
          edge,
          isQueueFull(edge)
              || (store.isOverBudget()
                  ? hasManyRows || !isReady
                  : hasManyRows && (isStalled || keyWeight > 1)));
      readyEdges.set(edge, isReady);
    }
    maybeWriteMarksLocally(nowNanos);
    if (isPublishing && !hasWithheldKeys) {
      progress.recordPublishing(nowNanos);
    }
    // Before the barrier, an empty queue does not mean that the topic has every change.
    if (isPublishing || isCurrent) {
      progress.observeEdges(
          nowNanos, (fill != null && !fill.isFinished()) || !rejectedRows.isEmpty());
    }
    if (writtenIds != null && isPublishing) {
      writtenIds.maybeRaiseHorizon(progress.getTopicCompleteThroughMillis());
    }
    return switch (scanProgress) {
      case IDLE -> deadline;
      case WAITING -> Math.min(deadline, nowNanos + context.getSettings().retryIntervalNanos());
      case ADVANCED -> nowNanos;
    };
  }

  boolean needsCheckpoint() {
    return spilledRows.needsCheckpoint(readyEdges);
  }

  boolean hasUnsavedIds() {
    return writtenIds != null && writtenIds.needsCheckpoint(this::sumScanOffsets);
  }

  /** Returns false while a stopping view with DISTINCT ON saves its last confirmations. */
  boolean prepareFinalBackup() {
    return writtenIds == null || writtenIds.prepareFinalBackup(sumScanOffsets());
  }

  boolean hasUnconfirmedRows() {
    return !rejectedRows.isEmpty() || streamPendingEdges().findAny().isPresent();
  }

  /** Returns whether a stop that began at {@code stopNanos} should still wait for a sink task. */
  boolean isDelivering(long stopNanos) {
    return streamPendingEdges()
        .anyMatch(
            edge ->
                context.getNanos() - Math.max(stopNanos, sender.getProgressNanos(edge))
                    < DELIVERY_TIMEOUT_NANOS);
  }

  boolean areSnapshotsConfirmed() {
    return sender.areSnapshotsConfirmed();
  }

  boolean needsFillLimit() {
    return fill != null && fill.needsCheckpoint();
  }

  /** Returns the lowest time of an unconfirmed key. A spilled key may have any. */
  long findFirstUnconfirmedTime(KeyTime keyTime) {
    if (!rows.getSpilledEdges().isEmpty()) {
      return Horizon.NO_TIME;
    }
    LongSummaryStatistics times = new LongSummaryStatistics();
    ByteWriter key = new ByteWriter();
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      rows.visitRows(
          edge,
          row -> {
            key.clear();
            table.copyKey(row, key);
            times.accept(keyTime.getTime(key.getArray(), 0, key.size()));
          });
    }
    rejectedRows
        .listKeys()
        .forEach(rejected -> times.accept(keyTime.getTime(rejected, 0, rejected.length)));
    return fill == null ? times.getMin() : Math.min(times.getMin(), fill.getFirstPendingMillis());
  }

  void collectStatistics(TaskStatistics statistics) {
    progress.collectStatistics(statistics);
    rejectedRows
        .findProblem(context.getTopology().plan().sinks().get(sink).topic(), context.getNanos())
        .ifPresent(statistics.problems()::add);
    statistics
        .values()
        .merge(TaskMetric.FILLING_SINKS, fill == null || fill.isFinished() ? 0L : 1L, Long::sum);
    statistics.values().merge(TaskMetric.UNCONFIRMED_ROWS, countRows(), Long::sum);
    statistics
        .values()
        .merge(TaskMetric.SPILLED_EDGES, (long) rows.getSpilledEdges().cardinality(), Long::sum);
  }

  StoredSink captureState() {
    ByteWriter key = new ByteWriter();
    List<StoredSinkEdge> edges = new ArrayList<>();
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      KeyList keys = new KeyList();
      listRejectedKeys(edge).forEach(rejected -> keys.addKey(rejected, 0, rejected.length));
      rows.visitRows(
          edge,
          row -> {
            key.clear();
            table.copyKey(row, key);
            keys.addKey(key.getArray(), 0, key.size());
          });
      edges.add(
          spilledRows.describeEdge(
              edge, settledRanges[edge].captureRanges(rows.computeScanOffsets(edge)), keys));
    }
    spilledRows.handleCapture();
    if (writtenIds != null) {
      writtenIds.handleCapture(sumScanOffsets());
    }
    return new StoredSink(edges, fill == null ? null : fill.captureState());
  }

  void handleConfirmation() {
    Arrays.stream(settledRanges).forEach(SettledRanges::confirmCapture);
    spilledRows.handleStoredMarks();
    if (fill != null) {
      fill.handleConfirmation();
    }
  }

  /** Releases all rows and memory of a dropped sink. No other method may be called afterwards. */
  void close() {
    spilledRows.close();
    if (fill != null) {
      fill.close();
    }
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      rows.discardRows(edge);
    }
    memory.close();
  }

  @Override
  public boolean writeRow(int edge, int row, ByteWriter entries) {
    int previousSize = entries.size();
    boolean isTaken = ownedRows.takeRow(row, mark, spilledRows.getClearedMark(edge), entries);
    if (expiry != null && entries.size() > previousSize) {
      int partition = findPartition(edge, row);
      firstSentEndMillis.put(
          partition, Math.min(firstSentEndMillis.get(partition), ownedRows.findEndMillis(row)));
    }
    if (tombstones != null && entries.size() > previousSize) {
      tombstones.recordSentRow(edge, row);
    }
    if (isTaken) {
      spilledRows.recordSentRow(edge);
    }
    if (isTaken && writtenIds != null) {
      writtenIds.recordSentRow(edge, row);
    }
    if (isTaken && !rejectedRows.isEmpty()) {
      ByteWriter key = new ByteWriter();
      table.copyKey(row, key);
      rejectedRows.recordSentRow(edge, key.toByteArray());
    }
    return isTaken;
  }

  @Override
  public void handleSubscription(int edge, long coveredStamp) {
    sentRows.forgetRows(edge);
  }

  @Override
  public void handleConfirmedFrame(int edge, List<RejectedRow> rejected) {
    if (writtenIds != null) {
      writtenIds.recordConfirmation(edge, rejected);
    }
    if (tombstones != null) {
      tombstones.recordConfirmation(edge, rejected);
    }
    rejectedRows.recordConfirmation(edge, rejected, context.getNanos());
    if (expiry != null) {
      recordConfirmedWindows(expiry, edge, firstSentEndMillis::remove);
    }
  }

  /** After a loss or a rebuild no current row counts as written, but the expired ones still do. */
  @Override
  public ResultPosition getRequiredPosition(int edge) {
    ResultPosition position = rows.getConfirmedPosition(edge);
    return position.isNone() && expiry != null
        ? expiry.getLossDetector().computePosition(sender.getReceiver(edge))
        : position;
  }

  @Override
  public void handleLostRows(int edge, ResultPosition retainedPosition) {
    if (writtenIds != null) {
      throw new PermanentFailureException(
          "Result topic '%s' has lost confirmed records, or was replaced or taken over. A view with DISTINCT ON keeps no record that it could write again"
              .formatted(context.getTopology().plan().sinks().get(sink).topic()),
          Diagnosis.EXTERNAL);
    }
    if (expiry != null) {
      expiry.handleLostRows(sender.getReceiver(edge), retainedPosition);
    }
    markAllRows(edge, retainedPosition.offsets());
  }

  @Override
  public void handleSettledRange(int edge, long[] subscriptionOffsets, long[] confirmedOffsets) {
    settledRanges[edge].extendRange(subscriptionOffsets, confirmedOffsets);
  }

  @Override
  public OffsetRanges takeCheckpointRanges(int edge) {
    return settledRanges[edge].takeCheckpointRanges();
  }

  @Override
  public OffsetRanges listSettledRanges(int edge) {
    return settledRanges[edge].retainRangesFrom(rows.computeScanOffsets(edge));
  }

  @Override
  public boolean hasSpilledRows(int edge) {
    return spilledRows.hasMarks(edge);
  }

  @Override
  public void retainRow(int row) {
    table.pinRow(row);
  }

  @Override
  public void releaseRow(int row) {
    table.unpinRow(row);
  }

  @Override
  public void prefetchRows(int[] rowNumbers, int from, int to) {
    table.prefetchRows(rowNumbers, from, to);
  }

  /**
   * A fill and a partial task's snapshot can both queue rows that an earlier epoch has written. The
   * sink must compare those with its topic, so the edges' own snapshots cannot end before (R10).
   */
  private void updateSpillHold() {
    if (hasWithheldKeys || (fill != null && fill.isRepeating())) {
      spilledRows.holdSpills();
    } else {
      spilledRows.releaseSpills();
    }
  }

  /** Lets spilled rows reach the sink while the object store delays their checkpoint. */
  private void maybeWriteMarksLocally(long nowNanos) {
    if (nowNanos >= nextLocalWriteNanos
        && spilledRows.hasUnstoredMarks(readyEdges)
        && store.trySpillRows(() -> context.handleEvent(spilledRows::handleStoredMarks))) {
      spilledRows.handleCapture();
      nextLocalWriteNanos = nowNanos + context.getSettings().minCheckpointIntervalNanos();
    }
  }

  private void markAllRows(int edge, long[] resultOffsets) {
    spilledRows.spillAllRows(edge, JobOffsets.getGeneration(resultOffsets[0]));
    settledRanges[edge] = new SettledRanges(OffsetRanges.NONE);
  }

  /** Returns the edges that may have rows to deliver, apart from the rejected ones. */
  private IntStream streamPendingEdges() {
    return IntStream.range(0, sender.getEdgeCount())
        .filter(
            edge ->
                rows.countRows(edge) > 0
                    || rows.getSpilledEdges().get(edge)
                    || (fill != null && !fill.isFinished())
                    || !sender.isPositionChecked(edge));
  }

  private List<byte[]> listRejectedKeys(int edge) {
    return rejectedRows.listKeys().stream()
        .filter(key -> findEdge(key, 0, key.length) == edge)
        .toList();
  }

  private long sumScanOffsets() {
    return IntStream.range(0, sender.getEdgeCount())
        .mapToLong(edge -> Arrays.stream(rows.computeScanOffsets(edge)).sum())
        .sum();
  }

  private long countRows() {
    long rowCount = 0;
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      rowCount += rows.countRows(edge);
    }
    return rowCount;
  }

  /**
   * Queued rows stay in memory, so wide rows or a small share of it lower {@code spillRowCount}.
   */
  private int computeRowLimit() {
    return (int)
        Math.min(
            context.getSettings().spillRowCount(),
            Math.max(MIN_ROW_LIMIT, store.estimateRowCapacity() / 2));
  }

  private boolean isQueueFull(int edge) {
    long queueBytes = computeQueueBytes(rows.countRows(edge));
    return queueBytes >= MAX_QUEUE_BYTES
        || (memory.isExceeded() && queueBytes > memory.getShareBytes() / sender.getEdgeCount());
  }

  /** The store counts the rows themselves. A checkpoint holds two copies of each one's key. */
  private long computeQueueBytes(long rowCount) {
    return rowCount * (Integer.BYTES + 2L * recentKeyBytes / KEY_SAMPLE_COUNT);
  }

  private int computeMaxFrameBytes() {
    int limitBytes = context.getSettings().maxFrameBytes();
    int ownerCount =
        context.getRouter().listSinkSenders(context.getId().stage(), sender.getReceiver(0)).size();
    return Math.min(limitBytes, 1 + MAX_FRAME_COUNT_PER_SINK * limitBytes / ownerCount);
  }

  /** Placement spreads owners and sink tasks alike, so this share stands for that of a receiver. */
  private int computeFrameShareBytes() {
    long shareBytes =
        2 * Math.min(Integer.MAX_VALUE, memory.getShareBytes() / sender.getEdgeCount());
    return (int) Math.min(maxFrameBytes, Math.max(MIN_FRAME_SHARE_BYTES, shareBytes));
  }

  /** Returns the time of the next call. */
  private long advanceFill(SinkFill running, long nowNanos, int maxRoundRows) {
    long latestNanos =
        IntStream.range(0, sender.getEdgeCount())
            .mapToLong(sender::getReadyNanos)
            .max()
            .orElse(nowNanos);
    long readyNanos = latestNanos;
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      if (latestNanos - sender.getReadyNanos(edge) <= MAX_FILL_WAIT_NANOS) {
        readyNanos = Math.min(readyNanos, sender.getReadyNanos(edge));
      }
    }
    boolean hasQueuedPage = running.queuePage(readyNanos, maxRoundRows);
    sender.setFilling(!running.isFinished());
    updateSpillHold();
    if (hasQueuedPage) {
      return nowNanos;
    }
    return running.isFinished()
        ? Clock.NEVER
        : nowNanos + context.getSettings().retryIntervalNanos();
  }

  /** Returns -1 for a key that the fill has yet to queue, so that its row is sent only once. */
  private int findEdgeIfReached(byte[] key) {
    return fill == null || fill.hasReached(key, 0, key.length) ? findEdge(key, 0, key.length) : -1;
  }

  private int findEdge(byte[] key, int offset, int length) {
    if (sender.getEdgeCount() == 1) {
      return 0;
    }
    int sinkIndex = context.getRouter().getSinkIndex(sink, key, offset, length);
    return sender.findEdge(new TaskId(TaskKind.SINK, sink, sinkIndex));
  }

  private int findPartition(int edge, int row) {
    ResultTopic topic = context.getTopology().results().get(sink);
    if (topic.taskCount() == topic.startOffsets().size()) {
      return sender.getReceiver(edge).index();
    }
    ByteWriter key = new ByteWriter();
    table.copyKey(row, key);
    return context.getRouter().getResultPartition(sink, key.getArray(), 0, key.size());
  }

  private void recordConfirmedWindows(
      WindowExpiry windows, int edge, IntToLongFunction firstEndMillis) {
    windows
        .getLossDetector()
        .recordConfirmation(
            sender.getReceiver(edge), firstEndMillis, rows.getConfirmedPosition(edge));
  }

  private void restoreEdge(int edge, StoredSinkEdge stored) {
    spilledRows.restoreEdge(edge, stored);
    settledRanges[edge] = new SettledRanges(stored.settledRanges());
    if (expiry != null && !expiry.hasRestoredResultState()) {
      recordConfirmedWindows(expiry, edge, partition -> Horizon.NO_TIME);
    }
    stored
        .unconfirmedKeys()
        .visitKeys(
            (key, offset, length) -> rows.addRow(edge, table.acquireRow(key, offset, length)));
  }
}
