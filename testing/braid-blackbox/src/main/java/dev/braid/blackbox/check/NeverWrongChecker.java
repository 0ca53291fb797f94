package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.history.Row;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;

/** P5: every row is the aggregate of committed events, and absence and completeness are true. */
final class NeverWrongChecker {
  /** What follows from the set of events that a row covers. */
  private record Coverage(
      boolean isAllowed,
      boolean isPrefix,
      long amount,
      long lastReleaseMicros,
      long firstMissingAcknowledgementMicros) {}

  private final Findings findings = new Findings("NeverWrongChecker (P5)");
  private final ClockTolerance clockTolerance;
  private final boolean hasWindows;
  private final LongAdder absentCount = new LongAdder();
  private final LongAdder unavailableCount = new LongAdder();
  private final LongAdder splitKeyCount = new LongAdder();
  private final LongAdder unsplitKeyCount = new LongAdder();
  private final LongAdder nonPrefixRowCount = new LongAdder();

  private NeverWrongChecker(ClockTolerance clockTolerance, boolean hasWindows) {
    this.clockTolerance = clockTolerance;
    this.hasWindows = hasWindows;
  }

  static Findings checkHistory(Collection<KeyHistory> keys, ClockTolerance clockTolerance) {
    return new NeverWrongChecker(clockTolerance, false).checkKeys(keys);
  }

  /** Windows may expire. Their paths are unknown, so each counts as split. */
  static Findings checkWindows(Collection<KeyHistory> windows, ClockTolerance clockTolerance) {
    return new NeverWrongChecker(clockTolerance, true).checkKeys(windows);
  }

  private Findings checkKeys(Collection<KeyHistory> keys) {
    List.copyOf(keys).parallelStream().forEach(this::checkKey);
    findings.addFigure(
        "%d unsplit keys, %d split keys with %d rows that are no prefix; %d absent, %d unavailable"
            .formatted(
                unsplitKeyCount.sum(),
                splitKeyCount.sum(),
                nonPrefixRowCount.sum(),
                absentCount.sum(),
                unavailableCount.sum()));
    return findings;
  }

  private void checkKey(KeyHistory key) {
    boolean isUnsplit = key.path != null && key.path.partials().isEmpty();
    unsplitKeyCount.add(isUnsplit ? 1 : 0);
    splitKeyCount.add((key.path != null || hasWindows) && !isUnsplit ? 1 : 0);
    if (key.path == null && !hasWindows && !key.events.isEmpty()) {
      findings.addViolation("the paths route did not answer for a key", key.key);
    }
    List<Event> eventsByOffset =
        key.events.values().stream()
            .sorted(
                Comparator.comparingLong(
                    event -> key.committedOffsets.getOrDefault(event.index(), event.offset())))
            .toList();
    long firstRowMicros =
        key.observations.stream()
            .filter(observation -> observation.row() != null)
            .mapToLong(Observation::endMicros)
            .min()
            .orElse(Event.NEVER);
    Map<String, Coverage> coverages = new HashMap<>();
    for (Observation observation : key.observations) {
      Row row = observation.row();
      absentCount.add(observation.outcome() == Outcome.ABSENT ? 1 : 0);
      unavailableCount.add(observation.outcome() == Outcome.UNAVAILABLE ? 1 : 0);
      if (row != null) {
        Coverage coverage =
            coverages.computeIfAbsent(
                row.indexRanges(),
                unused -> computeCoverage(key, eventsByOffset, row.parseIndexes()));
        checkRow(observation, row, coverage, isUnsplit);
      } else if (observation.outcome() == Outcome.INVALID
          || (observation.outcome() == Outcome.EXPIRED && !hasWindows)) {
        findings.addViolation("a reply is invalid", observation);
      } else if (observation.outcome() == Outcome.ABSENT
          && observation.startMicros() > firstRowMicros) {
        findings.addViolation("a key is absent after it had a row", observation);
      }
    }
  }

  private void checkRow(Observation observation, Row row, Coverage coverage, boolean isUnsplit) {
    if (row.version() <= 0) {
      findings.addViolation("a row is zero", observation);
    }
    if (!coverage.isAllowed()) {
      findings.addViolation("a row covers an aborted, rejected or unsent event", observation);
    } else if (coverage.lastReleaseMicros() > observation.endMicros()) {
      findings.addViolation("a row covers an event before its commit", observation);
    }
    if (coverage.amount() != row.amount()) {
      findings.addViolation("a sum is wrong", observation, "expected: " + coverage.amount());
    }
    if (!coverage.isPrefix() && isUnsplit) {
      findings.addViolation("the row of an unsplit key is no prefix of a partition", observation);
    }
    nonPrefixRowCount.add(coverage.isPrefix() ? 0 : 1);
    long completeMicros =
        row.completeThroughMicros() - clockTolerance.getMaxAheadMicros(observation);
    if (completeMicros > coverage.firstMissingAcknowledgementMicros()) {
      findings.addViolation(
          "a row lacks an event that was acknowledged before complete_through",
          observation,
          "by "
              + (completeMicros - coverage.firstMissingAcknowledgementMicros())
              + " microseconds");
    } else if (completeMicros > observation.endMicros()) {
      findings.addViolation("complete_through is in the future", observation);
    }
  }

  private static Coverage computeCoverage(
      KeyHistory key, List<Event> eventsByOffset, BitSet indexes) {
    BitSet partitionsWithGap = new BitSet();
    boolean isPrefix = true;
    long amount = 0;
    long lastReleaseMicros = 0;
    long firstMissingMicros = Event.NEVER;
    for (Event event : eventsByOffset) {
      boolean isRequired = key.requiredIndexes.get(event.index());
      if (indexes.get(event.index())) {
        isPrefix &= !(isRequired && partitionsWithGap.get(event.partition()));
        amount += event.amount();
        lastReleaseMicros = Math.max(lastReleaseMicros, event.releasedMicros());
      } else if (isRequired) {
        partitionsWithGap.set(event.partition());
        firstMissingMicros = Math.min(firstMissingMicros, event.acknowledgedMicros());
      }
    }
    boolean isAllowed = KeyHistory.subtractIndexes(indexes, key.allowedIndexes).isEmpty();
    return new Coverage(isAllowed, isPrefix, amount, lastReleaseMicros, firstMissingMicros);
  }
}
