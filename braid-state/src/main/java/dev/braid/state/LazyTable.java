package dev.braid.state;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.table.KeyHash;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * A table that may exceed memory and that accepts deltas before its saved rows are downloaded. A
 * key that was never changed has a row of zeros.
 *
 * <p>A row number is a small integer that denotes its key while the row is pinned, and otherwise
 * until the next {@link TaskStore#step}.
 */
public interface LazyTable {
  /**
   * Merges {@code delta} into the row of the key that has {@code hash}, and returns the row number.
   */
  int mergeRow(long hash, byte[] key, int offset, int length, long[] delta);

  default int mergeRow(byte[] key, int offset, int length, long[] delta) {
    return mergeRow(KeyHash.hashKey(key, offset, length), key, offset, length, delta);
  }

  /** Merges {@code delta} into a row, without counting as a repeated change of its key. */
  void amendRow(int row, long[] delta);

  /** Completes the delta for which {@link #mergeRow} has just returned {@code row}. */
  void mergeBlobs(int row, byte[][] blobs);

  /** Brings the rows of the first {@code count} key hashes into the processor's cache. */
  void prefetchKeys(long[] hashes, int count);

  /** Brings the rows {@code rows[from]} to {@code rows[to - 1]} into the processor's cache. */
  void prefetchRows(int[] rows, int from, int to);

  /** Returns the key's row number without changing its value. */
  int acquireRow(byte[] key, int offset, int length);

  /** Declares that the row's key changes often, so that its load goes before other rows'. */
  void prioritizeRow(int row);

  /**
   * Declares that probably no epoch has published the row's change at about {@code changeMillis}.
   * If the row is pinned, its load then goes ahead of a restore's download, unless such rows arrive
   * at a high rate.
   */
  void loadUnpublishedRow(int row, long changeMillis);

  /**
   * Keeps the row number valid until a matching {@link #unpinRow}, and starts to load the row. A
   * row has at most 255 pins. Its value can still be evicted, so {@link #readRow} may return false
   * after it has returned true.
   */
  void pinRow(int row);

  void unpinRow(int row);

  /**
   * Copies the row's whole value to {@code target} and returns true, or returns false and starts to
   * load the value.
   */
  boolean readRow(int row, long[] target);

  /** Returns whether {@link #readRow} needs no lookup. It starts none. */
  boolean isLoaded(int row);

  /** Gets the blobs of a row for which {@link #readRow} has just returned true. */
  void readBlobs(int row, byte[][] target);

  /** Like {@link #readRow} and {@link #readBlobs}, for a waiting reader, whose loads go first. */
  boolean readKey(byte[] key, int offset, int length, long[] target, byte[][] blobs);

  /** Appends the row's key to {@code target}, without a length prefix. */
  void copyKey(int row, ByteWriter target);

  /**
   * Starts a scan of the keys from {@code fromHash} on. It merges each key's entries in at least
   * the checkpoints that were written from {@code sinceNanos} on and are stored by now, and returns
   * the keys whose merged words match {@code filter}. A restored checkpoint counts as written when
   * the store was opened.
   *
   * @param filter runs on background threads
   */
  KeyScan scanKeys(Predicate<long[]> filter, long sinceNanos, long fromHash);

  /**
   * Starts to read the page that begins at {@code fromHash}. It also lists the keys of the {@link
   * ResidentTable}. It has at most {@code maxRowCount} rows and about 1 MiB, except that keys with
   * one hash stay together.
   */
  default PageRead readPage(long fromHash, int maxRowCount) {
    return readPage(fromHash, RowPage.END, maxRowCount);
  }

  /** Like {@link #readPage(long, int)}, for a page that ends at or before {@code maxEndHash}. */
  PageRead readPage(long fromHash, long maxEndHash, int maxRowCount);

  /**
   * Like {@link #readPage(long, int)}, for only the keys whose hash's upper 32 bits match {@code
   * upperHashFilter}. It reads as many blocks, but decodes no other row.
   */
  PageRead readFilteredPage(long fromHash, int maxRowCount, IntPredicate upperHashFilter);

  /**
   * Starts to read up to {@code maxRowCount} of the first keys of the oldest run. Like {@link
   * #readKey}, it fetches ahead of a restore's download. The values of the rows are undefined.
   */
  PageRead sampleKeys(int maxRowCount);
}
