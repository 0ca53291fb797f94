package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.edge.RowSender;
import dev.braid.core.edge.UnconfirmedRows;
import dev.braid.core.metadata.KeyList;
import dev.braid.core.metadata.StoredSinkEdge;
import dev.braid.state.KeyScan;
import dev.braid.state.LazyTable;
import dev.braid.state.RowPage;
import dev.braid.state.TaskStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The unconfirmed rows of one sink that are not in memory, so that a sink that is down or slow
 * fills none (P3).
 *
 * <p>While an edge spills, a changed row gets a mark in the table in place of a queue entry, and
 * can be evicted like any other. Sending a row clears its mark. Once a checkpoint holds marks and
 * the sink takes rows, a scan of the store finds the marked rows and queues a bounded number for
 * each frame. The scan goes in the order of the keys' hashes, and continues at its position after a
 * stall of the sink or a restart of the owner.
 *
 * <p>The value of a cleared mark depends on the edge's mark generation. So raising the generation
 * marks all rows at once, without changing any.
 */
final class SpilledRows {
  /** A mark counts fewer changes than this. */
  static final long MARK_RANGE = 1L << 48;

  /** Limits on rows are meant for keys up to this length. */
  private static final int SHORT_KEY_BYTES = 128;

  private static final int KEY_BYTES_PER_ROW = 16;

  /**
   * Sending a spilled row loads and changes it, so the scan waits for memory like any input. It
   * waits only after this many rows, so that a small store needs no checkpoint for each row.
   */
  private static final int MAX_ROW_COUNT_WHILE_FULL = 1024;

  private final TaskStore store;
  private final LazyTable table;
  private final OwnedRows ownedRows;
  private final int mark;
  private final RowSender sender;
  private final UnconfirmedRows rows;
  private final ToIntFunction<byte[]> edgeFinder;
  private final Clock clock;
  private final EdgeSpill[] spills;

  /** During a scan, an edge's load is measured again whenever it has sent this many rows. */
  private final int sampleRowCount;

  /** Pinned rows that the scan has found, and whose current mark is not known yet. */
  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>(0);

  private @Nullable KeyScan scan;
  private long roundNanos;
  private int roundRowCount;

  /** The rows that frames have taken since the round began. */
  private long roundSentRowCount;

  private int rowCountWhileFull;
  private boolean isHeld;

  /** What a call of {@link #refillQueues} did. */
  enum Progress {
    /** No scan is running. */
    IDLE,
    /** The scan waits for the store or for the sink. */
    WAITING,
    /** The scan has taken keys. Their marks may all be cleared, so no frame need follow. */
    ADVANCED
  }

  private record Candidate(int edge, int row, int weight, long hash) {}

  /**
   * A checkpoint that holds marks of an edge.
   *
   * @param laterScanOffsets the scan offsets of the rows that are marked after the capture
   */
  private record MarkCheckpoint(long capturedNanos, long[] laterScanOffsets) {}

  /**
   * An edge's marks are first new, then captured, then stored and then scanned. The spill ends when
   * no mark is in any of these stages.
   */
  private static final class EdgeSpill {
    boolean hasNewMarks;
    @Nullable MarkCheckpoint captured;
    @Nullable MarkCheckpoint stored;
    @Nullable MarkCheckpoint scanned;

    /** Every row below this hash that has a mark in {@link #scanned} was queued. */
    long scanPosition = RowPage.START;

    /** Whether the running scan queues this edge's rows. */
    boolean isScanning;

    /** No checkpoint before this time has a mark that is still set. */
    long firstMarkNanos;

    long markGeneration;

    /** Whether no scan has passed all rows since the mark generation rose. */
    boolean includesAllRows;

    /** See {@link SpilledRows#isOverloaded}. */
    boolean isOverloaded;

    /** The edge's changed rows and its sent rows in the current sample of a scan. */
    long changedRowCount;

    long sentRowCount;

    /** Whether the running scan has lasted for a whole sample. */
    boolean isScanLong;

    boolean hasMarks() {
      return hasNewMarks || captured != null || stored != null || scanned != null;
    }
  }

  SpilledRows(
      TaskStore store,
      OwnedRows ownedRows,
      int mark,
      RowSender sender,
      ToIntFunction<byte[]> edgeFinder,
      Clock clock,
      int sampleRowCount) {
    this.store = store;
    this.table = store.getLazyTable();
    this.ownedRows = ownedRows;
    this.mark = mark;
    this.sender = sender;
    this.rows = sender.getRows();
    this.edgeFinder = edgeFinder;
    this.clock = clock;
    this.sampleRowCount = sampleRowCount;
    this.spills = new EdgeSpill[sender.getEdgeCount()];
    Arrays.setAll(spills, edge -> new EdgeSpill());
  }

  /**
   * Returns how much of a limit on rows one key of {@code keyLength} bytes uses. A short key has
   * the weight 1.
   */
  static int computeKeyWeight(int keyLength) {
    return 1 + Math.max(0, keyLength - SHORT_KEY_BYTES) / KEY_BYTES_PER_ROW;
  }

  /** Declares that a checkpoint, or a write to the local disk, has captured all marks. */
  void handleCapture() {
    for (int edge = 0; edge < spills.length; edge++) {
      if (spills[edge].hasNewMarks) {
        long[] laterScanOffsets =
            isHeld ? rows.computeScanOffsets(edge) : rows.getConfirmedOffsets(edge);
        spills[edge].hasNewMarks = false;
        spills[edge].captured = new MarkCheckpoint(clock.getNanos(), laterScanOffsets);
      }
    }
  }

  StoredSinkEdge describeEdge(int edge, OffsetRanges settledRanges, KeyList unconfirmedKeys) {
    EdgeSpill spill = spills[edge];
    return new StoredSinkEdge(
        rows.computeScanOffsets(edge),
        rows.getSpilledEdges().get(edge),
        spill.includesAllRows,
        spill.markGeneration,
        rows.getConfirmedPosition(edge),
        settledRanges,
        spill.scanPosition,
        spill.scanned == null ? new long[0] : spill.scanned.laterScanOffsets(),
        unconfirmedKeys);
  }

  void restoreEdge(int edge, StoredSinkEdge stored) {
    EdgeSpill spill = spills[edge];
    rows.restoreEdge(edge, stored.scanOffsets(), stored.confirmedPosition());
    spill.markGeneration = stored.markGeneration();
    spill.includesAllRows = stored.spillIncludesAllRows();
    if (stored.hasSpilledRows()) {
      rows.beginSpill(edge);
      spill.stored = new MarkCheckpoint(0, stored.scanOffsets());
    }
    if (stored.scanPosition() != RowPage.START) {
      spill.scanPosition = stored.scanPosition();
      spill.scanned = new MarkCheckpoint(0, stored.laterScanOffsets());
      spill.stored = spill.scanned;
    }
  }

  /**
   * Treats all edges as spilled until {@link #releaseSpills}, since further rows will be queued
   * that an earlier epoch may have sent.
   */
  void holdSpills() {
    isHeld = true;
    for (int edge = 0; edge < spills.length; edge++) {
      rows.beginSpill(edge);
    }
  }

  void releaseSpills() {
    if (isHeld) {
      isHeld = false;
      endSpills();
    }
  }

  boolean hasMarks(int edge) {
    return spills[edge].hasMarks();
  }

  /** Ends the scan, and releases its rows. */
  void close() {
    if (scan != null) {
      scan.close();
      scan = null;
    }
    candidates.forEach(candidate -> table.unpinRow(candidate.row()));
    candidates.clear();
  }

  long getClearedMark(int edge) {
    return -spills[edge].markGeneration * MARK_RANGE;
  }

  /**
   * Marks every row of the edge. Checkpoints before version 3 used the result topic's generation as
   * the mark generation, so the new one exceeds {@code topicGeneration} too.
   */
  void spillAllRows(int edge, long topicGeneration) {
    EdgeSpill spill = spills[edge];
    rows.beginSpill(edge);
    spills[edge] = new EdgeSpill();
    spills[edge].markGeneration = Math.max(spill.markGeneration, topicGeneration) + 1;
    spills[edge].hasNewMarks = true;
    spills[edge].includesAllRows = true;
  }

  void spillRow(int edge, int row) {
    ownedRows.addToMark(row, mark, 1);
    if (!rows.getSpilledEdges().get(edge)) {
      rows.beginSpill(edge);
      spills[edge].firstMarkNanos = clock.getNanos();
    }
    spills[edge].hasNewMarks = true;
  }

  /**
   * Returns whether the edge has a backlog while its rows change at over half the rate at which the
   * sink takes them. Changed rows that need a lookup then join the backlog, because a scan loads
   * them for a fraction of the cost. See journal/state-beyond-memory.md.
   */
  boolean isOverloaded(int edge) {
    return spills[edge].isOverloaded;
  }

  /** {@code isOverflow} tells that the row finds the queue full although the sink takes rows. */
  void recordChangedRow(int edge, boolean isOverflow) {
    spills[edge].isOverloaded |= isOverflow;
    spills[edge].changedRowCount++;
  }

  void recordSentRow(int edge) {
    roundSentRowCount++;
    EdgeSpill spill = spills[edge];
    if (spill.isScanning && ++spill.sentRowCount == sampleRowCount) {
      spill.isOverloaded = 2 * spill.changedRowCount >= spill.sentRowCount;
      spill.isScanLong = true;
      spill.changedRowCount = 0;
      spill.sentRowCount = 0;
    }
  }

  /** Returns whether rows for {@code readyEdges} can be found only after another checkpoint. */
  boolean needsCheckpoint(BitSet readyEdges) {
    for (int edge = 0; edge < spills.length; edge++) {
      EdgeSpill spill = spills[edge];
      if (readyEdges.get(edge) && spill.hasNewMarks && spill.stored == null) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code readyEdges} have marks that a scan would not find yet. */
  boolean hasUnstoredMarks(BitSet readyEdges) {
    for (int edge = 0; edge < spills.length; edge++) {
      if (readyEdges.get(edge) && spills[edge].captured != null) {
        return true;
      }
    }
    return needsCheckpoint(readyEdges);
  }

  /** Declares that a scan would find the captured marks. */
  void handleStoredMarks() {
    for (EdgeSpill spill : spills) {
      if (spill.captured != null) {
        spill.stored = spill.captured;
        spill.captured = null;
      }
    }
  }

  /**
   * Queues spilled rows of {@code readyEdges}, at most {@code maxRoundRows} until each of them can
   * take another frame.
   */
  Progress refillQueues(BitSet readyEdges, int maxRoundRows) {
    if (rows.getSpilledEdges().isEmpty()) {
      return Progress.IDLE;
    }
    if (scan == null) {
      if (readyEdges.stream()
          .noneMatch(edge -> spills[edge].stored != null || spills[edge].scanned != null)) {
        return Progress.IDLE;
      }
      scan = startScan(readyEdges);
    }
    for (int edge = 0; edge < spills.length; edge++) {
      spills[edge].isScanning &= readyEdges.get(edge);
    }
    boolean hasAdvanced = addCandidates(scan, maxRoundRows);
    resolveCandidates();
    long position = candidates.isEmpty() ? scan.getPosition() : candidates.getFirst().hash();
    streamScannedEdges()
        .forEach(edge -> spills[edge].scanPosition = Math.max(spills[edge].scanPosition, position));
    if (candidates.isEmpty() && (streamScannedEdges().findAny().isEmpty() || scan.isFinished())) {
      scan.close();
      scan = null;
      finishScan();
    }
    return hasAdvanced ? Progress.ADVANCED : Progress.WAITING;
  }

  private KeyScan startScan(BitSet readyEdges) {
    for (int edge : readyEdges.stream().toArray()) {
      EdgeSpill spill = spills[edge];
      if (spill.scanned == null) {
        spill.scanned = spill.stored;
        spill.stored = null;
        spill.changedRowCount = 0;
        spill.sentRowCount = 0;
      }
      spill.isScanning = spill.scanned != null;
    }
    List<EdgeSpill> scanning = streamScannedEdges().mapToObj(edge -> spills[edge]).toList();
    long fromHash = scanning.stream().mapToLong(spill -> spill.scanPosition).min().orElseThrow();
    if (scanning.stream().anyMatch(spill -> spill.includesAllRows)) {
      return table.scanKeys(words -> true, Long.MIN_VALUE, fromHash);
    }
    int word = ownedRows.getMarkWord(mark);
    return table.scanKeys(
        words -> words[word] % MARK_RANGE != 0,
        scanning.stream().mapToLong(spill -> spill.firstMarkNanos).min().orElseThrow(),
        fromHash);
  }

  /**
   * Every row that was marked before the scanned checkpoint is queued now. An edge that keeps
   * spilling therefore needs neither older checkpoints nor older result offsets, so a long overload
   * does not lengthen the scans of the store and of the topic.
   */
  private void finishScan() {
    for (int edge = 0; edge < spills.length; edge++) {
      EdgeSpill spill = spills[edge];
      MarkCheckpoint finished = spill.isScanning ? spill.scanned : null;
      if (finished != null) {
        rows.advanceSpill(edge, finished.laterScanOffsets());
        spill.firstMarkNanos = finished.capturedNanos();
        spill.scanPosition = RowPage.START;
        spill.isScanning = false;
        spill.isOverloaded &= spill.isScanLong && spill.stored != null;
        spill.isScanLong = false;
        spill.includesAllRows = false;
        spill.scanned = null;
      }
    }
    endSpills();
  }

  private void endSpills() {
    for (int edge = 0; edge < spills.length && !isHeld; edge++) {
      if (!spills[edge].hasMarks()) {
        rows.endSpill(edge);
      }
    }
  }

  private IntStream streamScannedEdges() {
    return IntStream.range(0, spills.length).filter(edge -> spills[edge].isScanning);
  }

  /** Returns whether the scan had a key. */
  private boolean addCandidates(KeyScan running, int maxRoundRows) {
    long readyNanos =
        streamScannedEdges().mapToLong(sender::getReadyNanos).min().orElse(roundNanos);
    if (readyNanos > roundNanos) {
      roundNanos = readyNanos;
      roundRowCount = candidates.stream().mapToInt(Candidate::weight).sum() + countUnsentRows();
      roundSentRowCount = 0;
    }
    int previousRowCount = roundRowCount;
    boolean isFull = store.isFull();
    rowCountWhileFull = isFull ? rowCountWhileFull : 0;
    for (byte[] key;
        roundRowCount < maxRoundRows
            && rowCountWhileFull < MAX_ROW_COUNT_WHILE_FULL
            && (key = running.pollKey()) != null;
        roundRowCount += computeKeyWeight(key.length)) {
      rowCountWhileFull += isFull ? computeKeyWeight(key.length) : 0;
      int edge = edgeFinder.applyAsInt(key);
      if (edge >= 0 && spills[edge].isScanning) {
        int row = running.acquireRow();
        if (!table.isLoaded(row) || !tryResolveRow(edge, row)) {
          table.pinRow(row);
          candidates.add(
              new Candidate(edge, row, computeKeyWeight(key.length), running.getPosition()));
        }
      }
    }
    return roundRowCount > previousRowCount;
  }

  /**
   * Returns how many rows of the last round count toward the next. Each checkpoint copies the keys
   * of the queue, so a long one gets only half as many rows as the frames have taken. If no frame
   * has left, the queued rows are withheld or not loaded, and must not stop the scan.
   */
  private int countUnsentRows() {
    int queuedRowCount = streamScannedEdges().map(rows::countQueuedRows).sum();
    return roundSentRowCount == 0
        ? 0
        : (int) Math.max(0, Math.min(queuedRowCount, roundRowCount - roundSentRowCount / 2));
  }

  private void resolveCandidates() {
    for (int remaining = candidates.size(); remaining > 0; remaining--) {
      Candidate candidate = candidates.removeFirst();
      if (tryResolveRow(candidate.edge(), candidate.row())) {
        table.unpinRow(candidate.row());
      } else {
        candidates.add(candidate);
      }
    }
  }

  /** Queues the row if it is marked. Returns false while it is not loaded. */
  private boolean tryResolveRow(int edge, int row) {
    Boolean isMarked = ownedRows.checkMark(row, mark, getClearedMark(edge));
    if (isMarked != null && isMarked) {
      rows.addRow(edge, row);
    }
    return isMarked != null;
  }
}
