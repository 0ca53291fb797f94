package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.pollenfeed.View;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Times the hottest seller. Once a second it gets a round of payments in consecutive partitions,
 * which so pass through all its partial tasks. Their amount exceeds its other revenue, so a row
 * tells how many it includes, though not which. So delays have two bounds. For the upper one, a
 * probe arrives with a row that includes all that were written, or whose {@code complete_through}
 * follows its acknowledgement. The lower one uses only the count. Thread-safe.
 */
final class HotKeyProbes {
  static final int ROUND_EVENT_COUNT = 32;
  static final long AMOUNT_CENTS = 1L << 40;

  private final int seller;
  private final long[] acknowledgementMillis;
  private final long[] arrivalMillis;

  /** The probes in the order of their acknowledgements. */
  private final int[] acknowledgedProbes;

  /** Element {@code n} is the time of the first row with more than {@code n} probes. */
  private final long[] countReachedMillis;

  private int startedRoundCount;
  private int acknowledgedCount;
  private int highestIncludedCount;
  private int arrivedPrefixLength;

  /** The number of {@code acknowledgedProbes} that a {@code complete_through} has covered. */
  private int completeCount;

  HotKeyProbes(LoadOptions load) {
    seller = load.createGenerator().getCelebrity(0);
    acknowledgementMillis = new long[load.getDurationSeconds() * ROUND_EVENT_COUNT];
    arrivalMillis = new long[acknowledgementMillis.length];
    acknowledgedProbes = new int[acknowledgementMillis.length];
    countReachedMillis = new long[acknowledgementMillis.length];
  }

  String formatKey() {
    return View.SELLERS.formatKey(seller);
  }

  long countEvents() {
    return arrivalMillis.length;
  }

  Event createEvent(long index) {
    return new Event(
        index, 0, EventType.PAYMENT, seller, seller * Event.ITEMS_PER_SELLER, 0, AMOUNT_CENTS);
  }

  void writeRound(KafkaEventWriter writer) throws IOException {
    int round = startRound();
    for (int index = round * ROUND_EVENT_COUNT; index < (round + 1) * ROUND_EVENT_COUNT; index++) {
      int probe = index;
      writer.writeEvent(
          createEvent(index),
          index % writer.getPartitionCount(),
          () -> recordAcknowledgement(probe, System.currentTimeMillis()));
    }
  }

  synchronized int startRound() {
    return startedRoundCount++;
  }

  synchronized void recordAcknowledgement(int probe, long nowMillis) {
    acknowledgementMillis[probe] = nowMillis;
    acknowledgedProbes[acknowledgedCount++] = probe;
  }

  /** {@code completeThroughMillis} is the row's {@code complete_through} less the clock error. */
  synchronized void recordRow(long revenueCents, long completeThroughMillis, long nowMillis) {
    int writtenCount = startedRoundCount * ROUND_EVENT_COUNT;
    long includedCount = Math.min(writtenCount, Math.round((double) revenueCents / AMOUNT_CENTS));
    while (highestIncludedCount < includedCount) {
      countReachedMillis[highestIncludedCount++] = nowMillis;
    }
    while (includedCount == writtenCount && arrivedPrefixLength < writtenCount) {
      recordArrival(arrivedPrefixLength++, nowMillis);
    }
    while (completeCount < Math.min(includedCount, acknowledgedCount)
        && acknowledgementMillis[acknowledgedProbes[completeCount]] < completeThroughMillis) {
      recordArrival(acknowledgedProbes[completeCount++], nowMillis);
    }
  }

  synchronized boolean haveAllArrived() {
    return arrivedPrefixLength == arrivalMillis.length;
  }

  /** Summarizes the upper bounds of the probes whose time of acknowledgement is included. */
  synchronized Percentiles summarizeDelays(LongPredicate isIncluded) {
    return summarizeArrivals(isIncluded, order -> arrivalMillis[acknowledgedProbes[order]]);
  }

  /**
   * The same if probes arrived in the order of their acknowledgements, which minimizes the worst.
   */
  synchronized Percentiles summarizeOrderedDelays(LongPredicate isIncluded) {
    return summarizeArrivals(isIncluded, order -> countReachedMillis[order]);
  }

  /** Returns both summaries as p99/maximum. */
  String describeDelays(LongPredicate isIncluded) {
    return "%s to %s"
        .formatted(
            summarizeOrderedDelays(isIncluded).formatTail(),
            summarizeDelays(isIncluded).formatTail());
  }

  private void recordArrival(int probe, long nowMillis) {
    if (arrivalMillis[probe] == UniqueProbes.NEVER) {
      arrivalMillis[probe] = nowMillis;
    }
  }

  /** {@code getArrivalMillis} takes an index of {@code acknowledgedProbes}. */
  private Percentiles summarizeArrivals(
      LongPredicate isIncluded, IntToLongFunction getArrivalMillis) {
    IntToLongFunction getStartMillis = order -> acknowledgementMillis[acknowledgedProbes[order]];
    return Percentiles.ofNanos(
        IntStream.range(0, acknowledgedCount)
            .filter(order -> getArrivalMillis.applyAsLong(order) != UniqueProbes.NEVER)
            .filter(order -> isIncluded.test(getStartMillis.applyAsLong(order)))
            .mapToLong(
                order -> getArrivalMillis.applyAsLong(order) - getStartMillis.applyAsLong(order))
            .map(millis -> TimeUnit.MILLISECONDS.toNanos(Math.max(0, millis))));
  }
}
