package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.History;
import java.util.Collection;

/**
 * Checks what the promises assume: the input topic holds each acknowledged event once, and no
 * aborted one. If this fails, Kafka may be the cause of the other checkers' violations.
 */
final class KafkaAssumptionChecker {
  private KafkaAssumptionChecker() {}

  static Findings checkHistory(History history, Collection<KeyHistory> keys) {
    Findings findings = new Findings("KafkaAssumptionChecker");
    if (!history.ending().expectsConvergence()) {
      findings.addFigure("not checked: the run broke an assumption on purpose");
      return findings;
    }
    long distinctRecordCount = 0;
    for (KeyHistory key : keys) {
      distinctRecordCount += key.committedOffsets.size();
      for (Event event : key.events.values()) {
        Long offset = key.committedOffsets.get(event.index());
        if (event.outcome() == Event.Outcome.ACKNOWLEDGED
            && (offset == null || offset != event.offset())) {
          findings.addViolation(
              "Kafka lost or moved an acknowledged event", event, "found at: " + offset);
        } else if (event.outcome() == Event.Outcome.ABORTED && offset != null) {
          findings.addViolation("Kafka committed an aborted event", event);
        }
      }
    }
    if (distinctRecordCount != history.inputRecords().size()) {
      findings.addViolation("Kafka stored an event twice");
    }
    findings.addFigure(history.inputRecords().size() + " committed records in the input topic");
    return findings;
  }
}
