package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.View;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Checks one view's rows against P1, P2 and P5 as they arrive. It keeps two words for each tracked
 * key, and no history. Thread-safe.
 */
final class RowChecker {
  private final View view;
  private final TrackedEvents events;
  private final LongSupplier sentEventCount;
  private final PromiseViolations violations;
  private final AtomicLongArray publishedBits;

  /** The topic may be behind the rows that were read over HTTP. */
  private final AtomicLongArray topicBits;

  private final LongAdder trackedRowCount = new LongAdder();

  private RowChecker(
      View view, TrackedEvents events, LongSupplier sentEventCount, PromiseViolations violations) {
    this.view = view;
    this.events = events;
    this.sentEventCount = sentEventCount;
    this.violations = violations;
    publishedBits = new AtomicLongArray(events.countKeys());
    topicBits = new AtomicLongArray(events.countKeys());
  }

  /** Returns each view's checker. {@code sentEventCount} bounds the tracked events in Kafka. */
  static Function<View, RowChecker> createCheckers(
      TrackedEvents events, LongSupplier sentEventCount, PromiseViolations violations) {
    RowChecker sellers = new RowChecker(View.SELLERS, events, sentEventCount, violations);
    RowChecker items = new RowChecker(View.ITEMS, events, sentEventCount, violations);
    return view -> view == View.SELLERS ? sellers : items;
  }

  /** Returns the bits of the events that the key's valid rows have covered so far. */
  long getPublishedBits(int key) {
    return publishedBits.get(key);
  }

  boolean isTracked(int number) {
    return events.findKey(view, number) >= 0;
  }

  long getTrackedRowCount() {
    return trackedRowCount.sum();
  }

  /** Checks the next row in the topic of the seller or item {@code number}, tracked or not. */
  void checkTopicRow(int number, Row row) {
    int key = events.findKey(view, number);
    if (key >= 0) {
      checkTrackedRow("the topic", key, row, topicBits.getAndSet(key, row.revenueCents()));
    } else if (row.clicks() + row.carts() + row.payments() != row.version()) {
      violations.addViolation(
          Promise.P5,
          "the counts of %s in the topic do not add up: %s".formatted(view.formatKey(number), row));
    }
  }

  /** {@code earlierBits} is the result of {@link #getPublishedBits} before the read was sent. */
  void checkTrackedRow(String origin, int key, Row row, long earlierBits) {
    trackedRowCount.increment();
    long bits = row.revenueCents();
    BiConsumer<Promise, String> report =
        (promise, problem) ->
            violations.addViolation(
                promise,
                "%s from %s %s: %s".formatted(events.formatKey(view, key), origin, problem, row));
    // An event that is counted twice causes a carry, so the row has fewer bits than its version.
    if (Long.bitCount(bits) != row.version()) {
      report.accept(Promise.P1, "has a version that is not its number of distinct events");
      return;
    }
    if ((bits & ~TrackedEvents.getBits(key, sentEventCount.getAsLong())) != 0
        || !row.equals(new Row(0, 0, row.version(), bits, row.version()))) {
      report.accept(Promise.P5, "is no aggregate of the events that were sent");
      return;
    }
    if (((bits >>> events.getPartitionsPerKey()) & ~bits) != 0) {
      report.accept(Promise.P5, "is no prefix of each partition");
    }
    long otherBits = publishedBits.getAndAccumulate(key, bits, (left, right) -> left | right);
    if ((earlierBits & ~bits) != 0) {
      report.accept(
          bits == 0 ? Promise.P5 : Promise.P2,
          "lacks events of an earlier row with revenue " + earlierBits);
    } else if ((otherBits & ~bits) != 0 && (bits & ~otherBits) != 0) {
      report.accept(
          Promise.P2, "is neither subset nor superset of a row with revenue " + otherBits);
    }
  }

  /** Checks that {@code row} covers each event that was acknowledged before {@code millis}. */
  void checkCompleteness(int key, Row row, long millis) {
    if ((events.getAcknowledgedBits(key, millis) & ~row.revenueCents()) != 0) {
      violations.addViolation(
          Promise.P5,
          "%s lacks an event that was acknowledged before its complete_through: %s"
              .formatted(events.formatKey(view, key), row));
    }
  }
}
