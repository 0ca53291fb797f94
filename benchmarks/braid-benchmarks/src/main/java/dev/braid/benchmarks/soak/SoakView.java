package dev.braid.benchmarks.soak;

import com.fasterxml.jackson.databind.JsonNode;

/**
 * One view of the main job. Its keys are numbers, padded to a fixed length.
 *
 * @param expected the rows of all events that were sent
 * @param published the newest rows in the result topic
 */
record SoakView(
    String name,
    String keyColumn,
    String topic,
    String keyPadding,
    RowChecksums expected,
    RowChecksums published) {
  static final int NUMBER_LENGTH = 10;
  static final int MAX_KEY_COUNT = 1_000_000_000;

  /** Creates the view that groups by {@code subject}, which is {@code seller} or {@code item}. */
  static SoakView createView(String subject, int keyCount, int keyLength) {
    return new SoakView(
        subject + "s",
        subject + "_id",
        subject + "-counters",
        "x".repeat(keyLength - NUMBER_LENGTH),
        new RowChecksums(keyCount),
        new RowChecksums(keyCount));
  }

  /** Returns the number of sent events that the result topic lacks. */
  long countMissingEvents() {
    return expected.getEventCount() - published.getEventCount();
  }

  String formatKey(int keyNumber) {
    return (MAX_KEY_COUNT + keyNumber) + keyPadding;
  }

  int parseKeyNumber(JsonNode row) {
    return Integer.parseInt(row.path(keyColumn).asText(), 0, NUMBER_LENGTH, 10) - MAX_KEY_COUNT;
  }
}
