package dev.braid.benchmarks.stubs;

import dev.braid.cli.Deadline;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.EventType;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.View;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Compares the real owners' rows with the load. It leaves out items with many events, because a
 * source may have split them, and most partial tasks are stubs.
 */
final class OwnerCheck {
  private static final int MAX_EVENT_COUNT = 3;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Map<String, Row> expectedRows = new HashMap<>();

  OwnerCheck(EventGenerator generator, long eventCount, Predicate<String> hasRealOwner) {
    for (long index = 0; index < eventCount; index++) {
      Event event = generator.generateEvent(index);
      String key = View.ITEMS.formatKey(event.item());
      if (hasRealOwner.test(key)) {
        expectedRows.put(key, addEvent(expectedRows.getOrDefault(key, Row.ABSENT), event));
      }
    }
    expectedRows.values().removeIf(row -> row.version() > MAX_EVENT_COUNT);
  }

  int countKeys() {
    return expectedRows.size();
  }

  /** Returns the number of keys whose expected row {@code worker} has not returned in time. */
  int countInexactKeys(BraidClient worker) {
    Map<String, Row> pending = new HashMap<>(expectedRows);
    Deadline deadline = new Deadline(TIMEOUT);
    do {
      for (KeyResult result :
          worker.getRows(
              PollenfeedJob.NAME,
              View.ITEMS.getViewName(),
              List.copyOf(pending.keySet()),
              READ_TIMEOUT)) {
        pending.remove(result.key().asText(), Row.ofResult(result));
      }
    } while (!pending.isEmpty() && deadline.waitForRetry());
    return pending.size();
  }

  private static Row addEvent(Row row, Event event) {
    int paymentCount = event.type() == EventType.PAYMENT ? 1 : 0;
    return new Row(
        row.clicks() + (event.type() == EventType.CLICK ? 1 : 0),
        row.carts() + (event.type() == EventType.CART ? 1 : 0),
        row.payments() + paymentCount,
        row.revenueCents() + paymentCount * event.amountCents(),
        row.version() + 1);
  }
}
