package dev.braid.cli.pollenfeed;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Counts the input of one view, and compares the view's results with that count. */
final class ViewVerifier {
  private static final int BATCH_KEY_COUNT = 5_000;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  /** Of the keys without events, HTTP is asked for one in this many. */
  private static final int ABSENT_KEY_PERIOD = 1_000;

  private final View view;
  private final Violations violations;
  private final RowArray expectedRows;
  private final RowArray topicRows;
  private final LongAdder topicVersionSum = new LongAdder();
  private final LongAdder topicRowCount = new LongAdder();

  ViewVerifier(View view, int sellerCount, Violations violations) {
    this.view = view;
    this.violations = violations;
    expectedRows = new RowArray(view.countKeys(sellerCount));
    topicRows = new RowArray(view.countKeys(sellerCount));
  }

  void countEvent(Event event) {
    int key = view.getKey(event);
    Row row = expectedRows.getRow(key);
    boolean isPayment = event.type() == EventType.PAYMENT;
    expectedRows.setRow(
        key,
        new Row(
            row.clicks() + (event.type() == EventType.CLICK ? 1 : 0),
            row.carts() + (event.type() == EventType.CART ? 1 : 0),
            row.payments() + (isPayment ? 1 : 0),
            row.revenueCents() + (isPayment ? event.amountCents() : 0),
            row.version() + 1));
  }

  /** Takes a key's next committed row, and returns whether it is valid. One thread for each key. */
  boolean acceptTopicRow(int key, Row row) {
    topicRowCount.increment();
    if (key < 0 || key >= topicRows.getKeyCount()) {
      violations.addViolation(view.getTopic() + " has a key that no event has, with " + row);
      return false;
    }
    long previousVersion = topicRows.getRow(key).version();
    if (row.version() <= previousVersion) {
      violations.addViolation(
          "%s has version %d after version %d for %s"
              .formatted(view.getTopic(), row.version(), previousVersion, view.formatKey(key)));
      return false;
    }
    topicRows.setRow(key, row);
    topicVersionSum.add(row.version() - previousVersion);
    return true;
  }

  /** Returns the number of events that the topic's latest rows cover. */
  long getTopicVersionSum() {
    return topicVersionSum.sum();
  }

  long getTopicRowCount() {
    return topicRowCount.sum();
  }

  /** Compares every key's last row in the topic, and returns the number of keys with events. */
  long compareTopicRows() {
    long keyCount = 0;
    for (int key = 0; key < expectedRows.getKeyCount(); key++) {
      compareRow(view.getTopic(), key, topicRows.getRow(key));
      keyCount += hasEvents(key) ? 1 : 0;
    }
    return keyCount;
  }

  /** Reads every key with events, through {@code workers} in turn, and compares its row. */
  void compareHttpRows(List<BraidClient> workers) {
    int[] keys =
        IntStream.range(0, expectedRows.getKeyCount())
            .filter(key -> hasEvents(key) || key % ABSENT_KEY_PERIOD == 0)
            .toArray();
    IntStream.range(0, (keys.length + BATCH_KEY_COUNT - 1) / BATCH_KEY_COUNT)
        .parallel()
        .forEach(
            batch -> {
              int start = batch * BATCH_KEY_COUNT;
              int end = Math.min(keys.length, start + BATCH_KEY_COUNT);
              compareHttpBatch(
                  workers.get(batch % workers.size()), Arrays.copyOfRange(keys, start, end));
            });
  }

  private void compareHttpBatch(BraidClient worker, int[] keys) {
    List<String> keyTexts = Arrays.stream(keys).mapToObj(view::formatKey).toList();
    List<KeyResult> results =
        worker.getRows(PollenfeedJob.NAME, view.getViewName(), keyTexts, READ_TIMEOUT);
    for (int index = 0; index < keys.length; index++) {
      compareRow("HTTP", keys[index], Row.ofResult(results.get(index)));
    }
  }

  private boolean hasEvents(int key) {
    return expectedRows.getRow(key).version() > 0;
  }

  private void compareRow(String origin, int key, Row actual) {
    Row expected = expectedRows.getRow(key);
    if (!actual.equals(expected)) {
      violations.addViolation(
          "%s has %s for %s, expected %s".formatted(origin, actual, view.formatKey(key), expected));
    }
  }
}
