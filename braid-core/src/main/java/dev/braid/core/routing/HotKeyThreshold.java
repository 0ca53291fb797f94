package dev.braid.core.routing;

import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.plan.InputRules;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * How often a key must occur in a block's sample to be hot in the next block (R8). The constants
 * decide routing, so they are part of the stored format. journal/cold-split-keys.md derives them.
 */
public record HotKeyThreshold(HotKeyPolicy policy, int aggregateCount) {
  /** A key with less than this multiple of an owner's mean load does not overload its owner. */
  private static final int OWNER_LOAD_FACTOR = 2;

  /** A larger share is enough in any job, however few owners it has. */
  private static final int SUFFICIENT_SHARE_PERCENT = 15;

  /** A key's rate in one partition. Below it, 1,000 sources send under 10,000 deltas a second. */
  private static final int MIN_EVENTS_PER_SECOND = 10;

  private static final int MIN_TIMESTAMP_COUNT = 4;

  /** Returns the count that gives a key a sufficient share of {@code sampleSize} deltas. */
  int computeCountByShare(int sampleSize, InputRules rules) {
    return Math.max(policy.minimumSampleCount(), sampleSize * computePercent(rules) / 100 + 1);
  }

  /**
   * Returns how many of a sample's first deltas include every key with a sufficient share. Each of
   * at most {@code maxRecordCount} records adds {@code windowCount} distinct keys, so a key that
   * first occurs later is in too few records.
   */
  int computeCandidateCount(int maxRecordCount, int windowCount, InputRules rules) {
    int leadingPercent = Math.max(0, 100 - windowCount * computePercent(rules));
    return windowCount * ((maxRecordCount * leadingPercent + 99) / 100);
  }

  private int computePercent(InputRules rules) {
    return switch (rules) {
      case V1 -> policy.thresholdPercent();
      case V2, V3, V3_1, V4, V5, V6 ->
          Math.max(
              policy.thresholdPercent(),
              Math.min(SUFFICIENT_SHARE_PERCENT, 100 * OWNER_LOAD_FACTOR / aggregateCount));
    };
  }

  /**
   * Returns the count that gives a key a sufficient rate. The block is taken to last twice as long
   * as the time between the quartiles of its sampled {@code timestamps}, which a few wrong clocks
   * do not move. The count is 0 if the timestamps are missing or equal.
   */
  long computeCountByRate(LongList timestamps, InputRules rules) {
    if (rules == InputRules.V1) {
      return 0;
    }
    long[] sorted = timestamps.toLongArray();
    Arrays.sort(sorted);
    int startIndex = 0;
    while (startIndex < sorted.length && sorted[startIndex] < 0) {
      startIndex++;
    }
    int knownCount = sorted.length - startIndex;
    if (knownCount < MIN_TIMESTAMP_COUNT) {
      return 0;
    }
    long spanMillis = sorted[startIndex + knownCount * 3 / 4] - sorted[startIndex + knownCount / 4];
    double blockSeconds = 2.0 * spanMillis / 1000;
    return (long) Math.ceil(blockSeconds * MIN_EVENTS_PER_SECOND / policy.samplingPeriod());
  }
}
