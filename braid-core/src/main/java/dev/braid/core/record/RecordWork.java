package dev.braid.core.record;

import java.util.Arrays;

/**
 * Counts the bytes that the expressions of each view read for one record. A step that views share
 * counts for each of them, and runs until all of them exceed the limit. So no view affects
 * another's count (R1). A set of views has bit {@code i} for view {@code i}.
 */
final class RecordWork {
  static final String FAILURE =
      "its expressions together exceed the limit of %s bytes that they may read for one record"
          .formatted(RecordLimits.MAX_VIEW_WORK_BYTES);

  private static final long PROGRESS_INTERVAL_BYTES = 1 << 20;

  /**
   * The work of all views of a job at their limit, in both passes of an UNNEST. Only earlier rules
   * permit more. That reports no progress, so that such a record counts as a hang.
   */
  private static final long MAX_PROGRESS_BYTES = 2L * Long.SIZE * RecordLimits.MAX_VIEW_WORK_BYTES;

  private final long maxViewBytes;
  private long[] viewBytes = {};
  private long exceededViews;
  private long totalBytes;
  private long recordNumber;
  private long nextProgressBytes = PROGRESS_INTERVAL_BYTES;
  private Runnable onProgress = () -> {};

  RecordWork(boolean limitsViews) {
    maxViewBytes = limitsViews ? RecordLimits.MAX_VIEW_WORK_BYTES : Long.MAX_VALUE;
  }

  void addView(int view) {
    viewBytes = Arrays.copyOf(viewBytes, Math.max(viewBytes.length, view + 1));
  }

  void setProgressListener(Runnable listener) {
    onProgress = listener;
  }

  void startRecord() {
    recordNumber++;
    if (totalBytes > 0) {
      resetViewCounts();
      exceededViews = 0;
      totalBytes = 0;
      nextProgressBytes = PROGRESS_INTERVAL_BYTES;
    }
  }

  /** Precedes a second pass over the rows of an UNNEST, which must not reject a view. */
  void resetViewCounts() {
    Arrays.fill(viewBytes, 0);
  }

  /** Counts {@code byteCount} for {@code views}. Returns false if all of them exceed the limit. */
  boolean tryAddBytes(long views, long byteCount) {
    for (long remaining = views & ~exceededViews; remaining != 0; remaining &= remaining - 1) {
      int view = Long.numberOfTrailingZeros(remaining);
      viewBytes[view] += byteCount;
      if (viewBytes[view] > maxViewBytes) {
        exceededViews |= 1L << view;
      }
    }
    boolean isNeeded = views == 0 || (views & ~exceededViews) != 0;
    totalBytes += isNeeded ? byteCount : 1;
    if (totalBytes >= nextProgressBytes && totalBytes <= MAX_PROGRESS_BYTES) {
      nextProgressBytes = totalBytes + PROGRESS_INTERVAL_BYTES;
      onProgress.run();
    }
    return isNeeded;
  }

  long getRecordNumber() {
    return recordNumber;
  }

  long getExceededViews() {
    return exceededViews;
  }

  /** Returns whether the current record has taken as long as hundreds of usual ones. */
  boolean isCostly() {
    return totalBytes >= PROGRESS_INTERVAL_BYTES;
  }
}
