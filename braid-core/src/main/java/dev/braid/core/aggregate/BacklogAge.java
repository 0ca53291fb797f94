package dev.braid.core.aggregate;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the age of the oldest unconfirmed change on one sink edge, without a time for each row.
 * Every unconfirmed row already carries the result offsets that were confirmed when it changed
 * (R10). So once all rows carry higher offsets than those of a sample, every change from before
 * that sample is confirmed.
 */
final class BacklogAge {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record Sample(long nanos, long offsetSum, long completeThroughMillis) {}

  private final ArrayDeque<Sample> samples = new ArrayDeque<>(0);

  /** False while the edge may hold changes of an earlier epoch, whose time is unknown. */
  private boolean isKnown;

  private long confirmedThroughNanos;
  private long nextSampleNanos = Long.MIN_VALUE;
  private long ownerCompleteThroughMillis;
  private long topicCompleteThroughMillis;

  /** Sets the owner's {@code complete_through} for the next observations. It is 0 if unknown. */
  void setCompleteThrough(long completeThroughMillis) {
    ownerCompleteThroughMillis = completeThroughMillis;
  }

  /** Returns the newest {@code complete_through} whose changes are confirmed, or else 0. */
  long getTopicCompleteThroughMillis() {
    return topicCompleteThroughMillis;
  }

  /** Records that the edge has no unconfirmed row. */
  void recordEmpty(long nowNanos) {
    samples.clear();
    recordConfirmation(nowNanos, ownerCompleteThroughMillis);
    nextSampleNanos = nowNanos + SAMPLE_INTERVAL_NANOS;
  }

  boolean isSampleDue(long nowNanos) {
    return nowNanos >= nextSampleNanos;
  }

  /**
   * Takes a sample. The interval grows with the backlog, so the bound is too high by up to a
   * quarter, and a backlog of a day takes about 100 samples.
   *
   * @param scanOffsets the lowest offsets that any unconfirmed row carries
   */
  void addSample(long nowNanos, long[] confirmedOffsets, long[] scanOffsets) {
    long scanOffsetSum = Arrays.stream(scanOffsets).sum();
    while (!samples.isEmpty() && samples.getFirst().offsetSum() < scanOffsetSum) {
      Sample confirmed = samples.removeFirst();
      recordConfirmation(confirmed.nanos(), confirmed.completeThroughMillis());
    }
    Sample sample =
        new Sample(nowNanos, Arrays.stream(confirmedOffsets).sum(), ownerCompleteThroughMillis);
    if (!samples.isEmpty() && samples.getLast().offsetSum() == sample.offsetSum()) {
      samples.removeLast();
    }
    samples.add(sample);
    nextSampleNanos =
        nowNanos + Math.max(SAMPLE_INTERVAL_NANOS, (nowNanos - samples.getFirst().nanos()) / 8);
  }

  OptionalLong findAgeNanos(long nowNanos) {
    return isKnown ? OptionalLong.of(nowNanos - confirmedThroughNanos) : OptionalLong.empty();
  }

  private void recordConfirmation(long throughNanos, long completeThroughMillis) {
    isKnown = true;
    confirmedThroughNanos = throughNanos;
    topicCompleteThroughMillis = Math.max(topicCompleteThroughMillis, completeThroughMillis);
  }
}
