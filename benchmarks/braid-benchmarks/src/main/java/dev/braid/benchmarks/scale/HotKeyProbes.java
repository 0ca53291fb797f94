package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.freshness.Percentiles;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.pollenfeed.View;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Times the hottest seller. Once a second it gets a round of payments in consecutive partitions,
 * which so pass through all its partial tasks. Their amount exceeds its other revenue, so a row
 * tells how many it includes, though not which. A round therefore arrives only with a row that
 * includes every round written so far, which can only overstate its delay. Thread-safe.
 */
final class HotKeyProbes {
  static final int ROUND_EVENT_COUNT = 32;
  static final long AMOUNT_CENTS = 1L << 40;

  private final int seller;
  private final long[] acknowledgementMillis;
  private final long[] arrivalMillis;
  private int startedRoundCount;
  private int arrivedRoundCount;

  HotKeyProbes(LoadOptions load) {
    seller = load.createGenerator().getCelebrity(0);
    acknowledgementMillis = new long[load.getDurationSeconds()];
    arrivalMillis = new long[acknowledgementMillis.length];
  }

  String formatKey() {
    return View.SELLERS.formatKey(seller);
  }

  long countEvents() {
    return (long) arrivalMillis.length * ROUND_EVENT_COUNT;
  }

  Event createEvent(long index) {
    return new Event(
        index, 0, EventType.PAYMENT, seller, seller * Event.ITEMS_PER_SELLER, 0, AMOUNT_CENTS);
  }

  void writeRound(KafkaEventWriter writer) throws IOException {
    int round = startRound();
    for (int index = round * ROUND_EVENT_COUNT; index < (round + 1) * ROUND_EVENT_COUNT; index++) {
      writer.writeEvent(
          createEvent(index),
          index % writer.getPartitionCount(),
          () -> recordAcknowledgement(round, System.currentTimeMillis()));
    }
  }

  synchronized int startRound() {
    return startedRoundCount++;
  }

  /** A round counts from the first acknowledgement of one of its events. */
  synchronized void recordAcknowledgement(int round, long nowMillis) {
    if (acknowledgementMillis[round] == UniqueProbes.NEVER) {
      acknowledgementMillis[round] = nowMillis;
    }
  }

  synchronized void recordRevenue(long revenueCents, long nowMillis) {
    if (Math.round((double) revenueCents / AMOUNT_CENTS)
        == (long) startedRoundCount * ROUND_EVENT_COUNT) {
      Arrays.fill(arrivalMillis, arrivedRoundCount, startedRoundCount, nowMillis);
      arrivedRoundCount = startedRoundCount;
    }
  }

  synchronized boolean haveAllArrived() {
    return arrivedRoundCount == arrivalMillis.length;
  }

  /** Summarizes the arrived rounds whose time of acknowledgement matches {@code isIncluded}. */
  synchronized Percentiles summarizeDelays(LongPredicate isIncluded) {
    return Percentiles.ofNanos(
        IntStream.range(0, arrivedRoundCount)
            .filter(round -> isIncluded.test(acknowledgementMillis[round]))
            .mapToLong(round -> Math.max(0, arrivalMillis[round] - acknowledgementMillis[round]))
            .map(TimeUnit.MILLISECONDS::toNanos));
  }
}
