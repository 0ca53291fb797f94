package dev.braid.core.aggregate;

import dev.braid.core.metadata.StoredExpiry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongSupplier;

/**
 * Bounds the time at which the oldest row of an unexpired window was written to a result topic. A
 * window in the future, or a horizon that waits, can keep a row for longer than the topic does.
 */
final class RowWriteTimes {

  private static final int MAX_ENTRY_COUNT = 64;

  /** An event that the owner has yet to apply was acknowledged, and so written, after this time. */
  private final LongSupplier completeThroughMillis;

  // Both lists ascend. No window that ends after endMillis[i - 1] had a row before writeMillis[i].
  private final LongArrayList endMillis;
  private final LongArrayList writeMillis;

  RowWriteTimes(LongSupplier completeThroughMillis, StoredExpiry.WriteTimes stored) {
    this.completeThroughMillis = completeThroughMillis;
    endMillis = new LongArrayList(stored.endMillis());
    writeMillis = new LongArrayList(stored.writeMillis());
  }

  StoredExpiry.WriteTimes captureState() {
    return new StoredExpiry.WriteTimes(endMillis.toLongArray(), writeMillis.toLongArray());
  }

  /** Records a change of a row whose window ends at {@code windowEndMillis}. */
  void recordChange(long windowEndMillis) {
    if (windowEndMillis > endMillis.topLong()) {
      endMillis.add(windowEndMillis);
      writeMillis.add(computeNextWriteMillis());
      if (endMillis.size() > MAX_ENTRY_COUNT) {
        mergeClosestEntries();
      }
    }
  }

  /** Like {@link #recordChange}, for a change at an unknown time in the past. */
  void recordEarlierChange(long windowEndMillis) {
    endMillis.push(Math.max(endMillis.popLong(), windowEndMillis));
  }

  /** Keeps the last entry, whose time bounds the changes that a successor replays. */
  void expireWindows(long horizonMillis) {
    while (endMillis.size() > 1 && endMillis.getLong(0) <= horizonMillis) {
      endMillis.removeLong(0);
      writeMillis.removeLong(0);
    }
  }

  /** Returns a time before which no row of a window above {@code horizonMillis} was written. */
  long findOldestWriteMillis(long horizonMillis) {
    for (int index = 0; index < endMillis.size(); index++) {
      if (endMillis.getLong(index) > horizonMillis) {
        return writeMillis.getLong(index);
      }
    }
    return computeNextWriteMillis();
  }

  private long computeNextWriteMillis() {
    return Math.max(writeMillis.topLong(), completeThroughMillis.getAsLong());
  }

  /** Gives the two entries that span the least time the earlier time and the later end. */
  private void mergeClosestEntries() {
    int closest = 0;
    for (int index = 1; index + 2 < writeMillis.size(); index++) {
      if (measurePairMillis(index) < measurePairMillis(closest)) {
        closest = index;
      }
    }
    endMillis.removeLong(closest);
    writeMillis.removeLong(closest + 1);
  }

  private long measurePairMillis(int index) {
    return writeMillis.getLong(index + 2) - writeMillis.getLong(index);
  }
}
