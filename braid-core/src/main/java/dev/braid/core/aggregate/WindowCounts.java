package dev.braid.core.aggregate;

import dev.braid.core.metadata.StoredWindowCounts;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.WindowKey;
import dev.braid.state.KeyTime;
import java.util.Arrays;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Counters for each unexpired window. The rows that they summarize may not be in memory when their
 * window expires (R13).
 */
final class WindowCounts {
  private final KeyTime windowEnd;
  private final int counterCount;
  private final NavigableMap<Long, long[]> countsByWindowEnd = new TreeMap<>();

  WindowCounts(WindowPlan window, int counterCount) {
    this.windowEnd = WindowKey.createEndParser(window);
    this.counterCount = counterCount;
  }

  /** Returns the counters of the key's window, which the caller may change. */
  long[] getCounts(byte[] key, int offset, int length) {
    return getCounts(windowEnd.getTime(key, offset, length));
  }

  long[] getCounts(long endMillis) {
    return countsByWindowEnd.computeIfAbsent(endMillis, unused -> new long[counterCount]);
  }

  /** Returns whether a window ends in {@code (fromMillis, toMillis]}. */
  boolean hasWindowBetween(long fromMillis, long toMillis) {
    return !countsByWindowEnd.subMap(fromMillis, false, toMillis, true).isEmpty();
  }

  boolean hasWindowAfter(long endMillis) {
    return countsByWindowEnd.higherKey(endMillis) != null;
  }

  OptionalLong findLastWindowEnd() {
    return countsByWindowEnd.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(countsByWindowEnd.lastKey());
  }

  int countWindows() {
    return countsByWindowEnd.size();
  }

  /** Returns the sum of one counter of the windows that end by {@code horizonMillis}. */
  long sumCounts(int counter, long horizonMillis) {
    return countsByWindowEnd.headMap(horizonMillis, true).values().stream()
        .mapToLong(counts -> counts[counter])
        .sum();
  }

  /** Clears one counter of the windows that end by {@code horizonMillis}, and returns their sum. */
  long takeCount(int counter, long horizonMillis) {
    long sum = 0;
    for (Iterator<long[]> windows =
            countsByWindowEnd.headMap(horizonMillis, true).values().iterator();
        windows.hasNext(); ) {
      long[] counts = windows.next();
      sum += counts[counter];
      counts[counter] = 0;
      if (Arrays.stream(counts).allMatch(count -> count == 0)) {
        windows.remove();
      }
    }
    return sum;
  }

  /**
   * Adds the counters of the older half of the windows to the newest window of that half, and
   * returns its end. Sums up to an earlier time are too low from then on.
   */
  long mergeOlderHalf() {
    long endMillis =
        countsByWindowEnd.keySet().stream().skip(countWindows() / 2).findFirst().orElseThrow();
    long[] sums = new long[counterCount];
    Arrays.setAll(sums, counter -> takeCount(counter, endMillis));
    countsByWindowEnd.put(endMillis, sums);
    return endMillis;
  }

  /**
   * Replaces the counters of the windows that end after {@code endMillis} by those of {@code
   * other}.
   */
  void replaceWindowsAfter(long endMillis, WindowCounts other) {
    countsByWindowEnd.tailMap(endMillis, false).clear();
    countsByWindowEnd.putAll(other.countsByWindowEnd.tailMap(endMillis, false));
  }

  StoredWindowCounts captureState() {
    return new StoredWindowCounts(
        countsByWindowEnd.entrySet().stream()
            .map(entry -> new StoredWindowCounts.Window(entry.getKey(), entry.getValue().clone()))
            .toList());
  }

  void restoreFrom(StoredWindowCounts stored) {
    stored
        .windows()
        .forEach(window -> countsByWindowEnd.put(window.endMillis(), window.counts().clone()));
  }
}
