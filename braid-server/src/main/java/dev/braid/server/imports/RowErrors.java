package dev.braid.server.imports;

import java.util.NavigableMap;
import java.util.TreeMap;

/** The invalid rows of one file. An instance is thread-safe. */
final class RowErrors {
  private static final int MAX_LISTED_COUNT = 20;

  private final String file;
  private final NavigableMap<Long, String> messagesByLine = new TreeMap<>();
  private long errorCount;

  RowErrors(String file) {
    this.file = file;
  }

  synchronized void addError(long lineNumber, String message) {
    errorCount++;
    messagesByLine.put(lineNumber, message);
    if (messagesByLine.size() > MAX_LISTED_COUNT) {
      messagesByLine.pollLastEntry();
    }
  }

  /** Returns whether further errors would not be listed. */
  synchronized boolean isFull() {
    return errorCount > MAX_LISTED_COUNT;
  }

  /** Throws {@link ImportException} with the errors, if there are any. */
  synchronized void checkEmpty() {
    if (errorCount > 0) {
      StringBuilder text = new StringBuilder("nothing was imported, because of these rows:");
      messagesByLine.forEach(
          (line, message) -> text.append("%n  %s:%d: %s".formatted(file, line, message)));
      throw new ImportException(text + (isFull() ? "\n  and more" : ""));
    }
  }
}
