package dev.braid.state.store;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.KeyScan;
import dev.braid.state.LazyTable;
import dev.braid.state.PageRead;
import dev.braid.state.RowPage;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.PagedRowTable;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The lazy table as the task sees it: rows in memory, and loads for those that are not whole. */
final class LazyRows implements LazyTable {
  private final MemoryTable table;
  private final RowLoader loader;
  private final BlobLoadLimit blobLimit;
  private final StoreContext context;
  private final RunSet runSet;
  private final SegmentReader segments;
  private final ResidentRows resident;
  private final int width;

  LazyRows(
      StoreContext context,
      MemoryTable table,
      RowLoader loader,
      BlobLoadLimit blobLimit,
      RunSet runSet,
      SegmentReader segments,
      ResidentRows resident) {
    this.resident = resident;
    this.context = context;
    this.table = table;
    this.loader = loader;
    this.blobLimit = blobLimit;
    this.runSet = runSet;
    this.segments = segments;
    this.width = context.specification.merger().getWidth();
  }

  @Override
  public int mergeRow(long hash, byte[] key, int offset, int length, long[] delta) {
    int row = table.acquireRow(hash, key, offset, length);
    table.mergeDelta(row, delta);
    if (table.hasFlag(row, RowFlags.REPEATED)) {
      loader.requestRow(row);
    }
    return row;
  }

  @Override
  public void amendRow(int row, long[] delta) {
    table.amendRow(row, delta);
  }

  @Override
  public void mergeBlobs(int row, byte[][] blobs) {
    table.mergeBlobs(row, blobs);
  }

  @Override
  public void prefetchKeys(long[] hashes, int count) {
    table.rows.prefetchKeys(hashes, count);
  }

  @Override
  public void prefetchRows(int[] rows, int from, int to) {
    table.rows.prefetchRows(rows, from, to);
  }

  @Override
  public int acquireRow(byte[] key, int offset, int length) {
    return table.acquireRow(KeyHash.hashKey(key, offset, length), key, offset, length);
  }

  @Override
  public void prioritizeRow(int row) {
    if (!table.hasFlag(row, RowFlags.WHOLE)) {
      table.rows.setFlags(row, table.rows.getFlags(row) | RowFlags.REPEATED);
    }
  }

  @Override
  public void loadUnpublishedRow(int row, long changeMillis) {
    loader.loadUnpublishedRow(row, changeMillis);
  }

  @Override
  public void pinRow(int row) {
    int flags = table.rows.getFlags(row);
    if ((flags & RowFlags.PINS) == RowFlags.PINS) {
      throw new IllegalStateException("row " + row + " already has " + RowFlags.PINS + " pins");
    }
    table.rows.setFlags(row, flags + 1);
    if (!table.isWhole(flags)) {
      loader.requestRow(row);
    }
  }

  @Override
  public void unpinRow(int row) {
    if (!table.hasFlag(row, RowFlags.PINS)) {
      throw new IllegalStateException("row " + row + " is not pinned");
    }
    table.rows.setFlags(row, table.rows.getFlags(row) - 1);
  }

  @Override
  public boolean readRow(int row, long[] target) {
    return table.readValue(row, target) || loadAndRead(row, target, loader.getPriority(row));
  }

  @Override
  public boolean isLoaded(int row) {
    return table.isWhole(table.rows.getFlags(row));
  }

  @Override
  public void readBlobs(int row, byte[][] target) {
    table.blobs.readRow(row, target);
  }

  @Override
  public boolean readKey(byte[] key, int offset, int length, long[] target, byte[][] blobs) {
    long hash = KeyHash.hashKey(key, offset, length);
    int row = table.rows.findRow(hash, key, offset, length);
    if (row == PagedRowTable.NO_ROW) {
      if (table.hasAllKeys()) {
        Arrays.fill(target, 0, width, 0);
        Arrays.fill(blobs, null);
        return true;
      }
      row = table.acquireRow(hash, key, offset, length);
    }
    boolean isWhole =
        table.readValue(row, target) || loadAndRead(row, target, LookupPriority.READER);
    readBlobs(row, blobs);
    return isWhole;
  }

  @Override
  public void copyKey(int row, ByteWriter target) {
    table.rows.copyKey(row, target);
  }

  @Override
  public KeyScan scanKeys(Predicate<long[]> filter, long sinceNanos, long fromHash) {
    return new RunScan(context, runSet, segments, table, blobLimit, filter, sinceNanos, fromHash);
  }

  @Override
  public PageRead readPage(long fromHash, long maxEndHash, int maxRowCount) {
    return startPageRead(
        fromHash, maxEndHash, maxRowCount, upperHash -> true, PageLoader::pollSlices);
  }

  @Override
  public PageRead readFilteredPage(long fromHash, int maxRowCount, IntPredicate upperHashFilter) {
    return startPageRead(
        fromHash, RowPage.END, maxRowCount, upperHashFilter, PageLoader::pollSlices);
  }

  @Override
  public PageRead sampleKeys(int maxRowCount) {
    return startPageRead(
        RowPage.START, RowPage.END, maxRowCount, upperHash -> true, PageLoader::pollOldestRun);
  }

  private PageRead startPageRead(
      long fromHash,
      long maxEndHash,
      int maxRowCount,
      IntPredicate upperHashFilter,
      Function<PageLoader, @Nullable List<PageLoader.Slice>> pollSlices) {
    PageLoader pageLoader =
        new PageLoader(context, runSet, segments, fromHash, maxEndHash, maxRowCount);
    return () -> {
      List<PageLoader.Slice> slices = pollSlices.apply(pageLoader);
      return slices == null
          ? null
          : new PageBuilder(
                  context.specification, fromHash, maxEndHash, maxRowCount, upperHashFilter)
              .buildPage(slices, table, resident);
    };
  }

  private boolean loadAndRead(int row, long[] target, LookupPriority priority) {
    loader.loadRow(row, priority);
    return table.readValue(row, target);
  }
}
