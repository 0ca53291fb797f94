package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Merges all runs of a store with erasable rows periodically. An erased row only hides the key's
 * older entries, and the {@link CompactionPolicy} may never reach those. See journal/erasure.md.
 */
final class ErasureSchedule {
  /** About what ordinary compactions write for a task with 100 events a second. */
  private static final long REWRITE_BYTES_PER_SECOND = 8 << 10;

  /** With the production interval of backups, the longest period is 21 hours and 20 minutes. */
  private static final int MAX_PERIOD_FACTOR = 128;

  /** An epoch that starts this part of a period after a due time repeats that merge. */
  private static final int REPETITION_DIVISOR = 16;

  private static final int MAX_INPUT_COUNT = 8;

  private final StoreContext context;
  private final RunSet runSet;
  private final SegmentCache cache;

  /** The runs with a change up to this time are merged once it has passed. */
  private long dueNanos = Clock.NEVER;

  ErasureSchedule(StoreContext context, RunSet runSet, SegmentCache cache) {
    this.cache = cache;
    this.context = context;
    this.runSet = runSet;
    if (context.specification.merger().canErase()) {
      dueNanos = findDueNanosAfter(context.getNanos() - computePeriodNanos() / REPETITION_DIVISOR);
    }
  }

  /**
   * Returns whether runs have to be merged now. After the last of those merges, it asks for the
   * checkpoints that release their inputs.
   */
  boolean checkDue(long nowNanos) {
    if (nowNanos >= dueNanos && listDueRuns().size() <= 1) {
      dueNanos = findDueNanosAfter(nowNanos);
      cache.deleteOtherEntries(runSet.getRuns());
      if (!runSet.getRuns().isEmpty()) {
        runSet.recordExpiry();
      }
    }
    return nowNanos >= dueNanos;
  }

  /** Returns the time of the next call of {@link #checkDue} that no compaction causes. */
  long getDeadlineNanos(long nowNanos) {
    return checkDue(nowNanos) ? Clock.NEVER : dueNanos;
  }

  /** Returns the oldest runs if they are due and no compaction uses them, or else none. */
  List<Run> chooseInputs(long nowNanos) {
    if (!checkDue(nowNanos)) {
      return List.of();
    }
    List<Run> runs = listDueRuns();
    List<Run> inputs = runs.subList(Math.max(0, runs.size() - MAX_INPUT_COUNT), runs.size());
    return inputs.stream().allMatch(run -> run.isCompactable) ? inputs : List.of();
  }

  private List<Run> listDueRuns() {
    return runSet.getRuns().stream().dropWhile(run -> run.oldestChangeNanos > dueNanos).toList();
  }

  /** The phase is fixed in wall time, so that restarts do not postpone a merge. */
  private long findDueNanosAfter(long afterNanos) {
    long maxPeriodNanos = MAX_PERIOD_FACTOR * context.settings.backupIntervalNanos();
    long wallNanos =
        TimeUnit.MILLISECONDS.toNanos(context.getWallMillis()) + afterNanos - context.getNanos();
    long phaseNanos = context.hashDelayNanos("erasure", maxPeriodNanos);
    return afterNanos + 1 + Math.floorMod(phaseNanos - wallNanos - 1, computePeriodNanos());
  }

  /** Each period divides the longer ones, so a changing size does not shift the phase. */
  private long computePeriodNanos() {
    long rewriteNanos =
        TimeUnit.SECONDS.toNanos(Run.sumBytes(runSet.getRuns()) / REWRITE_BYTES_PER_SECOND);
    long intervalNanos = context.settings.backupIntervalNanos();
    long factor = Math.max(1, Math.min(MAX_PERIOD_FACTOR, rewriteNanos / intervalNanos));
    return Long.highestOneBit(factor) * intervalNanos;
  }
}
