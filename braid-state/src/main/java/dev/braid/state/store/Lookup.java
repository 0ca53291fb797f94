package dev.braid.state.store;

import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.SegmentIndex;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.RowMerger;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The progress of one key's search through the runs, from the newest to the oldest. */
final class Lookup implements SegmentReader.Waiter<SegmentIndex> {
  /** An estimate of a lookup's objects, without its key and value. */
  private static final int OVERHEAD_BYTES = 256;

  final int row;
  final byte[] key;
  final long hash;

  /** The merge of the entries found, and of the row's deltas that went to runs newer than these. */
  final long[] value;

  final byte[][] blobs;

  private final Consumer<Lookup> onResumable;

  /** The runs as they were when the search began, or null if it has to begin. */
  @Nullable List<Run> runs;

  int runIndex;

  /** What has been read of the current run. */
  @Nullable SegmentIndex index;

  @Nullable EntryCursor block;
  BlockReader.@Nullable BlockRead awaitedRead;
  LookupPriority priority = LookupPriority.BACKGROUND;

  /** The estimated time of the change for which it got {@link LookupPriority#UNPUBLISHED}. */
  long changeMillis;

  boolean hasFoundDelta;
  boolean isFinished;

  Lookup(int row, byte[] key, long hash, RowMerger merger, Consumer<Lookup> onResumable) {
    this.row = row;
    this.key = key;
    this.hash = hash;
    this.value = new long[merger.getWidth()];
    this.blobs = Blobs.createBlobs(merger.getBlobCount());
    this.onResumable = onResumable;
  }

  long getMemoryBytes() {
    return OVERHEAD_BYTES + key.length + (long) value.length * Long.BYTES;
  }

  void beginSearch(List<Run> currentRuns, int firstRunIndex) {
    runs = currentRuns;
    runIndex = firstRunIndex;
    index = null;
    Arrays.fill(value, 0);
    Arrays.fill(blobs, null);
  }

  void advanceRun() {
    runIndex++;
    index = null;
    block = null;
  }

  @Override
  public void handleRead(SegmentIndex loadedIndex) {
    index = loadedIndex;
    onResumable.accept(this);
  }

  void handleBlock(EntryCursor entries) {
    block = entries;
    awaitedRead = null;
    onResumable.accept(this);
  }

  @Override
  public void handleRetirement() {
    runs = null;
    awaitedRead = null;
    onResumable.accept(this);
  }
}
