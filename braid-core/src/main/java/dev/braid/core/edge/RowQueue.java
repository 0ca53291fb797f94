package dev.braid.core.edge;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * Row numbers in the order in which they changed. They are stored in chunks, so that taking rows
 * from the front costs the same for any length of the queue.
 */
final class RowQueue implements Iterable<RowQueue.Chunk> {
  private static final int MAX_CHUNK_ROW_COUNT = 1024;

  /**
   * Consecutive rows of a queue.
   *
   * @param scanOffsets the result offsets that were confirmed when the rows changed. Chunks share
   *     these arrays, so they are never modified.
   */
  record Chunk(long[] scanOffsets, IntArrayList rows) {}

  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>(1);
  private int size;

  int size() {
    return size;
  }

  @Override
  public Iterator<Chunk> iterator() {
    return chunks.iterator();
  }

  void add(int row, long[] scanOffsets) {
    Chunk last = chunks.peekLast();
    if (last == null
        || last.scanOffsets() != scanOffsets
        || last.rows().size() == MAX_CHUNK_ROW_COUNT) {
      last = new Chunk(scanOffsets, new IntArrayList());
      chunks.addLast(last);
    }
    last.rows().add(row);
    size++;
  }

  Chunk removeFirstChunk() {
    Chunk first = chunks.removeFirst();
    size -= first.rows().size();
    return first;
  }

  /** Moves all rows of {@code front} before those of this queue. */
  void prependRows(RowQueue front) {
    while (!front.chunks.isEmpty()) {
      chunks.addFirst(front.chunks.removeLast());
    }
    size += front.size;
    front.size = 0;
  }

  void replaceScanOffsets(long[] scanOffsets) {
    for (int remaining = chunks.size(); remaining > 0; remaining--) {
      chunks.addLast(new Chunk(scanOffsets, chunks.removeFirst().rows()));
    }
  }

  /** Lowers each element of {@code minimum} to the lowest scan offset of any row. */
  void lowerToScanOffsets(long[] minimum) {
    for (Chunk chunk : chunks) {
      for (int index = 0; index < minimum.length; index++) {
        minimum[index] = Math.min(minimum[index], chunk.scanOffsets()[index]);
      }
    }
  }
}
