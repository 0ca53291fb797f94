package dev.braid.cli.pollenfeed;

import java.util.ArrayList;
import java.util.List;

/** Counts wrong results, and keeps the descriptions of the first ones. Thread-safe. */
public final class Violations {
  private static final int MAX_EXAMPLE_COUNT = 20;

  private final List<String> examples = new ArrayList<>();
  private long count;

  public synchronized void addViolation(String description) {
    if (count++ < MAX_EXAMPLE_COUNT) {
      examples.add(description);
    }
  }

  public synchronized long getCount() {
    return count;
  }

  public synchronized List<String> listExamples() {
    return List.copyOf(examples);
  }
}
