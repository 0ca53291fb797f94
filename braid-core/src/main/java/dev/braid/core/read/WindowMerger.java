package dev.braid.core.read;

import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.Blobs;

/**
 * Merges the results of disjoint windows, whose blobs are accumulators. The merge is expired if one
 * of them is, and otherwise unavailable if one is, because an omitted window would lower it.
 */
public final class WindowMerger {
  private final RowLayout layout;
  private final long[] words;
  private final byte[][] blobs;
  private long completeThroughMillis = Long.MAX_VALUE;
  private boolean hasExpiredWindow;
  private boolean hasUnavailableWindow;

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
    if (rowWords[RowLayout.VERSION] > 0 && !hasExpiredWindow && !hasUnavailableWindow) {
      layout.merge(words, 0, rowWords, 0);
      layout.mergeBlobs(blobs, rowBlobs, 0);
    }
  }

  public void limitCompleteThrough(long millis) {
    completeThroughMillis = Math.min(completeThroughMillis, millis);
  }

  /** Returns the merge, whose blobs are still accumulators. It needs a time or a result first. */
  public ReadResult buildResult() {
    if (hasExpiredWindow || hasUnavailableWindow) {
      return hasExpiredWindow ? ReadResult.EXPIRED : ReadResult.UNAVAILABLE;
    }
    return words[RowLayout.VERSION] == 0
        ? ReadResult.ofAbsent(completeThroughMillis)
        : new ReadResult(ReadResult.Status.OK, words, blobs, completeThroughMillis, 0);
  }
}
