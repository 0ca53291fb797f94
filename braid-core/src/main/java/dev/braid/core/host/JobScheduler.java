package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Divides an event loop's time equally among the jobs that have work, however many tasks each has
 * and however long their steps are. A job that is ahead misses turns, and one that is behind gets
 * several in a row. See journal/memory-budget.md.
 */
final class JobScheduler<T> {
  /** No job waits longer for a turn, and no larger difference in used time is remembered. */
  static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final class Entry<T> {
    final T job;
    long usedNanos;
    long lastTurnNanos;

    /** Whether the job had work left after its last turn. */
    boolean isBusy;

    Entry(T job) {
      this.job = job;
    }
  }

  private final Clock clock;
  private final Int2ObjectLinkedOpenHashMap<Entry<T>> entries = new Int2ObjectLinkedOpenHashMap<>();

  JobScheduler(Clock clock) {
    this.clock = clock;
  }

  T findOrAddJob(int jobId, Supplier<T> createJob) {
    return entries.computeIfAbsent(jobId, unused -> new Entry<>(createJob.get())).job;
  }

  void removeJobs(Predicate<T> isRemoved) {
    entries.values().removeIf(entry -> isRemoved.test(entry.job));
  }

  /** Runs work of the job {@code jobId} outside its turns, and counts the time toward its share. */
  void runAndCharge(int jobId, Runnable work) {
    Entry<T> entry = entries.size() > 1 ? entries.get(jobId) : null;
    long startNanos = entry == null ? 0 : clock.getNanos();
    work.run();
    if (entry != null) {
      entry.usedNanos += clock.getNanos() - startNanos;
    }
  }

  /**
   * Gives out one round of turns, and returns the earliest deadline that {@code stepJob} returned.
   */
  long stepJobs(ToLongFunction<T> stepJob) {
    long maxUsedNanos = normalizeUsedTimes();
    long deadlineNanos = Clock.NEVER;
    for (Entry<T> entry : entries.values()) {
      long nowNanos = clock.getNanos();
      boolean missesTurn =
          entry.usedNanos > TimeSlice.LIMIT_NANOS
              && nowNanos - entry.lastTurnNanos < MAX_WAIT_NANOS;
      deadlineNanos =
          Math.min(
              deadlineNanos,
              missesTurn ? nowNanos : runTurns(entry, stepJob, nowNanos, maxUsedNanos));
    }
    return deadlineNanos;
  }

  /**
   * Makes the times relative to the busy job that has used least, so that an idle job saves no time
   * for later. Returns the largest one.
   */
  private long normalizeUsedTimes() {
    long baseNanos = Long.MAX_VALUE;
    for (Entry<T> entry : entries.values()) {
      baseNanos = entry.isBusy ? Math.min(baseNanos, entry.usedNanos) : baseNanos;
    }
    long maxUsedNanos = 0;
    for (Entry<T> entry : entries.values()) {
      entry.usedNanos = Math.min(MAX_WAIT_NANOS, Math.max(0, entry.usedNanos - baseNanos));
      maxUsedNanos = Math.max(maxUsedNanos, entry.usedNanos);
    }
    return maxUsedNanos;
  }

  /** Repeats the job's turn, for one slice at most, until it has used {@code targetNanos}. */
  private long runTurns(
      Entry<T> entry, ToLongFunction<T> stepJob, long startNanos, long targetNanos) {
    long limitNanos = Math.min(TimeSlice.LIMIT_NANOS, targetNanos - entry.usedNanos);
    long deadlineNanos;
    long turnStartNanos;
    long nowNanos = startNanos;
    do {
      turnStartNanos = nowNanos;
      deadlineNanos = stepJob.applyAsLong(entry.job);
      nowNanos = clock.getNanos();
      entry.isBusy = deadlineNanos <= nowNanos;
    } while (entry.isBusy && nowNanos > turnStartNanos && nowNanos - startNanos < limitNanos);
    entry.usedNanos += nowNanos - startNanos;
    entry.lastTurnNanos = nowNanos;
    return deadlineNanos;
  }
}
