package dev.braid.blackbox.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The violations and the figures of one checker. Thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_RULE = 3;

  private String name;
  private final Map<String, Integer> violationCounts = new TreeMap<>();
  private final List<String> examples = new ArrayList<>();
  private final List<String> figures = new ArrayList<>();

  public Findings(String name) {
    this.name = name;
  }

  /** Counts a violation of {@code rule}, and keeps the first few with their {@code evidence}. */
  public synchronized void addViolation(String rule, Object... evidence) {
    if (violationCounts.merge(rule, 1, Integer::sum) <= MAX_EXAMPLES_PER_RULE) {
      StringBuilder example = new StringBuilder(rule);
      for (Object item : evidence) {
        example.append("\n        ").append(item);
      }
      examples.add(example.toString());
    }
  }

  /** Adds the checked view or topic to the name, and returns this object. */
  synchronized Findings appendSubject(String subject) {
    name += " of " + subject;
    return this;
  }

  public synchronized void addFigure(String figure) {
    figures.add(figure);
  }

  public synchronized List<String> getViolatedRules() {
    return List.copyOf(violationCounts.keySet());
  }

  public synchronized boolean hasPassed() {
    return violationCounts.isEmpty();
  }

  public synchronized String formatText() {
    StringBuilder text = new StringBuilder(hasPassed() ? "PASS " : "FAIL ").append(name);
    figures.forEach(figure -> text.append("\n    ").append(figure));
    violationCounts.forEach(
        (rule, count) -> text.append("\n    ").append(count).append(" times: ").append(rule));
    examples.forEach(example -> text.append("\n    Example: ").append(example));
    return text.append('\n').toString();
  }
}
