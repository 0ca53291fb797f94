package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.RejectedCountSample;
import dev.braid.blackbox.history.Row;
import dev.braid.blackbox.history.TaskSample;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** P1: no row counts an event twice, and in the end every event and rejection is counted. */
final class ExactlyOnceChecker {
  private final History history;
  private final Findings findings = new Findings("ExactlyOnceChecker (P1)");

  private ExactlyOnceChecker(History history) {
    this.history = history;
  }

  static Findings checkHistory(History history, Collection<KeyHistory> keys) {
    ExactlyOnceChecker checker = new ExactlyOnceChecker(history);
    history.observations().forEach(observation -> checkNoDuplicate(observation, checker.findings));
    checker.checkRejectedCounts(keys);
    if (history.ending().expectsConvergence()) {
      keys.forEach(checker::checkFinalRows);
      checker.checkFinalTasks();
    }
    checker.checkEventCounts();
    return checker.findings;
  }

  static void checkNoDuplicate(Observation observation, Findings findings) {
    Row row = observation.row();
    if (row != null
        && (row.parseIndexes().cardinality() != row.version()
            || row.eventCount() != row.version())) {
      findings.addViolation("version is not the number of distinct events", observation);
    }
  }

  private void checkFinalRows(KeyHistory key) {
    if (key.requiredIndexes.isEmpty()) {
      return;
    }
    List<Observation> finalReads =
        key.observations.stream().filter(read -> read.kind() == Kind.FINAL).toList();
    if (finalReads.isEmpty()) {
      findings.addViolation("no worker answered the final read", key.key);
    }
    finalReads.forEach(read -> checkComplete(key, read, "a final read lacks events"));
    key.observations.stream()
        .filter(record -> record.kind() == Kind.TOPIC)
        .reduce((earlier, later) -> later)
        .ifPresentOrElse(
            record -> checkComplete(key, record, "the last row in the topic lacks events"),
            () -> findings.addViolation("the topic has no row of a key", key.key));
  }

  private void checkComplete(KeyHistory key, Observation observation, String rule) {
    Row row = observation.row();
    BitSet missingIndexes =
        KeyHistory.subtractIndexes(
            key.requiredIndexes, row == null ? new BitSet() : row.parseIndexes());
    if (!missingIndexes.isEmpty()) {
      findings.addViolation(rule, observation, "missing: " + Row.formatRanges(missingIndexes));
    }
  }

  private void checkFinalTasks() {
    List<TaskSample> samples = history.taskSamples();
    if (samples.isEmpty()) {
      findings.addViolation("the task list never answered");
      return;
    }
    for (TaskSample.Task task : samples.get(samples.size() - 1).tasks()) {
      if (!task.state().equals("running")) {
        findings.addViolation("a task does not run in the end", task);
      }
    }
  }

  private void checkRejectedCounts(Collection<KeyHistory> keys) {
    boolean isComplete = history.ending().expectsConvergence();
    long[] releaseMicros =
        keys.stream()
            .flatMap(
                key ->
                    key.events.values().stream()
                        .filter(event -> !event.isValid())
                        .filter(
                            event ->
                                key.committedOffsets.containsKey(event.index())
                                    || (!isComplete && event.outcome() == Event.Outcome.UNKNOWN)))
            .mapToLong(Event::releasedMicros)
            .sorted()
            .toArray();
    int releasedCount = 0;
    long lastCount = 0;
    for (RejectedCountSample sample : history.rejectedCounts()) {
      while (releasedCount < releaseMicros.length
          && releaseMicros[releasedCount] <= sample.endMicros()) {
        releasedCount++;
      }
      lastCount = sample.rejectedCount();
      if (lastCount > releasedCount) {
        findings.addViolation("rejected_count is too high", sample, "sent: " + releasedCount);
      }
    }
    if (isComplete && lastCount < releaseMicros.length) {
      findings.addViolation("the final rejected_count is too low", lastCount);
    }
    findings.addFigure(
        "rejected_count " + lastCount + ", of " + releaseMicros.length + " invalid records");
  }

  private void checkEventCounts() {
    var eventCounts =
        history.events().stream()
            .collect(Collectors.groupingBy(Event::outcome, TreeMap::new, Collectors.counting()));
    findings.addFigure("events: " + eventCounts);
    if (!eventCounts.containsKey(Event.Outcome.ACKNOWLEDGED)) {
      findings.addViolation("no event was acknowledged, so the history shows nothing");
    }
  }
}
