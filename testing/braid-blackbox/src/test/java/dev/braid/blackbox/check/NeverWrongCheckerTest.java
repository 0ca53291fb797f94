package dev.braid.blackbox.check;

import static dev.braid.blackbox.check.HistoryFixture.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.history.Row;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class NeverWrongCheckerTest {
  private final HistoryFixture history = new HistoryFixture();

  @Test
  void findsAnAbortedEvent() {
    history.addRow(Kind.SINGLE, 95, "0-5");
    assertThat(history.findViolatedRules())
        .containsExactly("a row covers an aborted, rejected or unsent event");
  }

  @Test
  void findsARejectedRecord() {
    history.addRow(Kind.SINGLE, 95, "0-4,5-6");
    assertThat(history.findViolatedRules())
        .containsExactly("a row covers an aborted, rejected or unsent event");
  }

  @Test
  void findsAnEventThatWasNeverSent() {
    history.addRow(Kind.SINGLE, 95, "0-4,9-10");
    assertThat(history.findViolatedRules())
        .contains("a row covers an aborted, rejected or unsent event");
  }

  @Test
  void findsAnEventThatIsPublishedBeforeItsCommit() {
    history.addRow(Kind.SINGLE, 15, "0-2");
    assertThat(history.findViolatedRules())
        .containsExactly("a row covers an event before its commit");
  }

  @Test
  void findsAWrongSum() {
    history.addRow(Kind.SINGLE, 11, new Row(1, 1, 8, "0-1", toMicros(10)));
    assertThat(history.findViolatedRules()).containsExactly("a sum is wrong");
  }

  @Test
  void requiresAPrefixOnlyOfAnUnsplitKey() {
    history.addRow(Kind.SINGLE, 20.05, "1-2");
    String rule = "the row of an unsplit key is no prefix of a partition";
    assertThat(history.findViolatedRules()).contains(rule);
    history.partials = List.of("partial");
    assertThat(history.findViolatedRules()).doesNotContain(rule);
  }

  @Test
  void acceptsUnavailableButNotAbsentAfterARow() {
    history.addObservation(Kind.SINGLE, 10.05, 0, Outcome.ABSENT, null);
    history.addObservation(Kind.SINGLE, 15, 0, Outcome.UNAVAILABLE, null);
    assertThat(history.findViolatedRules()).isEmpty();
    history.addObservation(Kind.SINGLE, 16, 0, Outcome.ABSENT, null);
    assertThat(history.findViolatedRules()).contains("a key is absent after it had a row");
  }

  @Test
  void findsARowOfZeros() {
    history.addRow(Kind.SINGLE, 5, "");
    assertThat(history.findViolatedRules()).containsExactly("a row is zero");
  }

  @Test
  void findsAFalseCompleteThroughBeyondTheClockError() {
    history.addRow(Kind.SINGLE, 20.05, new Row(1, 1, 7, "0-1", toMicros(20.01)));
    assertThat(history.findViolatedRules())
        .containsExactly("a row lacks an event that was acknowledged before complete_through");
    history.clockError = Duration.ofMillis(10);
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void toleratesAClockSkewOnlyDuringItsFaultAndInItsDirection() {
    history.addRow(Kind.SINGLE, 50, new Row(4, 4, 28, "0-4", toMicros(79)));
    history.faults.add(
        new Fault("over", 41_000, 48_000, List.of(), List.of(), false, false, 30_000));
    history.faults.add(
        new Fault("behind", 49_000, 55_000, List.of(), List.of(), false, false, -30_000));
    assertThat(history.findViolatedRules()).containsExactly("complete_through is in the future");
    history.faults.add(
        new Fault("ahead", 49_000, 55_000, List.of(), List.of(), false, false, 30_000));
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void findsACompleteThroughInTheFuture() {
    history.addRow(Kind.SINGLE, 50, new Row(4, 4, 28, "0-4", toMicros(51)));
    assertThat(history.findViolatedRules()).containsExactly("complete_through is in the future");
  }

  @Test
  void findsAnUndocumentedReply() {
    history.addObservation(Kind.SINGLE, 15, 0, Outcome.INVALID, null);
    assertThat(history.findViolatedRules()).containsExactly("a reply is invalid");
  }
}
