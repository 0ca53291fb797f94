package dev.braid.core.rank;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A superset of the added window starts, as a bounded number of closed ranges. */
final class WindowRanges {
  private static final int MAX_RANGE_COUNT = 64;

  private final NavigableMap<Long, Long> lastStartsByFirst = new TreeMap<>();

  boolean containsWindow(long startMillis) {
    Map.Entry<Long, Long> range = lastStartsByFirst.floorEntry(startMillis);
    return range != null && startMillis <= range.getValue();
  }

  void addWindow(long startMillis) {
    if (!containsWindow(startMillis)) {
      lastStartsByFirst.put(startMillis, startMillis);
      if (lastStartsByFirst.size() > MAX_RANGE_COUNT) {
        mergeClosestRanges();
      }
    }
  }

  private void mergeClosestRanges() {
    List<Map.Entry<Long, Long>> ranges = new ArrayList<>(lastStartsByFirst.entrySet());
    int closest = 0;
    for (int index = 1; index < ranges.size() - 1; index++) {
      if (measureGap(ranges, index) < measureGap(ranges, closest)) {
        closest = index;
      }
    }
    ranges.get(closest).setValue(ranges.get(closest + 1).getValue());
    lastStartsByFirst.remove(ranges.get(closest + 1).getKey());
  }

  private static long measureGap(List<Map.Entry<Long, Long>> ranges, int index) {
    return ranges.get(index + 1).getKey() - ranges.get(index).getValue();
  }
}
