package dev.braid.blackbox.check;

import static dev.braid.blackbox.check.HistoryFixture.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.InputRecord;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.history.RejectedCountSample;
import dev.braid.blackbox.history.Row;
import dev.braid.blackbox.history.ViewObservation;
import org.junit.jupiter.api.Test;

class ExactlyOnceCheckerTest {
  private final HistoryFixture history = new HistoryFixture();

  @Test
  void findsAnAddedSinkThatLacksTheLastRow() {
    history.observations.forEach(
        observation ->
            history.viewObservations.add(new ViewObservation("added-sink", observation)));
    assertThat(history.findViolatedRules()).isEmpty();
    history.viewObservations.removeIf(
        entry -> entry.observation().kind() == Kind.TOPIC && entry.observation().getVersion() == 4);
    assertThat(history.findViolatedRules())
        .containsExactly("the last row in the topic lacks events");
  }

  @Test
  void acceptsACorrectHistory() {
    assertThat(history.findViolatedRules()).isEmpty();
    assertThat(history.checkHistory().getExitCode()).isZero();
  }

  @Test
  void findsADoubledEventThatReplacesALostOne() {
    // Event 0 twice, and no event 1: the carry sets bit 1, and count and sum look right.
    history.addRow(Kind.SINGLE, 21, new Row(2, 2, 14, "1-2", toMicros(20)));
    assertThat(history.findViolatedRules())
        .contains("version is not the number of distinct events");
    assertThat(history.checkHistory().getExitCode()).isEqualTo(1);
  }

  @Test
  void findsAnEventThatTheFinalReadLacks() {
    history.removeRow(Kind.FINAL, 4);
    history.addRow(Kind.FINAL, 90, "0-3");
    assertThat(history.findViolatedRules()).contains("a final read lacks events");
  }

  @Test
  void findsAKeyThatIsUnavailableInTheEnd() {
    history.addObservation(Kind.FINAL, 91, 0, Outcome.UNAVAILABLE, null);
    assertThat(history.findViolatedRules()).containsExactly("a final read lacks events");
  }

  @Test
  void findsAKeyThatNoWorkerAnswersInTheEnd() {
    history.removeRow(Kind.FINAL, 4);
    assertThat(history.findViolatedRules()).containsExactly("no worker answered the final read");
  }

  @Test
  void findsAnEventThatNeverReachesTheTopic() {
    history.removeRow(Kind.TOPIC, 4);
    assertThat(history.findViolatedRules()).contains("the last row in the topic lacks events");
  }

  @Test
  void requiresAnEventOfUnknownOutcomeOnlyIfKafkaCommittedIt() {
    history.addEvent(6, true, Event.Outcome.UNKNOWN, 50);
    assertThat(history.findViolatedRules()).isEmpty();
    history.inputRecords.add(new InputRecord(HistoryFixture.KEY, 6, 6));
    assertThat(history.findViolatedRules()).contains("a final read lacks events");
  }

  @Test
  void findsARejectedRecordThatIsCountedTwice() {
    history.rejectedCounts.add(0, new RejectedCountSample(toMicros(50), 2));
    assertThat(history.findViolatedRules()).containsExactly("rejected_count is too high");
  }

  @Test
  void findsARejectedRecordThatIsNotCounted() {
    history.rejectedCounts.add(new RejectedCountSample(toMicros(95), 0));
    assertThat(history.findViolatedRules()).containsExactly("the final rejected_count is too low");
  }

  @Test
  void refusesAHistoryWithoutEvents() {
    history.events.clear();
    history.inputRecords.clear();
    history.observations.clear();
    history.rejectedCounts.clear();
    assertThat(history.findViolatedRules())
        .containsExactly("no event was acknowledged, so the history shows nothing");
  }
}
