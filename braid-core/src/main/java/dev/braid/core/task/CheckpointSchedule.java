package dev.braid.core.task;

import dev.braid.base.runtime.Clock;
import dev.braid.core.task.Checkpointer.Urgency;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The time of a task's next checkpoint. All tasks of a job see the same offsets, so they need
 * checkpoints at the same moments. Each therefore waits for a tick with a phase of its own. See
 * journal/checkpoint-schedule.md.
 */
final class CheckpointSchedule {
  private final TaskSettings settings;
  private final long phaseNanos;
  private long capturedNanos;
  private long dueByVolumeNanos;
  private boolean hasSkippedTick;

  /** A successor may load long before it starts, and has no progress to save for that time. */
  private long startNanos = Clock.NEVER;

  // These two are NEVER until the task first has that urgency after a capture.
  private long dueByReplayNanos;
  private long dueByAgeNanos;

  /** {@code taskHash} determines the phase. */
  CheckpointSchedule(TaskSettings settings, long taskHash) {
    this.settings = settings;
    phaseNanos = HashCommon.murmurHash3(taskHash) >>> 2;
  }

  /** Starts the time until the next checkpoint. {@code jitter} is between 0 and 1. */
  void recordCapture(long nowNanos, double jitter) {
    capturedNanos = nowNanos;
    dueByVolumeNanos = nowNanos + (long) (settings.minCheckpointIntervalNanos() * (1 + jitter / 4));
    dueByReplayNanos = Clock.NEVER;
    dueByAgeNanos = Clock.NEVER;
    hasSkippedTick = false;
  }

  /**
   * Delays a due checkpoint by one interval, unless the task needs it or has already done so since
   * its last capture. Returns whether it has.
   */
  boolean trySkipTick(Urgency urgency, CheckpointBudget budget, long nowNanos) {
    if (hasSkippedTick
        || !budget.canOverloadStore()
        || (urgency != Urgency.BY_AGE && urgency != Urgency.BY_REPLAY)) {
      return false;
    }
    hasSkippedTick = true;
    dueByAgeNanos = nowNanos + budget.getIntervalNanos();
    dueByReplayNanos = dueByAgeNanos;
    return true;
  }

  /** Returns when a task with {@code urgency} checkpoints. Call it as soon as that rises. */
  long computeDueNanos(Urgency urgency, CheckpointBudget budget, long nowNanos) {
    startNanos = Math.min(startNanos, nowNanos);
    return switch (urgency) {
      case IMMEDIATE -> nowNanos;
      case BY_VOLUME -> dueByVolumeNanos;
      case BY_REPLAY ->
          Math.min(scheduleByReplay(budget, nowNanos), scheduleByAge(budget, nowNanos));
      case BY_AGE -> scheduleByAge(budget, nowNanos);
      case NONE -> Clock.NEVER;
    };
  }

  /** The period is a power of two, so that it stays the same while the input's rate varies. */
  private long scheduleByReplay(CheckpointBudget budget, long nowNanos) {
    if (dueByReplayNanos == Clock.NEVER) {
      long periodNanos =
          Long.highestOneBit(Math.min(nowNanos - capturedNanos, budget.getSpreadNanos()));
      dueByReplayNanos =
          nowNanos <= dueByVolumeNanos ? dueByVolumeNanos : findTick(nowNanos, periodNanos);
    }
    return dueByReplayNanos;
  }

  private long scheduleByAge(CheckpointBudget budget, long nowNanos) {
    if (dueByAgeNanos == Clock.NEVER) {
      long intervalNanos = budget.getIntervalNanos();
      // A capture follows its tick by a moment, which must not exclude the next tick.
      long earliestNanos = Math.max(startNanos, capturedNanos) + intervalNanos - intervalNanos / 10;
      dueByAgeNanos =
          nowNanos <= earliestNanos
              ? findTick(earliestNanos, intervalNanos)
              : findTick(nowNanos, budget.getSpreadNanos());
    }
    return dueByAgeNanos;
  }

  private long findTick(long earliestNanos, long periodNanos) {
    return earliestNanos + Math.floorMod(phaseNanos - earliestNanos, Math.max(1, periodNanos));
  }
}
