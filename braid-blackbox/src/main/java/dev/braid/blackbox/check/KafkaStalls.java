package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The times, shortly after a broker's fault, at which the recorder's own producers were waiting for
 * Kafka too. They do not count toward a delay. The evidence is independent of Braid.
 */
final class KafkaStalls {
  private static final long MIN_STALL_MICROS = 1_000_000;
  private static final long MAX_MILLIS_AFTER_FAULT = 60_000;

  private record Stall(long startMicros, long endMicros) {}

  /** Disjoint and ascending. */
  private final List<Stall> stalls = new ArrayList<>();

  KafkaStalls(History history) {
    history.events().stream()
        .filter(event -> event.outcome() == Event.Outcome.ACKNOWLEDGED)
        .filter(event -> event.acknowledgedMicros() - event.releasedMicros() > MIN_STALL_MICROS)
        .filter(event -> followsKafkaFault(history, event.releasedMicros() / 1000))
        .sorted(Comparator.comparingLong(Event::releasedMicros))
        .forEach(event -> addStall(event.releasedMicros(), event.acknowledgedMicros()));
  }

  /** Returns how long Kafka was stalled between the two times. */
  long sumStalledMicros(long fromMicros, long toMicros) {
    long stalledMicros = 0;
    for (Stall stall : stalls) {
      stalledMicros +=
          Math.max(
              0, Math.min(toMicros, stall.endMicros()) - Math.max(fromMicros, stall.startMicros()));
    }
    return stalledMicros;
  }

  private void addStall(long startMicros, long endMicros) {
    int last = stalls.size() - 1;
    if (last >= 0 && startMicros <= stalls.get(last).endMicros()) {
      Stall previous = stalls.get(last);
      stalls.set(
          last, new Stall(previous.startMicros(), Math.max(previous.endMicros(), endMicros)));
    } else {
      stalls.add(new Stall(startMicros, endMicros));
    }
  }

  private static boolean followsKafkaFault(History history, long millis) {
    return history.faults().stream()
        .anyMatch(
            fault ->
                fault.kafka()
                    && millis >= fault.startMs()
                    && millis <= fault.endMs() + MAX_MILLIS_AFTER_FAULT);
  }
}
