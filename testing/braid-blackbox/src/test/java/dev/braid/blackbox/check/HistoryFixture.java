package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Ending;
import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.ExpiredCountSample;
import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.InputRecord;
import dev.braid.blackbox.history.InputTransaction;
import dev.braid.blackbox.history.KeyPath;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.history.RejectedCountSample;
import dev.braid.blackbox.history.Row;
import dev.braid.blackbox.history.TaskSample;
import dev.braid.blackbox.history.TaskSample.Task;
import dev.braid.blackbox.history.ViewObservation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * A correct history of one key, which a test then alters. Times are in seconds.
 *
 * <p>Events 0 to 3 are acknowledged at 10, 20, 30 and 40, in partitions 0, 0, 1 and 1, and are
 * published 0.1 s later. Event 4 is aborted, and event 5 is invalid. Every amount is 7.
 */
final class HistoryFixture {
  static final String KEY = "k";
  static final String READER = "worker-0";
  static final long AMOUNT = 7;
  private static final long EVENT_TIME_MILLIS = 10_000;

  final List<Event> events = new ArrayList<>();
  final List<InputRecord> inputRecords = new ArrayList<>();
  final List<InputTransaction> transactions = new ArrayList<>();
  final List<Observation> observations = new ArrayList<>();
  final List<ViewObservation> viewObservations = new ArrayList<>();
  final List<ExpiredCountSample> expiredCounts = new ArrayList<>();
  final List<TaskSample> taskSamples = new ArrayList<>();
  final List<RejectedCountSample> rejectedCounts = new ArrayList<>();
  final List<Fault> faults = new ArrayList<>();
  List<String> partials = List.of();
  Duration clockError = Duration.ZERO;

  HistoryFixture() {
    for (int index = 0; index < 4; index++) {
      double seconds = 10.0 * (index + 1);
      addEvent(index, true, Event.Outcome.ACKNOWLEDGED, seconds);
      addRow(Kind.POLL, seconds + 0.1, "0-" + (index + 1));
      addRow(Kind.TOPIC, seconds + 0.1, "0-" + (index + 1));
    }
    addEvent(4, true, Event.Outcome.ABORTED, 5);
    addEvent(5, false, Event.Outcome.ACKNOWLEDGED, 5);
    addRow(Kind.FINAL, 90, "0-4");
    rejectedCounts.add(new RejectedCountSample(toMicros(90), 1));
    setRestart("", 0);
  }

  static long toMicros(double seconds) {
    return Math.round(seconds * 1e6);
  }

  void addEvent(int index, boolean isValid, Event.Outcome outcome, double seconds) {
    boolean isAcknowledged = outcome == Event.Outcome.ACKNOWLEDGED;
    long acknowledgedMicros = isAcknowledged ? toMicros(seconds) : Event.NEVER;
    events.add(
        new Event(
            KEY,
            index,
            AMOUNT,
            isValid,
            index / 2,
            index,
            outcome,
            toMicros(seconds - 0.01),
            acknowledgedMicros,
            EVENT_TIME_MILLIS));
    if (isAcknowledged) {
      inputRecords.add(new InputRecord(KEY, index, index));
    }
  }

  /** Adds a row whose columns agree with {@code ranges}. */
  void addRow(Kind kind, double seconds, String ranges) {
    long version = new Row(0, 0, 0, ranges, 0).parseIndexes().cardinality();
    addRow(
        kind, seconds, new Row(version, version, version * AMOUNT, ranges, toMicros(seconds - 1)));
  }

  void addRow(Kind kind, double seconds, Row row) {
    addObservation(kind, seconds, 0, Outcome.ROW, row);
  }

  void addObservation(Kind kind, double seconds, long minVersion, Outcome outcome, Row row) {
    boolean isTopic = kind == Kind.TOPIC;
    String reader = isTopic ? Observation.TOPIC_READER : READER;
    long startMicros = isTopic ? 0 : toMicros(seconds - 0.01);
    observations.add(
        new Observation(
            kind, reader, KEY, startMicros, toMicros(seconds), minVersion, outcome, row, ""));
  }

  void removeRow(Kind kind, long version) {
    observations.removeIf(row -> row.kind() == kind && row.getVersion() == version);
  }

  void addFault(int startSeconds, int endSeconds, List<String> workers, List<String> tasks) {
    faults.add(new Fault("fault", startSeconds * 1000L, endSeconds * 1000L, workers, tasks, false));
  }

  void addPlannedMove(int startSeconds, int endSeconds, String task) {
    faults.add(Fault.ofPlannedMove(startSeconds * 1000L, endSeconds * 1000L, List.of(task)));
  }

  void addKafkaFault(int startSeconds, int endSeconds) {
    faults.add(
        new Fault(
            "broker",
            startSeconds * 1000L,
            endSeconds * 1000L,
            List.of(),
            List.of(),
            false,
            true,
            0));
  }

  /**
   * Adds an invalid event that Kafka took from {@code startSeconds} to {@code endSeconds} to
   * acknowledge.
   */
  void addSlowAcknowledgement(int partition, double startSeconds, double endSeconds) {
    events.add(
        new Event(
            KEY,
            6,
            AMOUNT,
            false,
            partition,
            6,
            Event.Outcome.ACKNOWLEDGED,
            toMicros(startSeconds),
            toMicros(endSeconds),
            Event.NO_TIME));
    inputRecords.add(new InputRecord(KEY, 6, 6));
    rejectedCounts.add(new RejectedCountSample(toMicros(91), 2));
  }

  /** Replaces the task samples. Each task is on a worker of its own, such as "on-owner". */
  void setRestart(String restartedTask, int restartSeconds) {
    taskSamples.clear();
    for (int seconds = 1; seconds < 100; seconds++) {
      List<Task> tasks = new ArrayList<>();
      for (String id : List.of("source-0", "source-1", "partial", "owner", "sink")) {
        Integer partition = id.startsWith("source-") ? Integer.valueOf(id.substring(7)) : null;
        long epoch = id.equals(restartedTask) && seconds >= restartSeconds ? 2 : 1;
        tasks.add(new Task(id, "", partition, "on-" + id, epoch, "running", id + "/", null));
      }
      taskSamples.add(new TaskSample(toMicros(seconds), toMicros(seconds + 0.01), tasks));
    }
  }

  History createHistory() {
    observations.sort(Comparator.comparingLong(Observation::endMicros));
    List<KeyPath> paths = List.of(new KeyPath(KEY, "owner", partials, "sink"));
    return new History(
        events,
        inputRecords,
        transactions,
        observations,
        viewObservations,
        expiredCounts,
        taskSamples,
        rejectedCounts,
        paths,
        List.of(),
        faults,
        new Ending(toMicros(100), true));
  }

  Report checkHistory() {
    return Report.checkHistory(createHistory(), clockError);
  }

  /** Returns the rules that any checker finds violated. */
  List<String> findViolatedRules() {
    Report report = checkHistory();
    return report.listFindings().stream()
        .flatMap(findings -> findings.getViolatedRules().stream())
        .toList();
  }
}
