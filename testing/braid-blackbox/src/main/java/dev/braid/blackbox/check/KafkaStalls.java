package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The times, shortly after a broker's fault, at which the recorder's own producers were waiting for
 * an input partition, or could not end a transaction in it. The evidence is independent of Braid.
 */
final class KafkaStalls {
  private static final long MIN_STALL_MICROS = 1_000_000;
  private static final long MAX_MILLIS_AFTER_FAULT = 60_000;

  private record Interval(long startMicros, long endMicros) {}

  private record Stall(long startMicros, long endMicros, List<Integer> partitions) {}

  /** Each list of intervals is disjoint and ascending. */
  private final Map<Integer, List<Interval>> intervalsByPartition = new HashMap<>();

  private final List<Interval> intervalsOfAnyPartition = new ArrayList<>();

  KafkaStalls(History history) {
    Stream.concat(
            history.events().stream()
                .filter(event -> event.outcome() == Event.Outcome.ACKNOWLEDGED)
                .map(
                    event ->
                        new Stall(
                            event.releasedMicros(),
                            event.acknowledgedMicros(),
                            List.of(event.partition()))),
            history.transactions().stream()
                .map(open -> new Stall(open.startMicros(), open.endMicros(), open.partitions())))
        .filter(stall -> stall.endMicros() - stall.startMicros() > MIN_STALL_MICROS)
        .filter(stall -> followsKafkaFault(history, stall.startMicros() / 1000))
        .sorted(Comparator.comparingLong(Stall::startMicros))
        .forEach(this::addStall);
  }

  /** Returns how long at least one input partition was stalled between the two times. */
  long sumStalledMicros(long fromMicros, long toMicros) {
    return sumOverlapMicros(intervalsOfAnyPartition, fromMicros, toMicros);
  }

  /** Returns how long {@code partition} was stalled between the two times. */
  long sumPartitionStalledMicros(int partition, long fromMicros, long toMicros) {
    return sumOverlapMicros(
        intervalsByPartition.getOrDefault(partition, List.of()), fromMicros, toMicros);
  }

  private static long sumOverlapMicros(List<Interval> intervals, long fromMicros, long toMicros) {
    long overlapMicros = 0;
    for (Interval interval : intervals) {
      overlapMicros +=
          Math.max(
              0,
              Math.min(toMicros, interval.endMicros())
                  - Math.max(fromMicros, interval.startMicros()));
    }
    return overlapMicros;
  }

  private void addStall(Stall stall) {
    mergeStall(intervalsOfAnyPartition, stall);
    for (int partition : stall.partitions()) {
      mergeStall(
          intervalsByPartition.computeIfAbsent(partition, unused -> new ArrayList<>()), stall);
    }
  }

  private static void mergeStall(List<Interval> intervals, Stall stall) {
    int last = intervals.size() - 1;
    if (last >= 0 && stall.startMicros() <= intervals.get(last).endMicros()) {
      Interval previous = intervals.get(last);
      intervals.set(
          last,
          new Interval(previous.startMicros(), Math.max(previous.endMicros(), stall.endMicros())));
    } else {
      intervals.add(new Interval(stall.startMicros(), stall.endMicros()));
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
