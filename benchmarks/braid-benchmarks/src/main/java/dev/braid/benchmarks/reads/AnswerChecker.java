package dev.braid.benchmarks.reads;

import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.Violations;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongFunction;

/**
 * Checks the sellers' rows that reads return while they change. Thread-safe.
 *
 * <p>Each row's counts must add up to its version, and that version must be at least the highest
 * one that any reply had before the request was sent (P2). After the load, each seller's highest
 * version must not exceed its events, and where it equals them the row must be exact (P1).
 */
final class AnswerChecker {
  private final Violations violations;

  /** For each seller, the highest version in the upper half and that row's hash in the lower. */
  private final AtomicLongArray newestRows;

  AnswerChecker(int sellerCount, Violations violations) {
    this.violations = violations;
    newestRows = new AtomicLongArray(sellerCount);
  }

  long getHighestVersion(int seller) {
    return newestRows.get(seller) >>> Integer.SIZE;
  }

  /** {@code minimumVersion} is {@link #getHighestVersion} from before the request was sent. */
  void checkRow(int seller, long minimumVersion, Row row) {
    if (row.clicks() + row.carts() + row.payments() != row.version()
        || row.version() < minimumVersion) {
      violations.addViolation(
          "seller %d returned %s after version %d".formatted(seller, row, minimumVersion));
    } else if (row.version() > getHighestVersion(seller)) {
      newestRows.accumulateAndGet(seller, packRow(row), Math::max);
    }
  }

  void reportMalformedReply(String cause) {
    violations.addViolation("a reply is malformed: " + cause);
  }

  /** Returns the number of sellers whose final row a read had returned. */
  int compareWithInput(LongFunction<Event> events, long eventCount) {
    int[][] countsByType = new int[EventType.values().length][newestRows.length()];
    long[] revenues = new long[newestRows.length()];
    for (long index = 0; index < eventCount; index++) {
      Event event = events.apply(index);
      selectCounts(countsByType, event.type())[event.seller()]++;
      revenues[event.seller()] += event.type() == EventType.PAYMENT ? event.amountCents() : 0;
    }
    int exactCount = 0;
    for (int seller = 0; seller < revenues.length; seller++) {
      long clicks = selectCounts(countsByType, EventType.CLICK)[seller];
      long carts = selectCounts(countsByType, EventType.CART)[seller];
      long payments = selectCounts(countsByType, EventType.PAYMENT)[seller];
      Row expected = new Row(clicks, carts, payments, revenues[seller], clicks + carts + payments);
      long version = getHighestVersion(seller);
      if (version > 0 && newestRows.get(seller) == packRow(expected)) {
        exactCount++;
      } else if (version > 0 && version >= expected.version()) {
        violations.addViolation(
            "seller %d returned version %d, which contradicts its final %s"
                .formatted(seller, version, expected));
      }
    }
    return exactCount;
  }

  @SuppressWarnings("EnumOrdinal")
  private static int[] selectCounts(int[][] countsByType, EventType type) {
    return countsByType[type.ordinal()];
  }

  private static long packRow(Row row) {
    return row.version() << Integer.SIZE | Integer.toUnsignedLong(row.hashCode());
  }
}
