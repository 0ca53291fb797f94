package dev.braid.benchmarks.probe;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Amounts from whose sum the probes can be identified. Probe number {@code sequence} is in lane
 * {@code sequence mod 8}, which is its partition if the topic has 8.
 *
 * <pre>
 * bits 63..24  a random signed 29-bit number, which confirms a candidate set
 * bits 23..0   three tag bits for each lane; the lane's probes set one of them in turn
 * </pre>
 *
 * <p>The tags guide a search through the two kinds of set that failures and lag produce.
 */
final class AmountCode {
  private static final int LANE_COUNT = 8;
  private static final int TAGS_PER_LANE = 3;
  private static final int TAG_COUNT = LANE_COUNT * TAGS_PER_LANE;
  private static final long TAG_MASK = (1L << TAG_COUNT) - 1;

  /** With this bound an hour of probes adds up to about 2^60, which fits a BIGINT. */
  private static final long RANDOM_BOUND = 1L << 28;

  /** Bounds the time of a search by lane, and its chance of a false match. */
  private static final int MAX_SEARCH_STEPS = 60_000;

  private static final int MAX_GROUP_COST = 24;

  private final List<Probe> probes;
  private final int[] prefixLengths = new int[LANE_COUNT];
  private int remainingSteps = MAX_SEARCH_STEPS;

  private AmountCode(List<Probe> probes) {
    this.probes = probes;
  }

  static long createAmount(long sequence, RandomGenerator random) {
    long tag = sequence % LANE_COUNT * TAGS_PER_LANE + sequence / LANE_COUNT % TAGS_PER_LANE;
    return random.nextLong(-RANDOM_BOUND, RANDOM_BOUND) << TAG_COUNT | 1L << tag;
  }

  /** Returns those of {@code probes}, oldest first, that add up to {@code sum}, or none. */
  static List<Probe> findProbes(List<Probe> probes, long sum) {
    AmountCode search = new AmountCode(probes);
    List<Probe> matches = search.searchWindows(sum);
    return matches.isEmpty() ? search.searchLanes(sum) : matches;
  }

  /**
   * Finds any subset of 24 consecutive probes, with none or all of the older ones. That covers a
   * healthy cluster, and probes that are stuck behind a task and then released together.
   */
  private List<Probe> searchWindows(long sum) {
    long olderSum = probes.stream().mapToLong(AmountCode::getAmount).sum();
    // The newest window comes first, because it is the usual one behind a long outage.
    for (int start = probes.size() - 1; start >= 0; start--) {
      olderSum -= getAmount(probes.get(start));
      List<Probe> matches = matchWindow(start, sum);
      if (!matches.isEmpty()) {
        return matches;
      }
      matches = matchWindow(start, sum - olderSum);
      if (!matches.isEmpty()) {
        return Stream.concat(probes.subList(0, start).stream(), matches.stream()).toList();
      }
    }
    return List.of();
  }

  private List<Probe> matchWindow(int start, long sum) {
    List<Probe> matches = new ArrayList<>();
    long remainder = sum;
    for (Probe probe : probes.subList(start, Math.min(probes.size(), start + TAG_COUNT))) {
      if ((remainder & getAmount(probe) & TAG_MASK) != 0) {
        remainder -= getAmount(probe);
        matches.add(probe);
      }
    }
    return remainder == 0 ? matches : List.of();
  }

  /**
   * Finds a prefix of each lane. That covers sources that lag by different times. Most sources are
   * up to date, so candidates with few lagging lanes come first.
   */
  private List<Probe> searchLanes(long sum) {
    List<List<Probe>> lanes =
        Stream.<List<Probe>>generate(ArrayList::new).limit(LANE_COUNT).toList();
    for (Probe probe : probes) {
      lanes.get(Long.numberOfTrailingZeros(getAmount(probe)) / TAGS_PER_LANE).add(probe);
    }
    long[][] prefixSums = lanes.stream().map(AmountCode::sumPrefixes).toArray(long[][]::new);
    for (int laggingLimit = 0; laggingLimit <= LANE_COUNT; laggingLimit++) {
      if (matchLanes(prefixSums, 0, sum, laggingLimit)) {
        return listPrefixes(lanes);
      }
    }
    remainingSteps = MAX_SEARCH_STEPS;
    for (int costLimit = 0; costLimit <= MAX_GROUP_COST; costLimit++) {
      if (matchLaneGroups(prefixSums, 0, sum, costLimit)) {
        return listPrefixes(lanes);
      }
    }
    return List.of();
  }

  private List<Probe> listPrefixes(List<List<Probe>> lanes) {
    return IntStream.range(0, LANE_COUNT)
        .boxed()
        .flatMap(lane -> lanes.get(lane).stream().limit(prefixLengths[lane]))
        .toList();
  }

  /**
   * Like {@link #matchLanes}, for an engine whose sources all lag: each has made little progress
   * since the last row, or about as much as another one. A prefix costs the logarithm of its
   * distance from the nearest such length.
   */
  private boolean matchLaneGroups(long[][] prefixSums, int lane, long sum, int costLimit) {
    if (lane == LANE_COUNT || remainingSteps-- <= 0) {
      return lane == LANE_COUNT && sum == 0;
    }
    for (int length = 0; length < prefixSums[lane].length; length++) {
      long remainder = sum - prefixSums[lane][length];
      if (hasClearTags(remainder, lane)) {
        int distance = length;
        for (int earlierLane = 0; earlierLane < lane; earlierLane++) {
          distance = Math.min(distance, Math.abs(length - prefixLengths[earlierLane]));
        }
        int cost = Integer.SIZE - Integer.numberOfLeadingZeros(distance / 2);
        prefixLengths[lane] = length;
        if (cost <= costLimit
            && matchLaneGroups(prefixSums, lane + 1, remainder, costLimit - cost)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Later lanes cannot change the tag bits of {@code lane}, so the right prefix clears them. */
  private static boolean hasClearTags(long remainder, int lane) {
    return Long.numberOfTrailingZeros(remainder) >= (lane + 1) * TAGS_PER_LANE;
  }

  /**
   * Sets {@code prefixLengths} from {@code lane} on so that they fit {@code sum}. At most {@code
   * laggingLimit} lanes may take another prefix than the longest that fits their tags.
   */
  private boolean matchLanes(long[][] prefixSums, int lane, long sum, int laggingLimit) {
    if (lane == LANE_COUNT || remainingSteps-- <= 0) {
      return lane == LANE_COUNT && sum == 0;
    }
    int remainingLimit = laggingLimit;
    for (int length = prefixSums[lane].length - 1; length >= 0 && remainingLimit >= 0; length--) {
      long remainder = sum - prefixSums[lane][length];
      if (hasClearTags(remainder, lane)) {
        prefixLengths[lane] = length;
        if (matchLanes(prefixSums, lane + 1, remainder, remainingLimit)) {
          return true;
        }
        remainingLimit = laggingLimit - 1;
      }
    }
    return false;
  }

  private static long[] sumPrefixes(List<Probe> lane) {
    long[] sums = new long[lane.size() + 1];
    for (int index = 0; index < lane.size(); index++) {
      sums[index + 1] = sums[index] + getAmount(lane.get(index));
    }
    return sums;
  }

  private static long getAmount(Probe probe) {
    return probe.getEvent().amountCents();
  }
}
