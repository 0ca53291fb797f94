package dev.braid.core.read;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.Blobs;
import org.jspecify.annotations.Nullable;

/**
 * Merges the results of disjoint windows, whose blobs are accumulators. The merge is expired if one
 * of them is, and otherwise unavailable if one is, because an omitted window would lower it.
 */
public final class WindowMerger {
  /** Bounds the time of one merge, which its owner's event loop does not interrupt. */
  private static final long MAX_PROCESSED_BYTES = 128 << 20;

  private static final String OVERSIZED =
      "the merge would process more than %d bytes of accumulators; choose a lower last"
          .formatted(MAX_PROCESSED_BYTES);

  private final RowLayout layout;
  private final long[] words;
  private final byte[][] blobs;
  private long completeThroughMillis = Long.MAX_VALUE;
  private boolean hasExpiredWindow;
  private boolean hasUnavailableWindow;
  private long processedBytes;
  private @Nullable String failure;

  public WindowMerger(RowLayout layout) {
    this.layout = layout;
    this.words = new long[layout.getWidth()];
    this.blobs = Blobs.createBlobs(layout.getBlobCount());
  }

  public void addResult(ReadResult result) {
    hasExpiredWindow |= result.status() == ReadResult.Status.EXPIRED;
    hasUnavailableWindow |= result.status() == ReadResult.Status.UNAVAILABLE;
    // An absent window counts too, since it may be absent only because its owner lags.
    limitCompleteThrough(result.completeThroughMillis());
    if (result.status() == ReadResult.Status.OK) {
      addRow(layout.padWords(result.row()), layout.padBlobs(result.blobs()));
    }
  }

  public void addRow(long[] rowWords, byte[][] rowBlobs) {
    if (rowWords[RowLayout.VERSION] == 0
        || hasExpiredWindow
        || hasUnavailableWindow
        || failure != null) {
      return;
    }
    processedBytes += (long) Long.BYTES * words.length;
    for (int index = 0; index < blobs.length; index++) {
      if (blobs[index] != null && rowBlobs[index] != null) {
        processedBytes += blobs[index].length + rowBlobs[index].length;
      }
    }
    if (exceedsLimit(processedBytes)) {
      failure = OVERSIZED;
      return;
    }
    layout.merge(words, 0, rowWords, 0);
    try {
      layout.mergeBlobs(blobs, rowBlobs, 0);
    } catch (PermanentFailureException exception) {
      // A user-defined merge of windows must fail the read, and not the owner.
      if (exception.getDiagnosis().kind() == Diagnosis.Kind.FUNCTION_FAILED) {
        failure = String.valueOf(exception.getMessage());
      } else {
        hasUnavailableWindow = true;
      }
    }
  }

  /** Adds the windows that {@code other} has merged with {@link #addRow}. */
  public void addMerge(WindowMerger other) {
    processedBytes += other.processedBytes;
    hasUnavailableWindow |= other.hasUnavailableWindow;
    if (failure == null) {
      failure = exceedsLimit(processedBytes) ? OVERSIZED : other.failure;
    }
    addRow(other.words, other.blobs);
  }

  /** Returns whether a merge fails once it has processed {@code byteCount} bytes. */
  public static boolean exceedsLimit(long byteCount) {
    return byteCount > MAX_PROCESSED_BYTES;
  }

  public long getMemoryBytes() {
    long byteCount = (long) Long.BYTES * words.length;
    for (byte[] blob : blobs) {
      byteCount += blob == null ? 0 : blob.length;
    }
    return byteCount;
  }

  /** Returns the size of the inputs of all merges so far. */
  public long getProcessedBytes() {
    return processedBytes;
  }

  public void limitCompleteThrough(long millis) {
    completeThroughMillis = Math.min(completeThroughMillis, millis);
  }

  /** Returns the merge, whose blobs are still accumulators. It needs a time or a result first. */
  public ReadResult buildResult() {
    if (hasExpiredWindow || hasUnavailableWindow) {
      return hasExpiredWindow ? ReadResult.EXPIRED : ReadResult.UNAVAILABLE;
    }
    if (failure != null) {
      return ReadResult.ofMergeFailure(failure);
    }
    return words[RowLayout.VERSION] == 0
        ? ReadResult.ofAbsent(completeThroughMillis)
        : new ReadResult(ReadResult.Status.OK, words, blobs, completeThroughMillis, 0);
  }
}
