package dev.braid.core.aggregate;

import dev.braid.core.edge.RowSender;
import dev.braid.core.edge.UnconfirmedRows;
import dev.braid.core.job.JobOffsets;
import dev.braid.state.KeyScan;
import dev.braid.state.LazyTable;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The unconfirmed rows of one sink that are not in memory, so that an outage of the sink fills none
 * (P3).
 *
 * <p>While an edge spills, a changed row gets a mark in the table in place of a queue entry, and
 * can be evicted like any other. Sending a row clears its mark. Once a checkpoint holds marks and
 * the sink takes rows, a scan of the store finds the marked rows and queues a bounded number for
 * each frame.
 *
 * <p>The value of a cleared mark depends on the generation of the result topic. So replacing the
 * topic marks all rows at once.
 */
final class SpilledRows {
  /** A mark counts fewer changes than this. */
  private static final long MARK_RANGE = 1L << 48;

  /** Limits on rows are meant for keys up to this length. */
  private static final int SHORT_KEY_BYTES = 128;

  private static final int KEY_BYTES_PER_ROW = 16;

  private final LazyTable table;
  private final OwnedRows ownedRows;
  private final int mark;
  private final RowSender sender;
  private final UnconfirmedRows rows;
  private final ToIntFunction<byte[]> edgeFinder;

  // An edge's marks move through these four sets in order. Its spill ends when it is in none.
  private final BitSet markedEdges = new BitSet();
  private final BitSet capturedEdges = new BitSet();
  private final BitSet storedEdges = new BitSet();
  private final BitSet scannedEdges = new BitSet();

  /** Pinned rows that the scan has found, and whose current mark is not known yet. */
  private final ArrayDeque<Candidate> candidates = new ArrayDeque<>(0);

  private final long[] topicGenerations;

  /** The edges whose spill includes rows that have never had a mark. */
  private final BitSet fullySpilledEdges = new BitSet();

  private @Nullable KeyScan scan;
  private long roundNanos;
  private int roundRowCount;
  private boolean isHeld;

  /** No checkpoint before this time has a mark that is still set. */
  private long firstMarkNanos;

  private record Candidate(int edge, int row, int weight) {}

  SpilledRows(
      LazyTable table,
      OwnedRows ownedRows,
      int mark,
      RowSender sender,
      ToIntFunction<byte[]> edgeFinder,
      long nowNanos) {
    this.table = table;
    this.ownedRows = ownedRows;
    this.mark = mark;
    this.sender = sender;
    this.rows = sender.getRows();
    this.edgeFinder = edgeFinder;
    this.topicGenerations = new long[sender.getEdgeCount()];
    this.firstMarkNanos = nowNanos;
  }

  /** Returns as how many rows one with a key of {@code keyLength} bytes counts. */
  static int computeKeyWeight(int keyLength) {
    return 1 + Math.max(0, keyLength - SHORT_KEY_BYTES) / KEY_BYTES_PER_ROW;
  }

  /** Declares that the restored checkpoint has marks of the edge, of any age. */
  void restoreSpill(int edge) {
    rows.beginSpill(edge);
    storedEdges.set(edge);
    firstMarkNanos = 0;
  }

  /**
   * Treats all edges as spilled until {@link #releaseSpills}, since further unconfirmed rows will
   * be queued.
   */
  void holdSpills() {
    isHeld = true;
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      rows.beginSpill(edge);
    }
  }

  void releaseSpills() {
    if (isHeld) {
      isHeld = false;
      endSpills();
    }
  }

  /** Returns whether {@code resultOffsets} are the edge's first ones in a new topic. */
  boolean raiseTopicGeneration(int edge, long[] resultOffsets) {
    long previous = topicGenerations[edge];
    topicGenerations[edge] = Math.max(previous, JobOffsets.getGeneration(resultOffsets[0]));
    return topicGenerations[edge] > previous;
  }

  long getClearedMark(int edge) {
    return -topicGenerations[edge] * MARK_RANGE;
  }

  void spillAllRows(int edge) {
    rows.beginSpill(edge);
    markedEdges.set(edge);
    fullySpilledEdges.set(edge);
  }

  void spillRow(int edge, byte[] key, int offset, int length) {
    ownedRows.addToMark(mark, 1, key, offset, length);
    rows.beginSpill(edge);
    markedEdges.set(edge);
  }

  /** Returns whether rows for {@code readyEdges} can be found only after another checkpoint. */
  boolean needsCheckpoint(BitSet readyEdges) {
    return markedEdges.intersects(readyEdges);
  }

  void handleCapture() {
    capturedEdges.or(markedEdges);
    markedEdges.clear();
  }

  void handleConfirmation() {
    storedEdges.or(capturedEdges);
    capturedEdges.clear();
  }

  /**
   * Queues spilled rows of {@code readyEdges}, at most {@code maxRoundRows} until each of them can
   * take another frame. Returns whether it needs another call soon.
   */
  boolean refillQueues(long nowNanos, BitSet readyEdges, int maxRoundRows) {
    if (rows.getSpilledEdges().isEmpty()) {
      firstMarkNanos = nowNanos;
      return false;
    }
    if (scan == null) {
      if (!storedEdges.intersects(readyEdges)) {
        return false;
      }
      scannedEdges.or(storedEdges);
      storedEdges.clear();
      fullySpilledEdges.and(rows.getSpilledEdges());
      scan =
          fullySpilledEdges.isEmpty()
              ? ownedRows.scanMarkedKeys(mark, firstMarkNanos)
              : table.scanAllKeys();
    }
    for (int edge : scannedEdges.stream().filter(scanned -> !readyEdges.get(scanned)).toArray()) {
      scannedEdges.clear(edge);
      storedEdges.set(edge);
    }
    addCandidates(scan, maxRoundRows);
    resolveCandidates();
    if (candidates.isEmpty() && (scannedEdges.isEmpty() || scan.isFinished())) {
      scan.close();
      scan = null;
      scannedEdges.clear();
      endSpills();
    }
    return true;
  }

  private void endSpills() {
    for (int edge = 0; edge < sender.getEdgeCount() && !isHeld; edge++) {
      if (!markedEdges.get(edge)
          && !capturedEdges.get(edge)
          && !storedEdges.get(edge)
          && !scannedEdges.get(edge)) {
        rows.endSpill(edge);
      }
    }
  }

  private void addCandidates(KeyScan running, int maxRoundRows) {
    long readyNanos =
        scannedEdges.stream().mapToLong(sender::getReadyNanos).min().orElse(roundNanos);
    if (readyNanos > roundNanos) {
      roundNanos = readyNanos;
      roundRowCount = candidates.stream().mapToInt(Candidate::weight).sum();
    }
    for (byte[] key;
        roundRowCount < maxRoundRows && (key = running.pollKey()) != null;
        roundRowCount += computeKeyWeight(key.length)) {
      int edge = edgeFinder.applyAsInt(key);
      if (edge >= 0 && scannedEdges.get(edge)) {
        int row = table.acquireRow(key, 0, key.length);
        table.pinRow(row);
        candidates.add(new Candidate(edge, row, computeKeyWeight(key.length)));
      }
    }
  }

  private void resolveCandidates() {
    for (int remaining = candidates.size(); remaining > 0; remaining--) {
      Candidate candidate = candidates.removeFirst();
      Boolean isMarked =
          ownedRows.checkMark(candidate.row(), mark, getClearedMark(candidate.edge()));
      if (isMarked == null) {
        candidates.add(candidate);
        continue;
      }
      if (isMarked) {
        rows.addRow(candidate.edge(), candidate.row());
      }
      table.unpinRow(candidate.row());
    }
  }
}
