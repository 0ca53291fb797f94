package dev.braid.state.table;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Blobs} of another table's rows, by row number. A row starts with null blobs, and a
 * page of rows takes memory only while it holds a blob. With no blobs in a row, each method is a
 * no-op.
 */
public final class BlobTable {
  private static final int PAGE_SHIFT = 6;
  private static final int PAGE_ROWS = 1 << PAGE_SHIFT;
  private static final int REFERENCE_BYTES = 8;

  private final int blobCount;
  private byte[][][] pages = {};
  private int[] pageBlobCounts = {};
  private long memoryBytes;

  /** Creates a table whose rows have {@code blobCount} blobs each. */
  public BlobTable(int blobCount) {
    this.blobCount = blobCount;
  }

  public long getMemoryBytes() {
    return memoryBytes;
  }

  public long getRowBytes(int row) {
    long byteCount = 0;
    for (int index = 0; index < blobCount; index++) {
      byteCount += Blobs.getMemoryBytes(getBlob(row, index));
    }
    return byteCount;
  }

  public void readRow(int row, byte[][] target) {
    for (int index = 0; index < blobCount; index++) {
      target[index] = getBlob(row, index);
    }
  }

  public void writeRow(int row, byte[][] source) {
    for (int index = 0; index < blobCount; index++) {
      setBlob(row, index, source[index]);
    }
  }

  /**
   * Merges {@code source} into the row's first blobs, and returns by how much {@link #getRowBytes}
   * has grown.
   */
  public int mergeRow(int row, byte[][] source, RowMerger merger) {
    int growthBytes = 0;
    for (int index = 0; index < source.length; index++) {
      byte[] addition = source[index];
      if (addition != null) {
        byte[] current = getBlob(row, index);
        byte[] merged = current == null ? addition : merger.mergeBlob(index, current, addition);
        setBlob(row, index, merged);
        growthBytes += Blobs.getMemoryBytes(merged) - Blobs.getMemoryBytes(current);
      }
    }
    return growthBytes;
  }

  public void moveRow(int row, int targetRow) {
    for (int index = 0; index < blobCount && row != targetRow; index++) {
      setBlob(targetRow, index, getBlob(row, index));
      setBlob(row, index, null);
    }
  }

  public void clearRow(int row) {
    for (int index = 0; index < blobCount; index++) {
      setBlob(row, index, null);
    }
  }

  public void clear() {
    Arrays.fill(pages, null);
    Arrays.fill(pageBlobCounts, 0);
    memoryBytes = 0;
  }

  private byte @Nullable [] getBlob(int row, int index) {
    int page = row >>> PAGE_SHIFT;
    return page < pages.length && pages[page] != null ? pages[page][getSlot(row, index)] : null;
  }

  private void setBlob(int row, int index, byte @Nullable [] blob) {
    byte[] previous = getBlob(row, index);
    if (previous == blob) {
      return;
    }
    int page = row >>> PAGE_SHIFT;
    if (page >= pages.length) {
      pages = Arrays.copyOf(pages, 2 * page + 1);
      pageBlobCounts = Arrays.copyOf(pageBlobCounts, pages.length);
    }
    if (pages[page] == null) {
      pages[page] = new byte[PAGE_ROWS * blobCount][];
      memoryBytes += getPageBytes();
    }
    pages[page][getSlot(row, index)] = blob;
    memoryBytes += Blobs.getMemoryBytes(blob) - Blobs.getMemoryBytes(previous);
    pageBlobCounts[page] += (blob == null ? 0 : 1) - (previous == null ? 0 : 1);
    if (pageBlobCounts[page] == 0) {
      pages[page] = null;
      memoryBytes -= getPageBytes();
    }
  }

  private long getPageBytes() {
    return (long) PAGE_ROWS * blobCount * REFERENCE_BYTES;
  }

  private int getSlot(int row, int index) {
    return (row & (PAGE_ROWS - 1)) * blobCount + index;
  }
}
