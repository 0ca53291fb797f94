package dev.braid.blackbox.check;

import static java.util.Comparator.comparingLong;

import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Row;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;

/** P2: the rows of a key form a chain of supersets, which every client sees in order. */
final class ForwardOnlyChecker {
  private final Findings findings = new Findings("ForwardOnlyChecker (P2)");
  private long readCount;
  private long minVersionReadCount;
  private long exportReadCount;
  private long topicRowCount;

  private ForwardOnlyChecker() {}

  static Findings checkHistory(Collection<KeyHistory> keys) {
    ForwardOnlyChecker checker = new ForwardOnlyChecker();
    for (KeyHistory key : keys) {
      List<Observation> values = key.observations.stream().filter(Observation::hasValue).toList();
      checker.checkSupersets(values);
      checker.checkReadOrder(values);
      checker.checkTopicOrder(values);
    }
    checker.findings.addFigure(
        "%d keys read over HTTP (%d with min_version, %d in exports), %d rows from the topic"
            .formatted(
                checker.readCount,
                checker.minVersionReadCount,
                checker.exportReadCount,
                checker.topicRowCount));
    return checker.findings;
  }

  private void checkSupersets(List<Observation> values) {
    Observation previous = null;
    BitSet previousIndexes = new BitSet();
    for (Observation value :
        values.stream().sorted(comparingLong(Observation::getVersion)).toList()) {
      Row row = value.row();
      if (row == null) {
        continue;
      }
      BitSet indexes = row.parseIndexes();
      if (previous != null && !KeyHistory.subtractIndexes(previousIndexes, indexes).isEmpty()) {
        findings.addViolation(
            "a row lacks events of a row with no higher version", value, previous);
      }
      previous = value;
      previousIndexes = indexes;
    }
  }

  /** Compares each read with the highest version that any client had before it was sent. */
  private void checkReadOrder(List<Observation> values) {
    List<Observation> byEnd =
        values.stream().sorted(comparingLong(Observation::endMicros)).toList();
    List<Observation> readsByStart =
        values.stream()
            .filter(value -> value.kind() != Kind.TOPIC)
            .sorted(comparingLong(Observation::startMicros))
            .toList();
    int endedCount = 0;
    Observation highest = null;
    for (Observation read : readsByStart) {
      while (endedCount < byEnd.size() && byEnd.get(endedCount).endMicros() < read.startMicros()) {
        Observation ended = byEnd.get(endedCount++);
        if (highest == null || ended.getVersion() > highest.getVersion()) {
          highest = ended;
        }
      }
      if (highest != null && read.getVersion() < highest.getVersion()) {
        findings.addViolation("a read covers less than an earlier result", read, highest);
      }
      if (read.getVersion() < read.minVersion()) {
        findings.addViolation("a read is below its min_version", read);
      }
      readCount++;
      exportReadCount += read.kind() == Kind.EXPORT ? 1 : 0;
      minVersionReadCount += read.minVersion() > 0 ? 1 : 0;
    }
  }

  private void checkTopicOrder(List<Observation> values) {
    Observation previous = null;
    for (Observation value : values) {
      if (value.kind() == Kind.TOPIC) {
        if (previous != null && value.getVersion() <= previous.getVersion()) {
          findings.addViolation("a version in the topic does not increase", value, previous);
        }
        previous = value;
        topicRowCount++;
      }
    }
  }
}
