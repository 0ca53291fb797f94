package dev.braid.state;

import dev.braid.base.bytes.ByteWriter;
import java.util.function.IntPredicate;

/**
 * A table that is restored whole and stays in memory. It holds the rows of split keys. Rows are
 * numbered from zero without gaps, and keep their numbers until {@link #removeRows}.
 */
public interface ResidentTable {
  int getRowCount();

  /** Returns the key's row number, or a negative number if it has none. */
  int findRow(byte[] key, int offset, int length);

  /** Returns the key's row number. A new row is all zeros. */
  int findOrInsertRow(byte[] key, int offset, int length);

  void readRow(int row, long[] target);

  void writeRow(int row, long[] value);

  void readBlobs(int row, byte[][] target);

  void writeBlobs(int row, byte[][] blobs);

  /**
   * Removes the rows that match {@code filter}, which is called once for each. Returns the new
   * number of each row, or a negative number for a removed one. The order stays.
   */
  int[] removeRows(IntPredicate filter);

  /** Appends the row's key to {@code target}, without a length prefix. */
  void copyKey(int row, ByteWriter target);
}
