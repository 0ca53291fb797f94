package dev.braid.state.store;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.KeyFilter;
import dev.braid.state.RowPage;
import dev.braid.state.StoreSpecification;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowMerger;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges the runs' slices and the rows in memory into one page. It adds no row to the table and
 * marks none as used, so a scan evicts no active key.
 */
final class PageBuilder {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final long UPPER_HALF = -1L << Integer.SIZE;
  private static final Comparator<Entry> ORDER =
      Comparator.comparingLong(Entry::hash)
          .thenComparing(entry -> entry.row().key(), Arrays::compareUnsigned);

  private record Entry(long hash, RowPage.Row row, boolean isDelta) {}

  private final RowMerger merger;
  private final KeyFilter keyFilter;
  private final long fromHash;
  private final int maxRowCount;
  private final IntPredicate upperHashFilter;

  /** The entries of one key are in the order of their age. */
  private final List<Entry> entries = new ArrayList<>();

  private final ByteWriter keyBuffer = new ByteWriter();

  /** Falls whenever an input is known only that far, or alone exceeds the page's limits. */
  private long endHash;

  PageBuilder(
      StoreSpecification specification,
      long fromHash,
      long maxEndHash,
      int maxRowCount,
      IntPredicate upperHashFilter) {
    this.upperHashFilter = upperHashFilter;
    this.endHash = maxEndHash;
    this.merger = specification.merger();
    this.keyFilter = specification.getKeyFilter();
    this.fromHash = fromHash;
    this.maxRowCount = maxRowCount;
  }

  /** Returns null while a checkpoint has captured a delta of the page that is in no run yet. */
  @Nullable RowPage buildPage(
      List<PageLoader.Slice> slices, MemoryTable table, ResidentRows resident) {
    slices.forEach(this::addSlice);
    addResidentKeys(resident);
    return addMemoryRows(table) ? mergeEntries() : null;
  }

  private void addSlice(PageLoader.Slice slice) {
    endHash = Math.min(endHash, slice.endHash());
    EntryCursor cursor = new EntryCursor(slice.bytes(), slice.offset(), slice.length());
    SizeLimit limit = new SizeLimit();
    while (cursor.advanceEntry()) {
      long hash = cursor.hashKey();
      if (hash < fromHash || !matchesFilter(hash) || !cursor.hasKeyIn(keyFilter)) {
        continue;
      }
      if (!limit.admitHash(hash)) {
        return;
      }
      RowPage.Row row = createRow(cursor.getArray(), cursor.getKeyOffset(), cursor.getKeyLength());
      cursor.readValue(merger, row.words(), row.blobs());
      entries.add(new Entry(hash, row, cursor.isDelta()));
      limit.countRow(row);
    }
  }

  private void addResidentKeys(ResidentRows resident) {
    for (int row = 0; row < resident.getRowCount(); row++) {
      keyBuffer.clear();
      resident.copyKey(row, keyBuffer);
      long hash = KeyHash.hashKey(keyBuffer.getArray(), 0, keyBuffer.size());
      if (hash >= fromHash && RowPage.isBefore(hash, endHash) && matchesFilter(hash)) {
        entries.add(new Entry(hash, createRow(keyBuffer.getArray(), 0, keyBuffer.size()), true));
      }
    }
  }

  /** The table's index knows only the upper half of each hash. */
  private boolean addMemoryRows(MemoryTable table) {
    LongArrayList candidates = new LongArrayList();
    int lastHash =
        table.rows.listRows(
            (int) (fromHash >> Integer.SIZE), (int) (endHash >> Integer.SIZE), candidates);
    if (lastHash < Integer.MAX_VALUE) {
      endHash = Math.min(endHash, (lastHash + 1L) << Integer.SIZE);
    }
    candidates.removeIf((long candidate) -> !matchesFilter(candidate));
    Arrays.sort(candidates.elements(), 0, candidates.size());
    SizeLimit limit = new SizeLimit();
    for (int index = 0;
        index < candidates.size() && limit.admitHash(candidates.getLong(index) & UPPER_HALF);
        index++) {
      int rowNumber = (int) candidates.getLong(index);
      keyBuffer.clear();
      table.rows.copyKey(rowNumber, keyBuffer);
      long hash = KeyHash.hashKey(keyBuffer.getArray(), 0, keyBuffer.size());
      if (hash < fromHash) {
        continue;
      }
      if (table.hasOpenSnapshot() && table.hasFlag(rowNumber, RowFlags.STORED_DELTA)) {
        return false;
      }
      RowPage.Row row = createRow(keyBuffer.getArray(), 0, keyBuffer.size());
      System.arraycopy(
          table.rows.getPage(rowNumber),
          table.rows.getValueOffset(rowNumber),
          row.words(),
          0,
          merger.getWidth());
      table.blobs.readRow(rowNumber, row.blobs());
      entries.add(new Entry(hash, row, !table.isWhole(table.rows.getFlags(rowNumber))));
      limit.countRow(row);
    }
    return true;
  }

  private RowPage mergeEntries() {
    entries.sort(ORDER);
    List<RowPage.Row> rows = new ArrayList<>();
    SizeLimit limit = new SizeLimit();
    int index = 0;
    while (index < entries.size() && limit.admitHash(entries.get(index).hash())) {
      RowPage.Row row = entries.get(index++).row();
      for (;
          index < entries.size() && Arrays.equals(row.key(), entries.get(index).row().key());
          index++) {
        Entry newer = entries.get(index);
        if (newer.isDelta()) {
          merger.merge(row.words(), 0, newer.row().words(), 0);
          merger.mergeBlobs(row.blobs(), newer.row().blobs(), 0);
        } else {
          row = newer.row();
        }
      }
      rows.add(row);
      limit.countRow(row);
    }
    return new RowPage(rows, endHash);
  }

  private boolean matchesFilter(long hash) {
    return upperHashFilter.test((int) (hash >> Integer.SIZE));
  }

  private RowPage.Row createRow(byte[] key, int offset, int length) {
    return new RowPage.Row(
        Arrays.copyOfRange(key, offset, offset + length),
        new long[merger.getWidth()],
        Blobs.createBlobs(merger.getBlobCount()));
  }

  /** Applies the page's limits to one ascending sequence of rows. */
  private final class SizeLimit {
    private int rowCount;
    private int sizeBytes;
    private long lastHash;

    /**
     * Returns whether a row with {@code hash} is in the page. If it is full, the page ends there.
     */
    boolean admitHash(long hash) {
      if ((rowCount >= maxRowCount || sizeBytes >= MAX_PAGE_BYTES) && hash != lastHash) {
        endHash = Math.min(endHash, hash);
      }
      lastHash = hash;
      return RowPage.isBefore(hash, endHash);
    }

    void countRow(RowPage.Row row) {
      rowCount++;
      sizeBytes += row.key().length + Long.BYTES * row.words().length;
      for (byte[] blob : row.blobs()) {
        sizeBytes += blob == null ? 0 : blob.length;
      }
    }
  }
}
