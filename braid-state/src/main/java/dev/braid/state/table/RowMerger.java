package dev.braid.state.table;

import org.jspecify.annotations.Nullable;

/**
 * Combines rows. The operation is associative and commutative, and its identity is a row of zeros
 * and null {@link Blobs}.
 */
public interface RowMerger {
  /** Returns the number of words in a row. */
  int getWidth();

  /**
   * Returns the width with which the table was created. The other words were appended later, and
   * are zero in older entries.
   */
  default int getOriginalWidth() {
    return getWidth();
  }

  /**
   * Returns the inserted words and blobs, or null. {@link #getOriginalWidth} includes those words,
   * and the blobs are the last required ones.
   */
  default @Nullable RowExtension getExtension() {
    return null;
  }

  /** Merges the words at {@code sourceOffset} into those at {@code targetOffset}. */
  void merge(long[] target, int targetOffset, long[] source, int sourceOffset);

  /** Returns whether {@link #isErased} can be true. */
  default boolean canErase() {
    return false;
  }

  /**
   * Returns whether the words at {@code offset} are those of an erased row. Its merge with any row
   * is erased too, and a store discards its blobs.
   */
  default boolean isErased(long[] words, int offset) {
    return false;
  }

  /** Returns the number of blobs in a row. */
  default int getBlobCount() {
    return 0;
  }

  /**
   * Returns the blob count, or 1 less if the last blob is optional. An optional blob takes no space
   * in an entry while it is null, so an existing table can gain one.
   */
  default int getRequiredBlobCount() {
    return getBlobCount();
  }

  /** Returns the merge of two values of the blob at {@code index}, which may be one of them. */
  default byte[] mergeBlob(int index, byte[] left, byte[] right) {
    throw new IndexOutOfBoundsException("a row has no blob " + index);
  }

  /** Merges the blobs of one row, from {@code sourceOffset} on, into {@code target}. */
  default void mergeBlobs(byte[][] target, byte[][] source, int sourceOffset) {
    for (int index = 0; index < target.length; index++) {
      byte[] addition = source[sourceOffset + index];
      if (addition != null) {
        target[index] =
            target[index] == null ? addition : mergeBlob(index, target[index], addition);
      }
    }
  }
}
