package dev.braid.blackbox.check;

import static dev.braid.blackbox.check.HistoryFixture.AMOUNT;
import static dev.braid.blackbox.check.HistoryFixture.KEY;
import static dev.braid.blackbox.check.HistoryFixture.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.blackbox.history.ExpiredCountSample;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.history.Row;
import dev.braid.blackbox.history.TrackedWindow;
import dev.braid.blackbox.history.ViewObservation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * All events are in the windows that start at 5 s and 10 s, whose retentions end at 25 s and 30 s.
 * So events 0 and 1 must be counted, and events 2 and 3 may expire.
 */
class WindowCheckerTest {
  private final HistoryFixture history = new HistoryFixture();

  @BeforeEach
  void addWindows() {
    addRow(5, Kind.TOPIC, 21, "0-2");
    addRow(10, Kind.TOPIC, 21, "0-2");
    addExpiredCount(4);
  }

  @Test
  void acceptsThatLateEventsExpire() {
    addObservation(10, Kind.FINAL, 31, Outcome.EXPIRED, null);
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void findsALateEventThatIsBothCountedAndExpired() {
    addRow(10, Kind.TOPIC, 31, "0-3");
    assertThat(history.findViolatedRules()).containsExactly("expired_count is too high");
  }

  @Test
  void findsALateEventThatIsNeitherCountedNorExpired() {
    addExpiredCount(3);
    assertThat(history.findViolatedRules()).containsExactly("the final expired_count is too low");
  }

  @Test
  void findsAnExpiredEventThatWasNotLate() {
    history.viewObservations.remove(1);
    addRow(10, Kind.TOPIC, 21, "0-1");
    assertThat(history.findViolatedRules())
        .containsExactly("a window's last row lacks an event that was not late");
  }

  @Test
  void findsAnEarlyExpiry() {
    addObservation(10, Kind.SINGLE, 29, Outcome.EXPIRED, null);
    assertThat(history.findViolatedRules())
        .containsExactly("a window expired within its retention");
  }

  @Test
  void findsARowAfterTheExpiry() {
    addObservation(10, Kind.SINGLE, 31, Outcome.EXPIRED, null);
    addRow(10, Kind.SINGLE, 32, "0-2");
    assertThat(history.findViolatedRules())
        .containsExactly("a window has a value after it expired");
  }

  @Test
  void findsARowThatNeverReachedTheTopic() {
    addRow(10, Kind.SINGLE, 31, "0-3");
    assertThat(history.findViolatedRules()).containsExactly("the topic lacks a window's last row");
  }

  @Test
  void appliesTheOtherCheckersToEachWindow() {
    addObservation(10, Kind.FINAL, 22, Outcome.ABSENT, null);
    assertThat(history.findViolatedRules())
        .containsExactly(
            "a final read lacks events",
            "a read covers less than an earlier result",
            "a key is absent after it had a row");
  }

  @Test
  void findsAnExpiryInAViewWithoutWindows() {
    history.addObservation(Kind.SINGLE, 50, 0, Outcome.EXPIRED, null);
    assertThat(history.findViolatedRules()).containsExactly("a reply is invalid");
  }

  private void addExpiredCount(long count) {
    history.expiredCounts.add(new ExpiredCountSample(toMicros(90), count));
  }

  private void addRow(int startSeconds, Kind kind, double seconds, String ranges) {
    long version = new Row(0, 0, 0, ranges, 0).parseIndexes().cardinality();
    Row row = new Row(version, version, version * AMOUNT, ranges, 0);
    addObservation(startSeconds, kind, seconds, Outcome.ROW, row);
  }

  private void addObservation(
      int startSeconds, Kind kind, double seconds, Outcome outcome, Row row) {
    String name = new TrackedWindow(KEY, startSeconds * 1000L).formatName();
    long micros = toMicros(seconds);
    history.viewObservations.add(
        new ViewObservation(
            TrackedWindow.VIEW,
            new Observation(kind, "reader", name, micros, micros, 0, outcome, row, "")));
  }
}
