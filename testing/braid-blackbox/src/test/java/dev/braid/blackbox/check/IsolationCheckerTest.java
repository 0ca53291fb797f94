package dev.braid.blackbox.check;

import static dev.braid.blackbox.check.HistoryFixture.toMicros;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.InputTransaction;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Row;
import java.util.List;
import org.junit.jupiter.api.Test;

class IsolationCheckerTest {
  private static final String LATE_READ = "an event off the failed paths is late over HTTP";
  private static final String LATE_RESULT = "an event off the failed paths is late in the topic";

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
  void findsALongPauseOfAPlannedMove() {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, 23, "0-2");
    history.setRestart("owner", 20);
    history.addPlannedMove(19, 23, "owner");
    assertThat(history.findViolatedRules()).containsExactly(LATE_READ);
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
    delayRows(25, 25);
    history.addSlowAcknowledgement(0, 19, 24);
    assertThat(history.findViolatedRules()).containsExactlyInAnyOrder(LATE_READ, LATE_RESULT);
    history.addKafkaFault(11, 12);
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void findsADelayThatOutlastsAStallOfKafka() {
    delayRows(25, 25);
    history.addSlowAcknowledgement(0, 19, 22);
    history.addKafkaFault(11, 12);
    assertThat(history.findViolatedRules()).containsExactlyInAnyOrder(LATE_READ, LATE_RESULT);
  }

  @Test
  void findsADelayDuringAStallOfAnotherPartition() {
    delayRows(25, 25);
    history.addSlowAcknowledgement(1, 19, 24);
    history.addKafkaFault(11, 12);
    assertThat(history.findViolatedRules()).containsExactlyInAnyOrder(LATE_READ, LATE_RESULT);
  }

  @Test
  void subtractsAnOpenTransactionOnlyInItsPartitions() {
    delayRows(25, 25);
    history.addKafkaFault(11, 12);
    history.transactions.add(new InputTransaction(toMicros(19), toMicros(24), List.of(1)));
    assertThat(history.findViolatedRules()).containsExactlyInAnyOrder(LATE_READ, LATE_RESULT);
    history.transactions.add(new InputTransaction(toMicros(19), toMicros(24), List.of(0, 1)));
    assertThat(history.findViolatedRules()).isEmpty();
  }

  @Test
  void stallOfTheInputExcusesNoEventThatAClientHasSeen() {
    history.addSlowAcknowledgement(0, 19, 24);
    history.addKafkaFault(11, 12);
    delayRows(20.1, 25);
    assertThat(history.findViolatedRules()).containsExactly(LATE_RESULT);
    delayRows(25, 20.1);
    assertThat(history.findViolatedRules()).containsExactly(LATE_READ);
  }

  @Test
  void lossOfAllNodesEndsOnceAllTasksPublishAlthoughNoneIsRunning() {
    history.taskSamples.removeIf(sample -> sample.startMicros() < toMicros(60));
    history.faults.add(new Fault("kill all", 1000, 6000, List.of(), List.of(), true));
    // The source of partition 1 publishes its first event at 30.1 s.
    delayRows(25, 25);
    assertThat(history.findViolatedRules()).isEmpty();
    history.addRow(Kind.SINGLE, 50, new Row(4, 4, 28, "0-4", toMicros(47)));
    assertThat(history.findViolatedRules())
        .containsExactly("complete_through is over 2 s old while no task has failed");
  }

  /** Sets when the event that was acknowledged at 20 s is published. */
  private void delayRows(double readSeconds, double resultSeconds) {
    history.removeRow(Kind.POLL, 2);
    history.addRow(Kind.POLL, readSeconds, "0-2");
    history.removeRow(Kind.TOPIC, 2);
    history.addRow(Kind.TOPIC, resultSeconds, "0-2");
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
