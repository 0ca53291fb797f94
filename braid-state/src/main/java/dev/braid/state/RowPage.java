package dev.braid.state;

import java.util.List;

/**
 * The rows of all keys in a range of {@link dev.braid.state.table.KeyHash} values, in the order of
 * the signed hashes. That order is the same in every epoch, so {@code endHash} is where the next
 * page starts, also in another store of the task.
 *
 * @param rows may include rows of zeros
 */
public record RowPage(List<Row> rows, long endHash) {
  public static final long START = Long.MIN_VALUE;

  /** The end of the last page. It is the only end that is inclusive. */
  public static final long END = Long.MAX_VALUE;

  /** A key's whole value. The arrays belong to the page. */
  public record Row(byte[] key, long[] words, byte[][] blobs) {}

  public static boolean isBefore(long hash, long endHash) {
    return hash < endHash || endHash == END;
  }
}
