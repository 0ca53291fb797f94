package dev.braid.core.source;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.Marker;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.ColumnarView;
import dev.braid.core.record.PaneTable;
import dev.braid.core.routing.HotSet;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.table.BlobTable;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.RowTable;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges one view's deltas by key and receiver, and writes them grouped by receiver. */
final class Combiner {
  private static final int END_OF_LIST = -1;

  /** Denotes the owner itself, whose rows have the hash offset 0. */
  private static final int NO_CANDIDATE = -1;

  /** The typical size of a word of a delta, as a varint. */
  private static final int ENCODED_WORD_BYTES = 2;

  private final int view;
  private final RowLayout layout;
  private final KeyRouter router;
  private final ReceiverIndex receiverIndex;
  private final RowTable table;
  private final BlobTable blobTable;
  private final byte[][] blobBuffer;
  private final int width;
  private final int firstOwner;
  private final int fanOut;
  private final long[] rowHashes = new long[DeltaGroup.CAPACITY];
  private final int[] order = new int[DeltaGroup.CAPACITY];
  private final int[] valueOffsets = new int[DeltaGroup.CAPACITY];

  /** Holds entries only during {@link #drainSections}, so a builder's combiners share it. */
  private final ByteWriter entries;

  private final IntArrayList entryStarts = new IntArrayList();
  private final BatchMarkers markers = new BatchMarkers();

  /** Takes the deltas in place of {@link #table} if the view {@link #usesPanes}. */
  private final @Nullable PaneTable panes;

  /** The rows of one receiver form a linked list. */
  private final Int2IntOpenHashMap firstRows = new Int2IntOpenHashMap();

  private final IntArrayList nextRows = new IntArrayList();

  /** The {@link EntryIndex} offset of each row. Those after its end are combined. */
  private final LongArrayList rowOffsets = new LongArrayList();

  /**
   * Whether a record has at most one delta, which neither erases others nor depends on their order,
   * and has no blob. Each delta with a blob makes its owner copy the row's sketch on the event
   * loop.
   */
  private final boolean permitsUncombinedRows;

  private final int blockSize;
  private boolean isCombining = true;

  Combiner(JobTopology topology, int view, ByteWriter entries) {
    this.entries = entries;
    this.view = view;
    this.layout = topology.plan().views().get(view).layout();
    this.router = new KeyRouter(topology);
    this.receiverIndex = ReceiverIndex.of(topology);
    this.width = layout.getWidth();
    this.firstOwner = receiverIndex.getReceiver(new TaskId(TaskKind.AGGREGATE, view, 0));
    this.fanOut = topology.parallelism().fanOut();
    this.table = new RowTable(width);
    this.blobTable = new BlobTable(layout.getBlobCount());
    this.blobBuffer = Blobs.createBlobs(layout.getBlobCount());
    WindowPlan window = topology.plan().views().get(view).window();
    this.panes = window != null && usesPanes(topology, view) ? new PaneTable(layout, window) : null;
    this.blockSize = topology.hotKeyPolicy().blockSize();
    this.permitsUncombinedRows =
        !topology.plan().deduplicates()
            && !layout.canErase()
            && layout.getBlobCount() == 0
            && topology.plan().views().get(view).unnests().isEmpty()
            && (window == null || window.countWindowsPerEvent() == 1);
    firstRows.defaultReturnValue(END_OF_LIST);
  }

  /**
   * Returns whether each event is in so many windows that none can exceed the share of a hot key
   * (R8). All deltas then go to their owners, so combining by pane does not change the routing
   * (R1).
   */
  static boolean usesPanes(JobTopology topology, int view) {
    WindowPlan window = topology.plan().views().get(view).window();
    return window != null
        && window.countWindowsPerEvent() * topology.hotKeyPolicy().thresholdPercent() >= 100;
  }

  boolean hasPanes() {
    return panes != null;
  }

  long getMemoryBytes() {
    long intCount =
        2L * order.length + (long) nextRows.elements().length + entryStarts.elements().length;
    return table.getMemoryBytes()
        + blobTable.getMemoryBytes()
        + Integer.BYTES * intCount
        + (long) Long.BYTES * (rowHashes.length + rowOffsets.elements().length)
        + (panes == null ? 0 : panes.getMemoryBytes());
  }

  /** While this is false, each delta for an owner gets a row of its own, if the view permits it. */
  void setCombining(boolean isCombining) {
    this.isCombining = isCombining || !permitsUncombinedRows;
  }

  boolean hasUncombinedRows() {
    return !rowOffsets.isEmpty();
  }

  int getDeltaCount() {
    return table.getRowCount();
  }

  /**
   * Adds the deltas of {@code hotSet}'s keys for their owners' partial task {@code candidate}, and
   * the others for their owners. Returns about the bytes that this adds to the batch.
   */
  int addDeltas(DeltaGroup group, HotSet hotSet, int candidate) {
    prefetchRows(group, hotSet, candidate);
    int sizeBytes = 0;
    for (int position = 0; position < group.deltaCount; position++) {
      int index = order[position];
      sizeBytes +=
          layout.isErased(group.words, index * width)
              ? addErasure(group, index)
              : addDelta(group, index, candidate);
    }
    return sizeBytes;
  }

  /** Like {@link #addDeltas}, for a group that has only the keys of {@code deltas}. */
  int addColumnarDeltas(DeltaGroup group, ColumnarView deltas, HotSet hotSet, int candidate) {
    prefetchRows(group, hotSet, candidate);
    byte[] keys = group.getKeyArray();
    int sizeBytes = 0;
    for (int position = 0; position < group.deltaCount; position++) {
      int index = order[position];
      int row = selectRow(group, keys, index);
      if (row == nextRows.size()) {
        sizeBytes += routeNewRow(group, index, candidate);
      }
      valueOffsets[index] = table.getValueOffset(row);
    }
    deltas.mergeDeltas(keys, valueOffsets, table.getWords());
    return layout.canErase() ? sizeBytes + applyErasures(group, deltas) : sizeBytes;
  }

  /** Clears what {@code deltas} has added to erased rows, and then adds its own erasures. */
  private int applyErasures(DeltaGroup group, ColumnarView deltas) {
    long[] words = table.getWords();
    for (int index = 0; index < group.deltaCount; index++) {
      if (words[valueOffsets[index] + RowLayout.VERSION] > RowLayout.ERASED_VERSION) {
        layout.eraseWords(words, valueOffsets[index]);
      }
    }
    int sizeBytes = 0;
    for (int position = 0; position < deltas.getErasureCount(); position++) {
      sizeBytes += addErasure(group, deltas.getErasureIndex(position));
    }
    return sizeBytes;
  }

  private void prefetchRows(DeltaGroup group, HotSet hotSet, int candidate) {
    hotSet.offsetHotHashes(
        view, group.hashes, group.deltaCount, computeHashOffset(candidate), rowHashes);
    table.prefetchKeys(rowHashes, group.deltaCount, order);
  }

  /** The table compares the upper half of hashes, so this gives a key one row for each receiver. */
  private static long computeHashOffset(int candidate) {
    return (candidate + 1L) << 32;
  }

  /**
   * Addresses an erasure to the key's owner and to all its candidates, since the key may once have
   * been split (R18). It needs no marker, because the owner's copy alone decides the result.
   */
  private int addErasure(DeltaGroup group, int index) {
    byte[] key = group.getKeyArray();
    int offset = group.getKeyOffset(index);
    int length = group.getKeyLength(index);
    int owner = router.getOwnerIndex(view, key, offset, length);
    int sizeBytes = 0;
    for (int candidate = NO_CANDIDATE; candidate < fanOut; candidate++) {
      long hash = group.hashes[index] + computeHashOffset(candidate);
      int row = table.findOrInsertRow(hash, key, offset, length);
      if (row == nextRows.size()) {
        linkNextRow(
            candidate == NO_CANDIDATE ? firstOwner + owner : findCandidate(owner, candidate));
        sizeBytes += length + ENCODED_WORD_BYTES * width;
      }
      layout.eraseWords(table.getWords(), table.getValueOffset(row));
    }
    return sizeBytes;
  }

  /** Returns the most that one delta with a key of {@code keyLength} bytes adds to a batch. */
  int computeMaxDeltaBytes(int keyLength, boolean mayErase) {
    return (keyLength + ENCODED_WORD_BYTES * width) * (mayErase ? 1 + fanOut : 1);
  }

  private int addDelta(DeltaGroup group, int index, int candidate) {
    int row = selectRow(group, group.getKeyArray(), index);
    int sizeBytes = row == nextRows.size() ? routeNewRow(group, index, candidate) : 0;
    layout.merge(table.getWords(), table.getValueOffset(row), group.words, index * width);
    return blobBuffer.length == 0
        ? sizeBytes
        : sizeBytes + blobTable.mergeRow(row, group.blobs[index], layout);
  }

  /** Returns the row that takes the delta at {@code index}. Those of hot keys are combined. */
  private int selectRow(DeltaGroup group, byte[] keys, int index) {
    int keyOffset = group.getKeyOffset(index);
    int keyLength = group.getKeyLength(index);
    if (isCombining || rowHashes[index] != group.hashes[index]) {
      return table.findOrInsertRow(rowHashes[index], keys, keyOffset, keyLength);
    }
    recordNextRowOffset(group.recordOffsets[index]);
    return table.appendRow(keys, keyOffset, keyLength);
  }

  private void recordNextRowOffset(long offset) {
    while (rowOffsets.size() < nextRows.size()) {
      rowOffsets.add(EntryIndex.COMBINED);
    }
    rowOffsets.add(offset);
  }

  /** Gives the table's last row its receiver. Returns about the bytes that it adds to the batch. */
  private int routeNewRow(DeltaGroup group, int index, int candidate) {
    int row = nextRows.size();
    int length = group.getKeyLength(index);
    int owner = router.getOwnerIndex(view, group.getKeyArray(), group.getKeyOffset(index), length);
    boolean isHot = rowHashes[index] != group.hashes[index];
    linkNextRow(isHot ? findCandidate(owner, candidate) : firstOwner + owner);
    if (isHot) {
      markers.addSplitRow(row, owner, group.hashes[index]);
    }
    return length + ENCODED_WORD_BYTES * width;
  }

  /**
   * Adds the delta of a record's latest window. Returns about the bytes that this adds to the
   * batch.
   */
  int addPaneDelta(byte[] key, int offset, int length, long[] delta, byte[][] blobs) {
    PaneTable target = Objects.requireNonNull(panes);
    long previousBytes = estimateWindowBytes(target);
    target.addDelta(key, offset, length, delta, blobs);
    return (int) (estimateWindowBytes(target) - previousBytes);
  }

  /** Adds the markers for the deltas since the last call, which all belong to {@code block}. */
  void markSplitKeys(long block) {
    markers.markChangedRows(table, block);
  }

  /** Must be called if the next deltas do not directly follow the previous ones. */
  void forgetSentMarkers() {
    markers.forgetSentMarkers();
  }

  private long estimateWindowBytes(PaneTable source) {
    return source.estimateKeyAndBlobBytes()
        + source.getMaxWindowCount() * ENCODED_WORD_BYTES * width;
  }

  private void linkNextRow(int receiver) {
    nextRows.add(firstRows.put(receiver, nextRows.size()));
  }

  private int findCandidate(int owner, int candidate) {
    return receiverIndex.getReceiver(
        router.getCandidate(new TaskId(TaskKind.AGGREGATE, view, owner), candidate));
  }

  /** Appends one section for each receiver, in ascending order, and empties the combiner. */
  void drainSections(
      IntArrayList receivers,
      IntArrayList sectionStarts,
      ByteWriter bytes,
      EntryIndex.@Nullable Builder entryIndex) {
    // Encoding in memory order first leaves the random accesses a fifth of the bytes.
    entries.clear();
    entryStarts.clear();
    for (int row = 0; row < table.getRowCount(); row++) {
      entryStarts.add(entries.size());
      writeEntry(row);
    }
    if (panes != null) {
      panes.drainWindows(view, this::writeWindow);
    }
    markers.drainMarkers(this::writeMarker);
    entryStarts.add(entries.size());
    int[] starts = entryStarts.elements();
    int[] sortedReceivers = firstRows.keySet().toIntArray();
    Arrays.sort(sortedReceivers);
    for (int receiver : sortedReceivers) {
      receivers.add(receiver);
      sectionStarts.add(bytes.size());
      for (int row = firstRows.get(receiver); row != END_OF_LIST; row = nextRows.getInt(row)) {
        if (entryIndex != null) {
          entryIndex.addEntry(
              bytes.size(),
              row < rowOffsets.size() ? rowOffsets.getLong(row) : EntryIndex.COMBINED);
        }
        bytes.writeBytes(entries.getArray(), starts[row], starts[row + 1] - starts[row]);
      }
    }
    table.clear();
    blobTable.clear();
    firstRows.clear();
    nextRows.clear();
    rowOffsets.clear();
  }

  private void writeWindow(
      int unusedView, byte[] key, int offset, int length, long[] delta, byte[][] blobs) {
    linkNextRow(firstOwner + router.getOwnerIndex(view, key, offset, length));
    entryStarts.add(entries.size());
    EntryCodec.writeEntry(entries, key, offset, length, delta, 0, layout, blobs);
  }

  private void writeMarker(Marker marker, int owner) {
    if (hasUncombinedRows()) {
      // Any cursor up to the block's last offset may precede a split event of that block.
      recordNextRowOffset((marker.block() + 1) * blockSize - 1);
    }
    linkNextRow(firstOwner + owner);
    entryStarts.add(entries.size());
    marker.writeEntry(entries, layout);
  }

  private void writeEntry(int row) {
    blobTable.readRow(row, blobBuffer);
    EntryCodec.writeEntry(
        entries,
        table.getKeyArray(),
        table.getKeyOffset(row),
        table.getKeyLength(row),
        table.getWords(),
        table.getValueOffset(row),
        layout,
        blobBuffer);
  }
}
