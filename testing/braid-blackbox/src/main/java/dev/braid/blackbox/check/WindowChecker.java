package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.ExpiredCountSample;
import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.InputRecord;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.history.Row;
import dev.braid.blackbox.history.TrackedWindow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/**
 * P1 for a view with a retention: an event is counted once in each of its windows or, only if it is
 * late, in {@code expired_count}. A window expires after its retention, and permanently.
 */
final class WindowChecker {
  private final Findings findings = new Findings("WindowChecker (P1)");
  private final long clockErrorMicros;
  private long missingCount;
  private long expiredWindowCount;
  private long countedLateCount;

  private WindowChecker(Duration clockError) {
    clockErrorMicros = clockError.toNanos() / 1000;
  }

  /** Also applies the checkers of P2 and P5, with each window as a key. */
  static List<Findings> checkHistory(History history, Duration clockError) {
    Collection<KeyHistory> windows = KeyHistory.groupByKey(projectHistory(history));
    WindowChecker checker = new WindowChecker(clockError);
    windows.stream()
        .filter(window -> TrackedWindow.isName(window.key))
        .forEach(checker::checkWindow);
    checker.checkExpiredCounts(history.expiredCounts());
    checker.findings.addFigure(
        "%d windows with events have expired; of late updates, %d were counted and %d expired"
            .formatted(checker.expiredWindowCount, checker.countedLateCount, checker.missingCount));
    ClockTolerance clockTolerance = new ClockTolerance(clockError, history.faults());
    return List.of(
        checker.findings,
        ForwardOnlyChecker.checkHistory(windows).appendSubject(TrackedWindow.VIEW),
        NeverWrongChecker.checkWindows(windows, clockTolerance).appendSubject(TrackedWindow.VIEW));
  }

  /** Replaces each event that has a time by one for each of its windows. */
  private static History projectHistory(History history) {
    List<Event> events = new ArrayList<>();
    List<InputRecord> inputRecords = new ArrayList<>();
    for (KeyHistory key : KeyHistory.groupByKey(history)) {
      for (Event event : key.events.values()) {
        Long offset = key.committedOffsets.get(event.index());
        for (TrackedWindow window : event.listWindows()) {
          String name = window.formatName();
          events.add(event.withKey(name));
          if (offset != null) {
            inputRecords.add(new InputRecord(name, event.index(), offset));
          }
        }
      }
    }
    return history.withKeys(events, inputRecords, history.listObservations(TrackedWindow.VIEW));
  }

  private void checkWindow(KeyHistory window) {
    long retentionEndMicros =
        TrackedWindow.parseName(window.key).getRetentionEndMicros() - clockErrorMicros;
    BitSet lastIndexes = new BitSet();
    long expiryMicros = Event.NEVER;
    for (Observation observation : window.observations) {
      Row row = observation.row();
      if (observation.kind() == Kind.TOPIC && row != null) {
        lastIndexes = row.parseIndexes();
      } else if (observation.outcome() == Outcome.EXPIRED) {
        expiryMicros = Math.min(expiryMicros, observation.endMicros());
        if (observation.endMicros() < retentionEndMicros) {
          findings.addViolation("a window expired within its retention", observation);
        }
      }
    }
    expiredWindowCount += expiryMicros != Event.NEVER && !lastIndexes.isEmpty() ? 1 : 0;
    for (Observation observation : window.observations) {
      checkObservation(observation, lastIndexes.cardinality(), expiryMicros);
    }
    for (Event event : window.getRequiredEvents()) {
      boolean isLate = event.acknowledgedMicros() >= retentionEndMicros;
      if (lastIndexes.get(event.index())) {
        countedLateCount += isLate ? 1 : 0;
      } else if (isLate) {
        missingCount++;
      } else {
        findings.addViolation("a window's last row lacks an event that was not late", event);
      }
    }
  }

  private void checkObservation(Observation observation, long lastVersion, long expiryMicros) {
    ExactlyOnceChecker.checkNoDuplicate(observation, findings);
    if (observation.kind() == Kind.TOPIC) {
      return;
    }
    if (observation.hasValue() && observation.startMicros() > expiryMicros) {
      findings.addViolation("a window has a value after it expired", observation);
    }
    if (observation.getVersion() > lastVersion) {
      findings.addViolation("the topic lacks a window's last row", observation);
    }
    if (observation.kind() == Kind.FINAL
        && observation.outcome() != Outcome.EXPIRED
        && observation.getVersion() < lastVersion) {
      findings.addViolation("a final read lacks events", observation);
    }
  }

  private void checkExpiredCounts(List<ExpiredCountSample> samples) {
    samples.stream()
        .filter(sample -> sample.expiredCount() > missingCount)
        .forEach(
            sample ->
                findings.addViolation(
                    "expired_count is too high", sample, "expected: " + missingCount));
    long lastCount = samples.isEmpty() ? -1 : samples.get(samples.size() - 1).expiredCount();
    if (lastCount < missingCount) {
      findings.addViolation(
          "the final expired_count is too low", lastCount, "expected: " + missingCount);
    }
  }
}
