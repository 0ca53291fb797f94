package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.edge.DeltaReceiver;
import dev.braid.core.task.SendIntervals;
import dev.braid.core.task.TaskContext;
import dev.braid.state.table.KeyHash;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;

/**
 * Computes the time before which an owner's rows include every acknowledged event. That is the time
 * of its deltas, except that a marked key can advance only with its partial task. All times are
 * zero while they are unknown, and decrease when a source's wall clock is set back.
 */
final class CompleteThroughTimes {
  /** Times before which the slots of one partial task are complete. */
  private static final class SlotTimes {
    long reportedMillis;

    /** The time of the deltas when no key was marked last. */
    long unmarkedMillis;

    /** By hash, the time of the deltas just before that key was marked. */
    final Long2LongMap unmarkedMillisByKey = new Long2LongOpenHashMap(0);
  }

  private final TaskContext context;
  private final DeltaReceiver deltas;
  private final OutstandingMarkers markers;
  private final SlotTimes[] timesByCandidate;

  // These minima over all partitions are cached. An earlier one stays true when a partition is
  // added.
  private long deltaMillis;
  private long taskMillis;
  private long cacheExpiryNanos;

  /**
   * Reads wait for an unknown time until then, since a source that is down may never report one.
   */
  private long readDeadlineNanos = Clock.NEVER;

  CompleteThroughTimes(TaskContext context, DeltaReceiver deltas, OutstandingMarkers markers) {
    this.context = context;
    this.deltas = deltas;
    this.markers = markers;
    this.timesByCandidate = new SlotTimes[context.getTopology().parallelism().fanOut()];
    Arrays.setAll(timesByCandidate, candidate -> new SlotTimes());
  }

  void recordReport(int candidate, long completeThroughMillis) {
    if (completeThroughMillis > 0) {
      timesByCandidate[candidate].reportedMillis = completeThroughMillis;
    }
  }

  /** Must be called before a marker of {@code keyHash} is added for {@code candidate}. */
  void prepareForMarker(int candidate, long keyHash) {
    if (markers.isMarked(candidate, keyHash)) {
      return;
    }
    SlotTimes times = timesByCandidate[candidate];
    long currentMillis = deltas.computeCompleteThroughMillis();
    times.unmarkedMillisByKey.put(keyHash, currentMillis);
    if (!markers.hasMarkers(candidate)) {
      times.unmarkedMillis = currentMillis;
      times.reportedMillis = 0;
    }
  }

  /** Must be called after markers of {@code candidate} were removed. */
  void forgetUnmarkedKeys(int candidate) {
    timesByCandidate[candidate]
        .unmarkedMillisByKey
        .keySet()
        .removeIf(keyHash -> !markers.isMarked(candidate, keyHash));
  }

  /** Declares that the task publishes. Only the first call has an effect. */
  void startPublishing(long nowNanos) {
    if (readDeadlineNanos == Clock.NEVER) {
      // A time takes one notice from a source, and another from a partial task.
      SendIntervals intervals = context.getSendIntervals();
      readDeadlineNanos =
          intervals.getNextNoticeNanos(
              intervals.getNextNoticeNanos(intervals.getNextNoticeNanos(nowNanos)));
    }
  }

  /** Returns whether a read must wait because {@code millis} is unknown, as just after a move. */
  boolean isPending(long millis) {
    return millis == 0 && context.getNanos() < readDeadlineNanos && !deltas.hasUsedReplayTask();
  }

  /** Returns a time that is true for all keys. */
  long getTaskMillis() {
    maybeRefreshCache();
    return taskMillis;
  }

  /** Returns the time of one key, which is at least {@link #getTaskMillis}. */
  long getKeyMillis(byte[] key) {
    maybeRefreshCache();
    if (taskMillis == deltaMillis) {
      return taskMillis;
    }
    long keyHash = KeyHash.hashKey(key, 0, key.length);
    long millis = deltaMillis;
    for (int candidate = 0; candidate < timesByCandidate.length; candidate++) {
      if (markers.isMarked(candidate, keyHash)) {
        SlotTimes times = timesByCandidate[candidate];
        millis =
            Math.min(
                millis, Math.max(times.reportedMillis, times.unmarkedMillisByKey.get(keyHash)));
      }
    }
    return Math.max(millis, taskMillis);
  }

  private void maybeRefreshCache() {
    long nowNanos = context.getNanos();
    if (nowNanos < cacheExpiryNanos && !isPending(taskMillis)) {
      return;
    }
    cacheExpiryNanos = nowNanos + context.getSettings().flushIntervalNanos();
    long millis = deltas.computeCompleteThroughMillis();
    if (millis == 0) {
      return;
    }
    deltaMillis = millis;
    for (int candidate = 0; candidate < timesByCandidate.length; candidate++) {
      if (markers.hasMarkers(candidate)) {
        SlotTimes times = timesByCandidate[candidate];
        discardTimesAfterDeltas(times);
        millis = Math.min(millis, Math.max(times.reportedMillis, times.unmarkedMillis));
      }
    }
    taskMillis = millis > 0 ? millis : Math.min(taskMillis, deltaMillis);
  }

  /** Such a time comes from a source's wall clock that has since been set back. */
  private void discardTimesAfterDeltas(SlotTimes times) {
    times.unmarkedMillis = times.unmarkedMillis > deltaMillis ? 0 : times.unmarkedMillis;
    times.unmarkedMillisByKey.values().removeIf(millis -> millis > deltaMillis);
  }
}
