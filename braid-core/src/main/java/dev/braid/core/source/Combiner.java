package dev.braid.core.source;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.routing.HotSet;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.table.BlobTable;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.RowTable;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Merges one view's deltas by key and receiver, and writes them grouped by receiver. */
final class Combiner {
  private static final int END_OF_LIST = -1;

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
  private final long[] rowHashes = new long[DeltaGroup.CAPACITY];
  private final int[] order = new int[DeltaGroup.CAPACITY];
  private final ByteWriter entries = new ByteWriter(0);

  /** The rows of one receiver form a linked list. */
  private final Int2IntOpenHashMap firstRows = new Int2IntOpenHashMap();

  private final IntArrayList nextRows = new IntArrayList();

  Combiner(JobTopology topology, int view) {
    this.view = view;
    this.layout = topology.plan().views().get(view).layout();
    this.router = new KeyRouter(topology);
    this.receiverIndex = ReceiverIndex.of(topology);
    this.width = layout.getWidth();
    this.firstOwner = receiverIndex.getReceiver(new TaskId(TaskKind.AGGREGATE, view, 0));
    this.table = new RowTable(width);
    this.blobTable = new BlobTable(layout.getBlobCount());
    this.blobBuffer = Blobs.createBlobs(layout.getBlobCount());
    firstRows.defaultReturnValue(END_OF_LIST);
  }

  int getDeltaCount() {
    return table.getRowCount();
  }

  /**
   * Adds the deltas of {@code hotSet}'s keys for their owners' partial task {@code candidate}, and
   * the others for their owners. Returns about the bytes that this adds to the batch.
   */
  int addDeltas(DeltaGroup group, HotSet hotSet, int candidate) {
    // The table compares the upper half of hashes, so this gives a key one row for each receiver.
    hotSet.offsetHotHashes(view, group.hashes, group.deltaCount, (candidate + 1L) << 32, rowHashes);
    table.prefetchKeys(rowHashes, group.deltaCount, order);
    int sizeBytes = 0;
    for (int position = 0; position < group.deltaCount; position++) {
      sizeBytes += addDelta(group, order[position], candidate);
    }
    return sizeBytes;
  }

  private int addDelta(DeltaGroup group, int index, int candidate) {
    byte[] key = group.keys.getArray();
    int offset = group.getKeyOffset(index);
    int length = group.getKeyLength(index);
    int row = table.findOrInsertRow(rowHashes[index], key, offset, length);
    int sizeBytes = 0;
    if (row == nextRows.size()) {
      int owner = router.getOwnerIndex(key, offset, length);
      boolean isHot = rowHashes[index] != group.hashes[index];
      nextRows.add(
          firstRows.put(isHot ? findCandidate(owner, candidate) : firstOwner + owner, row));
      sizeBytes = length + ENCODED_WORD_BYTES * width;
    }
    layout.merge(table.getWords(), table.getValueOffset(row), group.words, index * width);
    return blobBuffer.length == 0
        ? sizeBytes
        : sizeBytes + blobTable.mergeRow(row, group.blobs[index], layout);
  }

  private int findCandidate(int owner, int candidate) {
    return receiverIndex.getReceiver(
        router.getCandidate(new TaskId(TaskKind.AGGREGATE, view, owner), candidate));
  }

  /** Appends one section for each receiver, in ascending order, and empties the combiner. */
  void drainSections(IntArrayList receivers, IntArrayList sectionStarts, ByteWriter bytes) {
    // Encoding in memory order first leaves the random accesses a fifth of the bytes.
    int[] entryStarts = new int[table.getRowCount() + 1];
    entries.clear();
    for (int row = 0; row < table.getRowCount(); row++) {
      writeEntry(row);
      entryStarts[row + 1] = entries.size();
    }
    int[] sortedReceivers = firstRows.keySet().toIntArray();
    Arrays.sort(sortedReceivers);
    for (int receiver : sortedReceivers) {
      receivers.add(receiver);
      sectionStarts.add(bytes.size());
      for (int row = firstRows.get(receiver); row != END_OF_LIST; row = nextRows.getInt(row)) {
        bytes.writeBytes(
            entries.getArray(), entryStarts[row], entryStarts[row + 1] - entryStarts[row]);
      }
    }
    table.clear();
    blobTable.clear();
    firstRows.clear();
    nextRows.clear();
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
        width,
        blobBuffer);
  }
}
