package dev.braid.core.aggregate;

import dev.braid.core.plan.RowLayout;
import dev.braid.core.read.ReadResult;
import dev.braid.core.read.WindowMerger;
import dev.braid.core.record.WindowKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The merge of consecutive windows whose rows need not be in memory together. Each row joins its
 * piece once it has loaded. A change of such a row discards that piece, so the pieces always have
 * the current values, and their merge covers a prefix of each partition (P5).
 */
final class PiecewiseMerge {
  /** An owner's rows. */
  interface Windows {
    /** Adds the key's row to {@code merger}, or returns false and starts to load it. */
    boolean tryMergeWindow(byte[] key, WindowMerger merger);
  }

  private static final int MAX_PIECE_COUNT = 16;
  private static final int MIN_PIECE_WINDOW_COUNT = 64;
  private static final int MAX_CHANGING_WINDOW_COUNT = 32;

  /** These two bound the loads that one call starts, and its time. */
  private static final int MAX_MISS_COUNT = 1024;

  private static final long MAX_BYTES_PER_CALL = 16 << 20;

  private static final int KEY_OVERHEAD_BYTES = 24;

  private final List<byte[]> keys;
  private final RowLayout layout;
  private final long oldestStartMillis;
  private final long windowSizeMillis;
  private final int pieceWindowCount;
  private final WindowMerger[] pieces;

  /** The windows that are neither in a piece nor among {@link #changingWindows}. */
  private final BitSet missingWindows = new BitSet();

  /** These windows join no piece, because each further change would discard it. */
  private final BitSet changingWindows = new BitSet();

  private boolean hasAnswered;

  /** {@code keys} are those of the windows, oldest first. */
  PiecewiseMerge(List<byte[]> keys, RowLayout layout, long windowSizeMillis) {
    this.keys = keys;
    this.layout = layout;
    this.oldestStartMillis = WindowKey.parseStart(keys.get(0), 0, keys.get(0).length);
    this.windowSizeMillis = windowSizeMillis;
    this.pieceWindowCount =
        Math.max(MIN_PIECE_WINDOW_COUNT, (keys.size() - 1) / MAX_PIECE_COUNT + 1);
    this.pieces = new WindowMerger[(keys.size() - 1) / pieceWindowCount + 1];
    Arrays.setAll(pieces, unused -> new WindowMerger(layout));
    missingWindows.set(0, keys.size());
  }

  /** Declares that the row of the window at {@code startMillis} has changed. */
  void handleChange(long startMillis) {
    long distance = Math.floorDiv(startMillis - oldestStartMillis, windowSizeMillis);
    if (distance < 0 || distance >= keys.size() || changingWindows.get((int) distance)) {
      return;
    }
    int window = (int) distance;
    if (!missingWindows.get(window)) {
      int fromWindow = window - window % pieceWindowCount;
      pieces[window / pieceWindowCount] = new WindowMerger(layout);
      missingWindows.set(fromWindow, Math.min(keys.size(), fromWindow + pieceWindowCount));
    }
    if (changingWindows.cardinality() < MAX_CHANGING_WINDOW_COUNT) {
      changingWindows.set(window);
    }
    missingWindows.andNot(changingWindows);
  }

  boolean needsRows() {
    return !missingWindows.isEmpty() && !WindowMerger.exceedsLimit(sumProcessedBytes());
  }

  /**
   * Merges some of the missing rows that have loaded. Returns the bytes that this has processed.
   */
  long mergeLoadedRows(Windows windows) {
    long processedBytes = 0;
    int missCount = 0;
    for (int window = needsRows() ? missingWindows.nextSetBit(0) : -1;
        window >= 0 && missCount < MAX_MISS_COUNT && processedBytes < MAX_BYTES_PER_CALL;
        window = missingWindows.nextSetBit(window + 1)) {
      WindowMerger piece = pieces[window / pieceWindowCount];
      long previousBytes = piece.getProcessedBytes();
      if (windows.tryMergeWindow(keys.get(window), piece)) {
        missingWindows.clear(window);
        processedBytes += piece.getProcessedBytes() - previousBytes;
      } else {
        missCount++;
      }
    }
    return processedBytes;
  }

  /** Adds the whole range to {@code total}, or makes that unavailable while a row is missing. */
  void addResultTo(WindowMerger total, Windows windows) {
    if (needsRows()) {
      total.addResult(ReadResult.UNAVAILABLE);
      return;
    }
    for (WindowMerger piece : pieces) {
      total.addMerge(piece);
    }
    boolean isComplete = true;
    for (int window : changingWindows.stream().toArray()) {
      if (!windows.tryMergeWindow(keys.get(window), total)) {
        total.addResult(ReadResult.UNAVAILABLE);
        isComplete = false;
      }
    }
    hasAnswered |= isComplete;
  }

  /** Returns whether a call of {@link #addResultTo} has had all rows. */
  boolean hasAnswered() {
    return hasAnswered;
  }

  long sumProcessedBytes() {
    return Arrays.stream(pieces).mapToLong(WindowMerger::getProcessedBytes).sum();
  }

  long getMemoryBytes() {
    return (long) keys.size() * (KEY_OVERHEAD_BYTES + keys.get(0).length)
        + Arrays.stream(pieces).mapToLong(WindowMerger::getMemoryBytes).sum();
  }
}
