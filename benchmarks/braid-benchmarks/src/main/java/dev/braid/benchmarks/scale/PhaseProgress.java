package dev.braid.benchmarks.scale;

import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Samples of how many units of a phase have finished, and when. */
final class PhaseProgress {
  private final NavigableMap<Long, Long> millisByCount = new TreeMap<>();
  private final long startMillis;

  PhaseProgress(long startMillis) {
    this.startMillis = startMillis;
    millisByCount.put(0L, startMillis);
  }

  void addSample(long finishedCount, long epochMillis) {
    millisByCount.putIfAbsent(finishedCount, epochMillis);
  }

  /** Returns the time from the start until {@code fraction} of the highest count had finished. */
  double interpolateMillis(double fraction) {
    long count = (long) Math.ceil(fraction * millisByCount.lastKey());
    Map.Entry<Long, Long> before = Objects.requireNonNull(millisByCount.lowerEntry(count));
    Map.Entry<Long, Long> after = Objects.requireNonNull(millisByCount.ceilingEntry(count));
    double weight = (double) (count - before.getKey()) / (after.getKey() - before.getKey());
    return before.getValue() + weight * (after.getValue() - before.getValue()) - startMillis;
  }

  String describeTail() {
    return String.format(
        Locale.ROOT,
        "half after %.0f ms, 90%% after %.0f ms, the last after %.0f ms",
        interpolateMillis(0.5),
        interpolateMillis(0.9),
        interpolateMillis(1));
  }
}
