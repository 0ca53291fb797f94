package dev.braid.core.source;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.table.BlobTable;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.RowTable;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/** Merges one view's deltas by key and receiver, and writes them grouped by receiver. */
final class Combiner {
  /** The candidate of a key that goes to its owner. */
  static final int OWNER = -1;

  private static final int END_OF_LIST = -1;

  private final int view;
  private final RowLayout layout;
  private final KeyRouter router;
  private final ReceiverIndex receiverIndex;
  private final RowTable table;
  private final BlobTable blobTable;
  private final byte[][] blobBuffer;

  /** The rows of one receiver form a linked list. */
  private final Int2IntOpenHashMap firstRows = new Int2IntOpenHashMap();

  private final IntArrayList nextRows = new IntArrayList();

  Combiner(JobTopology topology, int view) {
    this.view = view;
    this.layout = topology.plan().views().get(view).layout();
    this.router = new KeyRouter(topology);
    this.receiverIndex = ReceiverIndex.of(topology);
    this.table = new RowTable(layout.getWidth());
    this.blobTable = new BlobTable(layout.getBlobCount());
    this.blobBuffer = Blobs.createBlobs(layout.getBlobCount());
    firstRows.defaultReturnValue(END_OF_LIST);
  }

  int getDeltaCount() {
    return table.getRowCount();
  }

  /**
   * Adds a delta for the key's owner, or for one of the owner's candidate partial tasks. Returns
   * the bytes that this adds to the table.
   */
  int addDelta(
      int candidate, long hash, byte[] key, int offset, int length, long[] delta, byte[][] blobs) {
    // The table compares the upper half of hashes, so this gives a key one row for each receiver.
    int row = table.findOrInsertRow(hash + ((long) candidate << 32), key, offset, length);
    boolean isNewRow = row == nextRows.size();
    if (isNewRow) {
      TaskId owner =
          new TaskId(TaskKind.AGGREGATE, view, router.getOwnerIndex(key, offset, length));
      TaskId receiver = candidate == OWNER ? owner : router.getCandidate(owner, candidate);
      nextRows.add(firstRows.put(receiverIndex.getReceiver(receiver), row));
    }
    layout.merge(table.getWords(), table.getValueOffset(row), delta, 0);
    int blobBytes = blobs.length == 0 ? 0 : blobTable.mergeRow(row, blobs, layout);
    return blobBytes + (isNewRow ? length + Long.BYTES * layout.getWidth() : 0);
  }

  /** Appends one section for each receiver, in ascending order, and empties the combiner. */
  void drainSections(IntArrayList receivers, IntArrayList sectionStarts, ByteWriter bytes) {
    int[] sortedReceivers = firstRows.keySet().toIntArray();
    Arrays.sort(sortedReceivers);
    int width = layout.getWidth();
    for (int receiver : sortedReceivers) {
      receivers.add(receiver);
      sectionStarts.add(bytes.size());
      for (int row = firstRows.get(receiver); row != END_OF_LIST; row = nextRows.getInt(row)) {
        blobTable.readRow(row, blobBuffer);
        EntryCodec.writeEntry(
            bytes,
            table.getKeyArray(),
            table.getKeyOffset(row),
            table.getKeyLength(row),
            table.getWords(),
            table.getValueOffset(row),
            width,
            blobBuffer);
      }
    }
    table.clear();
    blobTable.clear();
    firstRows.clear();
    nextRows.clear();
  }
}
