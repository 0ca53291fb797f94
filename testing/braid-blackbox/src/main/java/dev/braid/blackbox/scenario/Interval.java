package dev.braid.blackbox.scenario;

import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.record.RecorderClock;
import java.util.stream.Stream;

/** A time during a fault, for a scenario's own checks of the history. */
record Interval(long startMicros, long endMicros) {
  /** Sleeps for {@code millis}, and returns that time. */
  static Interval measureSleep(long millis) throws InterruptedException {
    long startMicros = RecorderClock.getMicros();
    Thread.sleep(millis);
    return new Interval(startMicros, RecorderClock.getMicros());
  }

  /** Returns the rows that clients received in this interval. */
  Stream<Observation> findRows(History history) {
    return history.observations().stream()
        .filter(observation -> observation.row() != null)
        .filter(row -> row.endMicros() >= startMicros && row.endMicros() <= endMicros);
  }

  Stream<Observation> findTopicRows(History history) {
    return findRows(history).filter(row -> row.kind() == Observation.Kind.TOPIC);
  }
}
