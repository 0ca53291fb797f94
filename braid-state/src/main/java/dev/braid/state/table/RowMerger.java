package dev.braid.state.table;

/**
 * Combines rows. The operation is associative and commutative, and a row of zeros is its identity.
 */
public interface RowMerger {
  /** Returns the number of words in a row. */
  int getWidth();

  /** Merges the row at {@code sourceOffset} into the row at {@code targetOffset}. */
  void merge(long[] target, int targetOffset, long[] source, int sourceOffset);
}
