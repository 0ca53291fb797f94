package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.accumulator.RecordCopy;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.EntryGroup;
import dev.braid.core.channel.Marker;
import dev.braid.core.channel.ReadBudget;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.rank.CandidateServer;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.ReadResult;
import dev.braid.core.read.WindowMerger;
import dev.braid.core.record.WindowKey;
import dev.braid.state.LazyTable;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The values of an owner's keys: its own aggregate of each key, merged with the key's slots. */
final class OwnedRows implements CandidateServer.Rows, PiecewiseMerge.Windows {
  /** Learns of each row that a delta has changed. The key is valid during the call only. */
  interface ChangeListener {
    void handleChange(int row, byte[] key, int offset, int length);
  }

  /** The merged bytes that take about as long as the lookup of one window. */
  private static final int WINDOW_LOOKUP_BYTES = 128;

  private final LazyTable table;
  private final Slots slots;
  private final SnapshotBarrier snapshots;
  private final @Nullable WindowExpiry expiry;
  private final RowLayout viewLayout;
  private final int viewWidth;
  private final boolean deduplicates;
  private final ByteWriter keyBuffer = new ByteWriter();
  private final long[] rowBuffer;
  private final byte[][] blobBuffer;
  private final byte[][] resultBlobs;
  private final EntryGroup deltas;
  private final long[] hashes = new long[EntryGroup.CAPACITY];

  /** {@code expiry} is null unless the view has a retention. */
  OwnedRows(
      LazyTable table,
      Slots slots,
      SnapshotBarrier snapshots,
      OwnedRowLayout layout,
      @Nullable WindowExpiry expiry) {
    this.expiry = expiry;
    this.table = table;
    this.slots = slots;
    this.snapshots = snapshots;
    this.viewWidth = layout.view().getWidth();
    this.rowBuffer = new long[layout.getWidth()];
    this.deltas = new EntryGroup(layout.view(), layout.getWidth());
    this.viewLayout = layout.view();
    this.deduplicates = viewLayout.accumulators().stream().anyMatch(RecordCopy.class::isInstance);
    this.resultBlobs = Blobs.createBlobs(viewLayout.getBlobCount());
    this.blobBuffer = Blobs.createBlobs(layout.getBlobCount());
  }

  /**
   * Merges all remaining deltas of {@code entries}, and returns their number. The markers among
   * them go to {@code onMarker}.
   */
  int mergeDeltas(ByteReader entries, ChangeListener listener, Consumer<Marker> onMarker) {
    byte[] keys = entries.getArray();
    int totalCount = 0;
    while (entries.hasRemaining()) {
      int deltaCount = deltas.readEntries(entries);
      for (int index = 0; index < deltaCount; index++) {
        hashes[index] =
            KeyHash.hashKey(keys, deltas.getKeyOffset(index), deltas.getKeyLength(index));
      }
      table.prefetchKeys(hashes, deltaCount);
      for (int index = 0; index < deltaCount; index++) {
        if (Marker.isMarker(deltas.getValue(index))) {
          onMarker.accept(
              Marker.decodeEntry(keys, deltas.getKeyOffset(index), deltas.getValue(index)));
          totalCount--;
        } else if (expiry == null
            || expiry.admitEvents(
                keys,
                deltas.getKeyOffset(index),
                deltas.getKeyLength(index),
                deltas.getValue(index)[RowLayout.VERSION])) {
          mergeDelta(index, keys, listener);
        }
      }
      totalCount += deltaCount;
    }
    return totalCount;
  }

  /** See {@link LazyTable#loadUnpublishedRow}. */
  void loadUnpublishedRow(int row, long changeMillis) {
    table.loadUnpublishedRow(row, changeMillis);
  }

  private void mergeDelta(int index, byte[] keys, ChangeListener listener) {
    int offset = deltas.getKeyOffset(index);
    int length = deltas.getKeyLength(index);
    long[] delta = deltas.getValue(index);
    int row = table.mergeRow(hashes[index], keys, offset, length, delta);
    if (resultBlobs.length > 0) {
      table.mergeBlobs(row, deltas.getBlobs(index));
    }
    if (delta[RowLayout.VERSION] > 1) {
      table.prioritizeRow(row);
    }
    listener.handleChange(row, keys, offset, length);
  }

  /**
   * Returns the key's current value, or {@link ReadResult#UNAVAILABLE} while it is being loaded or
   * is withheld.
   */
  ReadResult readKey(byte[] key, long completeThroughMillis) {
    ReadResult refusal = expiry == null ? null : expiry.findRefusal(key);
    if (refusal != null) {
      return refusal;
    }
    if (!table.readKey(key, 0, key.length, rowBuffer, blobBuffer)
        || snapshots.isWithheld(key, key.length)) {
      return ReadResult.UNAVAILABLE;
    }
    return completeRow(key, rowBuffer, blobBuffer, completeThroughMillis);
  }

  /**
   * Returns whether the key's row has a lower version than {@code version}, or null while the row
   * is being loaded or its window is withheld. An expired row is not lower. Neither is one that a
   * partial task's snapshot may still raise: {@code onWithheldRow} adds it to the sinks' snapshots,
   * which are compared once it is released.
   */
  @Nullable Boolean checkLowerVersion(byte[] key, long version, ChangeListener onWithheldRow) {
    if (isExpired(key, key.length)) {
      return false;
    }
    if (!table.readKey(key, 0, key.length, rowBuffer, blobBuffer)) {
      return null;
    }
    computeResult(key, key.length, rowBuffer, blobBuffer);
    if (rowBuffer[RowLayout.VERSION] >= version) {
      return false;
    }
    if (expiry != null && expiry.findRefusal(key) != null) {
      // The checkpoint covers all events of a window that an earlier epoch may have expired.
      return expiry.checkWithheld(key, 0, key.length) ? null : false;
    }
    if (snapshots.isWithheld(key, key.length)) {
      onWithheldRow.handleChange(table.acquireRow(key, 0, key.length), key, 0, key.length);
      return false;
    }
    return true;
  }

  /**
   * Returns the merge of the windows with {@code keys}, oldest first, with accumulators as its
   * blobs. A range with rows that have to load continues among {@code pendingMerges}.
   */
  ReadResult mergeWindows(
      List<byte[]> keys,
      long completeThroughMillis,
      ReadBudget budget,
      PendingMerges pendingMerges) {
    // Windows are withheld, sealed and expired in the order of their time.
    byte[] oldestKey = keys.get(0);
    ReadResult refusal = expiry == null ? null : expiry.findRefusal(oldestKey);
    if (refusal != null) {
      return refusal;
    }
    WindowMerger merger = new WindowMerger(viewLayout);
    merger.limitCompleteThrough(
        expiry == null
            ? completeThroughMillis
            : expiry.limitCompleteThrough(oldestKey, completeThroughMillis));
    PiecewiseMerge piecewise = pendingMerges.findMerge(keys);
    long earlierBytes = 0;
    if (piecewise != null) {
      budget.addMergedBytes(piecewise.mergeLoadedRows(this));
      piecewise.addResultTo(merger, this);
      earlierBytes = Math.min(piecewise.sumProcessedBytes(), merger.getProcessedBytes());
    } else if (!tryMergeAllWindows(keys, merger) && keys.size() > 1) {
      pendingMerges.maybeStartMerge(keys, viewLayout);
    }
    budget.addMergedBytes(
        merger.getProcessedBytes()
            - earlierBytes
            + (long) keys.size() * (WINDOW_LOOKUP_BYTES + oldestKey.length));
    return snapshots.hasWithheldKeys()
            && keys.stream().anyMatch(key -> snapshots.isWithheld(key, key.length))
        ? ReadResult.UNAVAILABLE
        : merger.buildResult();
  }

  /** Reads all windows, so that all start to load. Returns false if one has not loaded yet. */
  private boolean tryMergeAllWindows(List<byte[]> keys, WindowMerger merger) {
    boolean isComplete = true;
    for (int index = 0; index < keys.size(); index++) {
      if (index % hashes.length == 0) {
        prefetchKeys(keys, index);
      }
      if (!tryMergeWindow(keys.get(index), merger)) {
        merger.addResult(ReadResult.UNAVAILABLE);
        isComplete = false;
      }
    }
    return isComplete;
  }

  @Override
  public boolean tryMergeWindow(byte[] key, WindowMerger merger) {
    if (!table.readKey(key, 0, key.length, rowBuffer, blobBuffer)) {
      return false;
    }
    System.arraycopy(blobBuffer, 0, resultBlobs, 0, resultBlobs.length);
    slots.mergeSlots(key, key.length, blobBuffer, rowBuffer, resultBlobs);
    merger.addRow(rowBuffer, resultBlobs);
    return true;
  }

  private void prefetchKeys(List<byte[]> keys, int startIndex) {
    int keyCount = Math.min(hashes.length, keys.size() - startIndex);
    for (int index = 0; index < keyCount; index++) {
      byte[] key = keys.get(startIndex + index);
      hashes[index] = KeyHash.hashKey(key, 0, key.length);
    }
    table.prefetchKeys(hashes, keyCount);
  }

  @Override
  public PageRead readPage(long fromHash, long maxEndHash, int maxRowCount) {
    return table.readPage(fromHash, maxEndHash, maxRowCount);
  }

  @Override
  public PageRead readFilteredPage(long fromHash, int maxRowCount, IntPredicate upperHashFilter) {
    return table.readFilteredPage(fromHash, maxRowCount, upperHashFilter);
  }

  @Override
  public ReadResult completeRow(RowPage.Row row) {
    return completeRow(row.key(), row.words(), row.blobs(), 0);
  }

  @Override
  public PageResult completePage(RowPage page, long completeThroughMillis) {
    PageResult result = new PageResult(new ArrayList<>(), new ArrayList<>(), page.endHash());
    for (RowPage.Row row : page.rows()) {
      ReadResult value = completeRow(row.key(), row.words(), row.blobs(), completeThroughMillis);
      if (value.status() == ReadResult.Status.OK) {
        result.keys().add(row.key());
        result.rows().add(value);
      }
    }
    return result;
  }

  /** Returns the keys of {@code page} for which a result topic needs a row or a tombstone. */
  List<byte[]> listResultKeys(RowPage page) {
    List<byte[]> keys = new ArrayList<>();
    for (RowPage.Row row : page.rows()) {
      ReadResult.Status status = completeRow(row.key(), row.words(), row.blobs(), 0).status();
      if (status == ReadResult.Status.OK || status == ReadResult.Status.ERASED) {
        keys.add(row.key());
      }
    }
    return keys;
  }

  @Override
  public @Nullable ReadResult loadRow(byte[] key) {
    if (isExpired(key, key.length)) {
      return ReadResult.EXPIRED;
    }
    int row = table.acquireRow(key, 0, key.length);
    if (!table.readRow(row, rowBuffer)) {
      return null;
    }
    table.readBlobs(row, blobBuffer);
    return completeRow(key, rowBuffer, blobBuffer, 0);
  }

  @Override
  public @Nullable ReadResult findWindowRefusal(long startMillis) {
    return expiry == null ? null : expiry.findRefusal(WindowKey.encodeStart(startMillis));
  }

  @Override
  public long limitCompleteThrough(long startMillis, long completeThroughMillis) {
    return expiry == null
        ? completeThroughMillis
        : expiry.limitCompleteThrough(WindowKey.encodeStart(startMillis), completeThroughMillis);
  }

  /** Merges the key's slots into its own aggregate. */
  private ReadResult completeRow(
      byte[] key, long[] words, byte[][] blobs, long taskCompleteThroughMillis) {
    if (isExpired(key, key.length)) {
      return ReadResult.EXPIRED;
    }
    if (viewLayout.isErased(words, 0)) {
      return ReadResult.ERASED;
    }
    long completeThroughMillis =
        expiry == null
            ? taskCompleteThroughMillis
            : expiry.limitCompleteThrough(key, taskCompleteThroughMillis);
    int candidateMask = computeResult(key, key.length, words, blobs);
    return words[RowLayout.VERSION] == 0
        ? new ReadResult(
            ReadResult.Status.ABSENT, new long[0], Blobs.NONE, completeThroughMillis, 0)
        : new ReadResult(
            ReadResult.Status.OK,
            Arrays.copyOf(words, viewWidth),
            resultBlobs.length == 0 ? Blobs.NONE : resultBlobs.clone(),
            completeThroughMillis,
            candidateMask);
  }

  /**
   * Appends the row's key and value and sets its {@code mark} to {@code clearedValue}, or returns
   * false while it is not loaded or is withheld. It skips an expired row, and an erased one whose
   * tombstone the sink has confirmed.
   */
  boolean takeRow(int row, int mark, long clearedValue, ByteWriter entries) {
    if (!table.readRow(row, rowBuffer)) {
      return false;
    }
    keyBuffer.clear();
    table.copyKey(row, keyBuffer);
    if (isExpired(keyBuffer.getArray(), keyBuffer.size())) {
      return true;
    }
    if (expiry != null && expiry.checkWithheld(keyBuffer.getArray(), 0, keyBuffer.size())) {
      return false;
    }
    if (snapshots.isWithheld(keyBuffer.getArray(), keyBuffer.size())) {
      return false;
    }
    table.readBlobs(row, blobBuffer);
    computeResult(keyBuffer.getArray(), keyBuffer.size(), rowBuffer, blobBuffer);
    boolean hasTombstone =
        viewLayout.isErased(rowBuffer, 0)
            && Tombstones.isConfirmed(rowBuffer[viewWidth + mark], clearedValue);
    long newMark = hasTombstone ? clearedValue + Tombstones.MARK_OFFSET : clearedValue;
    // A row may consist of an earlier job's slots alone. A written id has no record left (R17).
    if (rowBuffer[RowLayout.VERSION] > 0
        && !hasTombstone
        && !(deduplicates && resultBlobs[0] == null)) {
      EntryCodec.writeEntry(
          entries,
          keyBuffer.getArray(),
          0,
          keyBuffer.size(),
          rowBuffer,
          0,
          viewLayout,
          resultBlobs);
    }
    if (rowBuffer[viewWidth + mark] != newMark) {
      addToMark(row, mark, newMark - rowBuffer[viewWidth + mark]);
    }
    return true;
  }

  boolean canErase() {
    return viewLayout.canErase();
  }

  /** Returns whether the row is loaded and erased. */
  boolean isErased(int row) {
    return table.readRow(row, rowBuffer) && viewLayout.isErased(rowBuffer, 0);
  }

  /** Returns the end of the row's window, in a view with a retention. */
  long findEndMillis(int row) {
    keyBuffer.clear();
    table.copyKey(row, keyBuffer);
    return Objects.requireNonNull(expiry).getEndMillis(keyBuffer.getArray(), keyBuffer.size());
  }

  /** Returns whether the row's value is known, and otherwise starts to load it. */
  boolean isLoaded(int row) {
    return table.readRow(row, rowBuffer);
  }

  @Nullable WindowExpiry getExpiry() {
    return expiry;
  }

  /**
   * Turns a whole row into the published {@code words} and {@link #resultBlobs}. Returns the result
   * of {@link Slots#mergeSlots}.
   */
  private int computeResult(byte[] key, int keyLength, long[] words, byte[][] rowBlobs) {
    System.arraycopy(rowBlobs, 0, resultBlobs, 0, resultBlobs.length);
    int candidateMask = slots.mergeSlots(key, keyLength, rowBlobs, words, resultBlobs);
    viewLayout.computeResults(resultBlobs);
    return candidateMask;
  }

  private boolean isExpired(byte[] key, int length) {
    return expiry != null && expiry.isExpired(key, 0, length);
  }

  void addToMark(int mark, long amount, byte[] key, int offset, int length) {
    addToMark(table.acquireRow(key, offset, length), mark, amount);
  }

  void addToMark(int row, int mark, long amount) {
    Arrays.fill(rowBuffer, 0);
    rowBuffer[viewWidth + mark] = amount;
    table.amendRow(row, rowBuffer);
  }

  /** Returns the index of {@code mark} in a row's words. */
  int getMarkWord(int mark) {
    return viewWidth + mark;
  }

  /** Returns whether the row has the mark, or null while it is not loaded. */
  @Nullable Boolean checkMark(int row, int mark, long clearedValue) {
    return table.readRow(row, rowBuffer) ? rowBuffer[viewWidth + mark] != clearedValue : null;
  }
}
