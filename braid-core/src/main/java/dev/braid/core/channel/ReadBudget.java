package dev.braid.core.channel;

/**
 * Bounds what the owners of one event loop spend on reads between two flushes of its {@link
 * Outbox}. Beyond it, a key is unavailable in the reply, and the asking side repeats it.
 */
public final class ReadBudget {
  /** The asking side has reserved memory for a row of this size with each key. */
  private static final int SMALL_ROW_BYTES = 256;

  private static final int MAX_LARGE_ROW_BYTES = 4 << 20;
  private static final int MAX_MERGED_BYTES = 16 << 20;

  private long largeRowBytes;
  private long mergedBytes;

  /** Returns whether a reply may get a row of {@code sizeBytes}, and counts it if so. */
  public boolean tryAddRow(int sizeBytes) {
    if (sizeBytes <= SMALL_ROW_BYTES) {
      return true;
    }
    if (largeRowBytes >= MAX_LARGE_ROW_BYTES) {
      return false;
    }
    largeRowBytes += sizeBytes;
    return true;
  }

  /** Returns whether a further merge of windows may start. */
  public boolean permitsMerge() {
    return mergedBytes < MAX_MERGED_BYTES && largeRowBytes < MAX_LARGE_ROW_BYTES;
  }

  public void addMergedBytes(long byteCount) {
    mergedBytes += byteCount;
  }

  void reset() {
    largeRowBytes = 0;
    mergedBytes = 0;
  }
}
