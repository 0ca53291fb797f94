package dev.braid.benchmarks.state;

import dev.braid.state.CheckpointId;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.EncodedSegment;
import dev.braid.state.format.Manifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.RowBatch;
import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * The next checkpoint of a stopped aggregate task. It has the content of the task's newest
 * checkpoint, and further runs that the store's own encoders write. Rows are named by numbers.
 */
public final class SeededCheckpoint {
  private static final long NUMBER_MASK = Integer.MAX_VALUE;

  private final BiConsumer<ObjectName, byte[]> objectWriter;
  private final int segmentRowCount;
  private final int blockBytes;
  private final Manifest previous;
  private final CheckpointId id;
  private final List<List<SegmentDescriptor>> runs;
  private final AtomicLong segmentCount = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();

  /** {@code objectWriter} stores an object under the task's prefix. It runs on any thread. */
  public SeededCheckpoint(
      Manifest previous,
      BiConsumer<ObjectName, byte[]> objectWriter,
      int segmentRowCount,
      int blockBytes) {
    this.objectWriter = objectWriter;
    this.segmentRowCount = segmentRowCount;
    this.blockBytes = blockBytes;
    this.previous = previous;
    id = new CheckpointId(previous.id().epoch(), previous.id().sequence() + 1);
    runs = new ArrayList<>(previous.runs());
  }

  /** Adds the upper 33 bits of its key's hash to each row number, and sorts them into run order. */
  public static void sortByHash(long[] rows, IntFunction<byte[]> keyEncoder) {
    Arrays.parallelSetAll(
        rows,
        index -> {
          byte[] key = keyEncoder.apply((int) rows[index]);
          return (KeyHash.hashKey(key, 0, key.length) & ~NUMBER_MASK) | rows[index];
        });
    Arrays.parallelSort(rows);
  }

  static int getRowNumber(long sortedRow) {
    return (int) (sortedRow & NUMBER_MASK);
  }

  /** Writes the result of {@link #sortByHash} as a run that is older than all others. */
  public void writeRun(
      long[] rows, IntFunction<byte[]> keyEncoder, ObjIntConsumer<long[]> wordFiller) {
    // A segment may end only where the sorted bits of the hash change.
    IntArrayList bounds = IntArrayList.of(0);
    for (int end = 0; end < rows.length; bounds.add(end)) {
      end = Math.min(rows.length, end + segmentRowCount);
      while (end < rows.length && ((rows[end] ^ rows[end - 1]) & ~NUMBER_MASK) == 0) {
        end++;
      }
    }
    if (rows.length > 0) {
      runs.add(
          IntStream.range(1, bounds.size())
              .parallel()
              .mapToObj(
                  index -> Arrays.copyOfRange(rows, bounds.getInt(index - 1), bounds.getInt(index)))
              .map(segmentRows -> writeSegment(segmentRows, keyEncoder, wordFiller))
              .toList());
    }
  }

  /** Completes the checkpoint, and returns the size of all objects that were written for it. */
  public long writeManifest() {
    Manifest manifest =
        new Manifest(
            id,
            previous.lazyWidth(),
            previous.residentWidth(),
            runs,
            previous.residentSections(),
            previous.metadata(),
            previous.stateName());
    putObject(ObjectName.ofCheckpoint(id), new CheckpointObject(id).encodeObject(manifest));
    return writtenBytes.get();
  }

  private SegmentDescriptor writeSegment(
      long[] rows, IntFunction<byte[]> keyEncoder, ObjIntConsumer<long[]> wordFiller) {
    RowBatch batch = new RowBatch(previous.lazyWidth(), 0, rows.length);
    long[] words = new long[previous.lazyWidth()];
    for (long row : rows) {
      byte[] key = keyEncoder.apply(getRowNumber(row));
      wordFiller.accept(words, getRowNumber(row));
      batch.getKeyWriter().writeBytes(key, 0, key.length);
      batch.addRow(words, 0, Blobs.NONE, false);
    }
    EncodedSegment segment = batch.encodeRun(Integer.MAX_VALUE, blockBytes).get(0);
    ObjectName name = new ObjectName(id.epoch(), id.sequence(), segmentCount.incrementAndGet());
    putObject(name, segment.content());
    return segment.describeAt(name, 0);
  }

  private void putObject(ObjectName name, byte[] content) {
    objectWriter.accept(name, content);
    writtenBytes.addAndGet(content.length);
  }
}
