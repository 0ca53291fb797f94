package dev.braid.state.store;

import java.util.List;
import java.util.concurrent.TimeUnit;

/** Chooses adjacent runs to merge: size-tiered, with recent changes kept apart from old ones. */
final class CompactionPolicy {
  private static final int MIN_INPUT_RUNS = 4;
  private static final int MAX_INPUT_RUNS = 8;

  /** Above this count, runs are merged whatever their sizes and ages. */
  private static final int MAX_RUN_COUNT = 24;

  private static final int SMALL_COMPACTION_SEGMENTS = 4;

  /** A restore needs the keys that changed in this period first. */
  private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final int segmentBytes;

  CompactionPolicy(int segmentBytes) {
    this.segmentBytes = segmentBytes;
  }

  /** Returns whether {@code inputs} take only a moment to merge or to download. */
  boolean isSmall(List<Run> inputs) {
    return Run.sumBytes(inputs) <= (long) SMALL_COMPACTION_SEGMENTS * segmentBytes;
  }

  /** Returns the sublist of {@code runs} to merge next, which may be empty. */
  List<Run> chooseInputs(List<Run> runs, long nowNanos) {
    List<Run> cheapest = List.of();
    for (int first = 0; first + MIN_INPUT_RUNS <= runs.size(); first++) {
      for (int end = Math.min(runs.size(), first + MAX_INPUT_RUNS);
          end >= first + MIN_INPUT_RUNS;
          end--) {
        List<Run> inputs = runs.subList(first, end);
        if (!inputs.stream().allMatch(run -> run.isCompactable)) {
          continue;
        }
        if (isBalanced(inputs, end == runs.size())
            && (isSmall(inputs) || keepsRecentChangesApart(inputs, nowNanos))) {
          return inputs;
        }
        if (cheapest.isEmpty() || Run.sumBytes(inputs) < Run.sumBytes(cheapest)) {
          cheapest = inputs;
        }
      }
    }
    return runs.size() > MAX_RUN_COUNT ? cheapest : List.of();
  }

  /**
   * A merge must triple its largest input, which bounds how often a byte is rewritten. The oldest
   * run is merged as soon as that doubles it, which bounds the space of overwritten entries.
   */
  private static boolean isBalanced(List<Run> inputs, boolean includesOldestRun) {
    long largestBytes = inputs.stream().mapToLong(run -> run.sizeBytes).max().orElseThrow();
    return Run.sumBytes(inputs) >= largestBytes * (includesOldestRun ? 2 : 3);
  }

  private static boolean keepsRecentChangesApart(List<Run> inputs, long nowNanos) {
    return nowNanos - inputs.get(0).newestChangeNanos >= RECENT_NANOS
        || nowNanos - inputs.get(inputs.size() - 1).oldestChangeNanos <= 2 * RECENT_NANOS;
  }
}
