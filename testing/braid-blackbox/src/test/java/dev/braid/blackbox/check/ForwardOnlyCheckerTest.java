package dev.braid.blackbox.check;

import static dev.braid.blackbox.check.HistoryFixture.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.history.Row;
import org.junit.jupiter.api.Test;

class ForwardOnlyCheckerTest {
  private final HistoryFixture history = new HistoryFixture();

  @Test
  void findsARowThatIsNoSupersetOfAnEarlierOne() {
    history.addRow(Kind.SINGLE, 30.05, "0-1,2-3");
    assertThat(history.findViolatedRules())
        .contains("a row lacks events of a row with no higher version");
  }

  @Test
  void findsAStaleRead() {
    history.addRow(Kind.SINGLE, 20.5, "0-1");
    assertThat(history.findViolatedRules())
        .containsExactly("a read covers less than an earlier result");
  }

  @Test
  void findsAReadBehindTheTopic() {
    history.removeRow(Kind.TOPIC, 2);
    history.addRow(Kind.TOPIC, 20.01, "0-2");
    history.addRow(Kind.SINGLE, 20.05, "0-1");
    assertThat(history.findViolatedRules())
        .containsExactly("a read covers less than an earlier result");
  }

  @Test
  void acceptsAnOlderRowFromAConcurrentRead() {
    history.addRow(Kind.SINGLE, 20.105, "0-1");
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void findsAReadBelowItsMinVersion() {
    history.addObservation(Kind.SINGLE, 11, 2, Outcome.ROW, new Row(1, 1, 7, "0-1", toMicros(10)));
    assertThat(history.findViolatedRules()).containsExactly("a read is below its min_version");
  }

  @Test
  void findsARepeatedVersionInTheTopic() {
    history.addRow(Kind.TOPIC, 21, "0-2");
    assertThat(history.findViolatedRules())
        .containsExactly("a version in the topic does not increase");
  }
}
