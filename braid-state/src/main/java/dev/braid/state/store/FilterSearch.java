package dev.braid.state.store;

import dev.braid.state.format.SegmentIndex;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Probes the filters of all runs for one key, so that their cache misses overlap. */
final class FilterSearch {
  private @Nullable SegmentIndex[] indexes = new SegmentIndex[0];

  /** Keeps the compiler from removing the prefetching loads. */
  private int prefetchedSum;

  /**
   * Returns how many of {@code runs}, from the newest on, have a filter in memory that excludes
   * {@code hash}.
   */
  int countExcludingRuns(List<Run> runs, long hash) {
    int runCount = runs.size();
    if (indexes.length < runCount) {
      indexes = new SegmentIndex[runCount];
    }
    for (int run = 0; run < runCount; run++) {
      indexes[run] = runs.get(run).findSegment(hash).getIndex();
    }
    int sum = prefetchedSum;
    for (int run = 0; run < runCount; run++) {
      SegmentIndex index = indexes[run];
      sum += index == null ? 0 : index.prefetchFilter(hash);
    }
    prefetchedSum = sum;
    int excludingCount = 0;
    while (excludingCount < runCount && isExcluded(indexes[excludingCount], hash)) {
      excludingCount++;
    }
    Arrays.fill(indexes, 0, runCount, null);
    return excludingCount;
  }

  private static boolean isExcluded(@Nullable SegmentIndex index, long hash) {
    return index != null && !index.mayContain(hash);
  }
}
