package dev.braid.cli.pollenfeed;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.load.IdentifierFormat;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Compares the results of one view with its expected rows. */
final class ViewVerifier {
  private static final int BATCH_KEY_COUNT = 5_000;
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  /** Of the keys without events, HTTP is asked for one in this many. */
  private static final int ABSENT_KEY_PERIOD = 1_000;

  private final JobInstance job;
  private final View view;
  private final IdentifierFormat identifiers;
  private final Violations violations;
  private final RowArray expectedRows;
  private final RowArray topicRows;
  private final LongAdder topicVersionSum = new LongAdder();
  private final LongAdder topicRowCount = new LongAdder();

  ViewVerifier(JobInstance job, View view, ExpectedRows expected, Violations violations) {
    this.job = job;
    this.view = view;
    this.violations = violations;
    identifiers = expected.getIdentifiers();
    expectedRows = expected.getRows(view);
    topicRows = new RowArray(expectedRows.getKeyCount());
  }

  View getView() {
    return view;
  }

  String getTopic() {
    return job.getTopic(view);
  }

  /** Returns the number that a record's key stands for, or a negative number. */
  int parseKey(String text) {
    return identifiers.parseIdentifier(view.getKeyPrefix(), text);
  }

  /** Takes a key's next committed row, and returns whether it is valid. One thread for each key. */
  boolean acceptTopicRow(int key, Row row) {
    topicRowCount.increment();
    if (key < 0 || key >= topicRows.getKeyCount()) {
      violations.addViolation(getTopic() + " has a key that no event has, with " + row);
      return false;
    }
    long previousVersion = topicRows.getRow(key).version();
    if (row.version() <= previousVersion) {
      violations.addViolation(
          "%s has version %d after version %d for %s"
              .formatted(getTopic(), row.version(), previousVersion, formatKey(key)));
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
      compareRow(getTopic(), key, topicRows.getRow(key));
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
    List<String> keyTexts = Arrays.stream(keys).mapToObj(this::formatKey).toList();
    List<KeyResult> results =
        worker.getRows(job.name(), view.getViewName(), keyTexts, READ_TIMEOUT);
    for (int index = 0; index < keys.length; index++) {
      compareRow("HTTP", keys[index], Row.ofResult(results.get(index)));
    }
  }

  private String formatKey(int key) {
    return identifiers.formatIdentifier(view.getKeyPrefix(), key);
  }

  private boolean hasEvents(int key) {
    return expectedRows.getRow(key).version() > 0;
  }

  private void compareRow(String origin, int key, Row actual) {
    Row expected = expectedRows.getRow(key);
    if (!actual.equals(expected)) {
      violations.addViolation(
          "%s has %s for %s, expected %s".formatted(origin, actual, formatKey(key), expected));
    }
  }
}
