package dev.braid.blackbox.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.blackbox.history.InputRecord;
import org.junit.jupiter.api.Test;

class KafkaAssumptionCheckerTest {
  private final HistoryFixture history = new HistoryFixture();

  @Test
  void findsAnAcknowledgedEventThatKafkaLost() {
    history.inputRecords.remove(0);
    assertThat(history.findViolatedRules())
        .containsExactly("Kafka lost or moved an acknowledged event");
  }

  @Test
  void findsAnEventThatKafkaStoredTwice() {
    history.inputRecords.add(history.inputRecords.get(0));
    assertThat(history.findViolatedRules()).containsExactly("Kafka stored an event twice");
  }

  @Test
  void findsAnAbortedEventThatKafkaCommitted() {
    history.inputRecords.add(new InputRecord(HistoryFixture.KEY, 4, 4));
    assertThat(history.findViolatedRules()).containsExactly("Kafka committed an aborted event");
  }
}
