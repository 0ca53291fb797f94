package dev.braid.blackbox.check;

import static dev.braid.blackbox.check.HistoryFixture.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Row;
import java.util.List;
import org.junit.jupiter.api.Test;

class IsolationCheckerTest {
  private final HistoryFixture history = new HistoryFixture();

  @Test
  void findsALateEventWithoutAFault() {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 23, "0-2");
    assertThat(history.findViolatedRules())
        .containsExactly("an event off the failed paths is late over HTTP");
    assertThat(history.checkHistory().getExitCode()).isEqualTo(3);
  }

  @Test
  void findsAnEventThatAnotherPartitionsSourceDelays() {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 23, "0-2");
    history.addFault(19, 23, List.of(), List.of("source-1"));
    assertThat(history.findViolatedRules())
        .containsExactly("an event off the failed paths is late over HTTP");
  }

  @Test
  void acceptsADelayByTheEventsOwnSource() {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 23, "0-2");
    history.removeRow(Kind.TOPIC, 2);
    history.addRow(Kind.TOPIC, 23, "0-2");
    history.addFault(19, 23, List.of(), List.of("source-0"));
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void acceptsADelayByTheWorkerOfTheOwner() {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 23, "0-2");
    history.removeRow(Kind.TOPIC, 2);
    history.addRow(Kind.TOPIC, 23, "0-2");
    history.addFault(19, 23, List.of("on-owner"), List.of());
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void acceptsADelayByTheSinkOnlyInTheTopic() {
    history.removeRow(Kind.TOPIC, 2);
    history.addRow(Kind.TOPIC, 23, "0-2");
    history.addFault(19, 23, List.of(), List.of("sink"));
    assertThat(history.findViolatedRules()).isEmpty();
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 23, "0-2");
    assertThat(history.findViolatedRules())
        .containsExactly("an event off the failed paths is late over HTTP");
  }

  @Test
  void acceptsADelayByAPartialTaskOnlyForASplitKey() {
    history.removeRow(Kind.TOPIC, 2);
    history.addRow(Kind.TOPIC, 23, "0-2");
    history.addFault(19, 23, List.of(), List.of("partial"));
    assertThat(history.findViolatedRules())
        .containsExactly("an event off the failed paths is late in the topic");
    history.partials = List.of("partial");
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void acceptsADelayOfTheFailedWorkersOwnReader() {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 23, "0-2");
    history.addFault(19, 23, List.of(HistoryFixture.READER), List.of());
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void findsADelayAfterTheRecovery() {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 23, "0-2");
    history.addFault(11, 12, List.of(), List.of("owner"));
    assertThat(history.findViolatedRules())
        .containsExactly("an event off the failed paths is late over HTTP");
  }

  @Test
  void subtractsAStallOfKafkaOnlyAfterABrokersFault() {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 25, "0-2");
    history.addSlowAcknowledgement(19, 24);
    assertThat(history.findViolatedRules())
        .containsExactly("an event off the failed paths is late over HTTP");
    history.addKafkaFault(11, 12);
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void findsADelayThatOutlastsAStallOfKafka() {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 25, "0-2");
    history.addSlowAcknowledgement(19, 22);
    history.addKafkaFault(11, 12);
    assertThat(history.findViolatedRules())
        .containsExactly("an event off the failed paths is late over HTTP");
  }

  @Test
  void acceptsADelayButNoRestartWhileABrokerIsDown() {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 25, "0-2");
    history.addKafkaFault(19, 24);
    history.setRestart("owner", 22);
    assertThat(history.findViolatedRules())
        .containsExactly("a task restarted that no fault had hit");
  }

  @Test
  void findsAnOldCompleteThroughUnlessATaskHasFailed() {
    history.addRow(Kind.SINGLE, 50, new Row(4, 4, 28, "0-4", toMicros(47)));
    history.addFault(45, 55, List.of(), List.of());
    assertThat(history.findViolatedRules())
        .containsExactly("complete_through is over 2 s old while no task has failed");
    history.addFault(45, 55, List.of(), List.of("source-1"));
    assertThat(history.findViolatedRules()).isEmpty();
  }
}
