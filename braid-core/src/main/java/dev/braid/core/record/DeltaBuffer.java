package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.ViewPlan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;

/**
 * One view's deltas of the current record, which are emitted only if none of its rows fails. Beyond
 * {@code maxMemoryBytes}, it only measures them.
 */
final class DeltaBuffer implements DeltaConsumer {
  /** The typical size of a word of a delta, as a varint. It decides rejections, so it is fixed. */
  private static final int ENCODED_WORD_BYTES = 2;

  /** An estimate for a delta's list entries and array headers. */
  private static final int DELTA_OVERHEAD_BYTES = 64;

  private static final int MAX_RETAINED_LENGTH = 1024;

  private final ByteWriter keys = new ByteWriter(0);
  private final IntArrayList keyEnds = new IntArrayList(0);
  private final LongArrayList words = new LongArrayList(0);
  private final ArrayList<byte[][]> blobs = new ArrayList<>(0);
  private final long[] delta;
  private final int maxMemoryBytes;

  /** Without the aggregates that begin later, or a replay would reject what was counted (R1). */
  private final long chargedWordBytes;

  private int deltaCount;
  private long sizeBytes;

  DeltaBuffer(ViewPlan view, int maxMemoryBytes) {
    this.maxMemoryBytes = maxMemoryBytes;
    delta = new long[view.layout().getWidth()];
    int generation = view.aggregates().stream().mapToInt(view::findGeneration).max().orElse(0);
    chargedWordBytes = (long) ENCODED_WORD_BYTES * view.layout().getWidth(generation);
  }

  /** The deltas of the earlier windows are derived when they are emitted. */
  @Override
  public boolean usesPanes(int view) {
    return true;
  }

  @Override
  public void acceptDelta(
      int view, byte[] key, int offset, int length, long[] deltaWords, byte[][] deltaBlobs) {
    deltaCount++;
    sizeBytes += length + chargedWordBytes;
    for (byte[] blob : deltaBlobs) {
      sizeBytes += blob == null ? 0 : blob.length;
    }
    if (hasAllDeltas()) {
      keys.writeBytes(key, offset, length);
      keyEnds.add(keys.size());
      words.addElements(words.size(), deltaWords);
      blobs.add(deltaBlobs.length == 0 ? deltaBlobs : deltaBlobs.clone());
    }
  }

  boolean hasAllDeltas() {
    long overheadBytes = (long) Long.BYTES * delta.length + DELTA_OVERHEAD_BYTES;
    return sizeBytes + deltaCount * overheadBytes <= maxMemoryBytes;
  }

  int getDeltaCount() {
    return deltaCount;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void emitDeltas(ViewEvaluator view, DeltaConsumer deltas) {
    int keyStart = 0;
    for (int index = 0; index < keyEnds.size(); index++) {
      int keyEnd = keyEnds.getInt(index);
      words.getElements(index * delta.length, delta, 0, delta.length);
      view.emitBufferedDelta(
          keys.getArray(), keyStart, keyEnd - keyStart, delta, blobs.get(index), deltas);
      keyStart = keyEnd;
    }
  }

  void clearDeltas() {
    keys.clear();
    keyEnds.clear();
    words.clear();
    blobs.clear();
    deltaCount = 0;
    sizeBytes = 0;
  }

  /** Frees the arrays that a large record has grown. */
  void releaseArrays() {
    clearDeltas();
    keys.releaseArray();
    keyEnds.trim(MAX_RETAINED_LENGTH);
    words.trim(MAX_RETAINED_LENGTH);
    blobs.trimToSize();
  }
}
