package dev.braid.benchmarks.stubs;

import dev.braid.benchmarks.stubs.ClusterProcess.Role;
import dev.braid.benchmarks.stubs.CpuSample.ThreadId;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The mean and peak utilization of threads and cores over consecutive samples. */
final class CpuUsage {
  private static final double SATURATED_UTILIZATION = 0.9;
  private static final double MIN_LISTED_PEAK = 0.05;

  /** A shorter interval has too few clock ticks for a peak. */
  private static final double MIN_PEAK_SECONDS = 0.5;

  private final CpuSample first;
  private final Map<ThreadId, Double> secondsByThread = new HashMap<>();
  private final Map<ThreadId, Double> peaksByThread = new HashMap<>();
  private CpuSample last;
  private double saturatedSeconds;

  CpuUsage(CpuSample first) {
    this.first = first;
    last = first;
  }

  void addSample(CpuSample sample) {
    double seconds = sample.getSecondsSince(last);
    boolean isSaturated =
        1 - (sample.idleSeconds() - last.idleSeconds()) / seconds > SATURATED_UTILIZATION;
    for (Map.Entry<ThreadId, Double> entry : sample.secondsByThread().entrySet()) {
      ThreadId thread = entry.getKey();
      double usedSeconds = entry.getValue() - last.secondsByThread().getOrDefault(thread, 0.0);
      double utilization = usedSeconds / Math.max(seconds, MIN_PEAK_SECONDS);
      secondsByThread.merge(thread, usedSeconds, Double::sum);
      peaksByThread.merge(thread, utilization, Math::max);
      isSaturated |=
          thread.process().role() == Role.STUBS
              && thread.name().matches("(control|data)-.*")
              && utilization > SATURATED_UTILIZATION;
    }
    saturatedSeconds += isSaturated ? seconds : 0;
    last = sample;
  }

  double getCores(ClusterProcess process) {
    return streamThreads(process).mapToDouble(this::getUtilization).sum();
  }

  /** Lists the threads with their mean and peak utilization, the busiest first. */
  String describeThreads(ClusterProcess process) {
    return streamThreads(process)
        .filter(thread -> peaksByThread.getOrDefault(thread, 0.0) >= MIN_LISTED_PEAK)
        .sorted(Comparator.comparingDouble(this::getUtilization).reversed())
        .map(
            thread ->
                String.format(
                    Locale.ROOT,
                    "%s=%.0f/%.0f%%",
                    thread.name().replace(' ', '_'),
                    100 * getUtilization(thread),
                    100 * peaksByThread.getOrDefault(thread, 0.0)))
        .collect(Collectors.joining(" "));
  }

  /** Says for how long the cores, or an event loop that stubs share, limited the measured nodes. */
  String describeMachine() {
    double seconds = last.getSecondsSince(first);
    return String.format(
        Locale.ROOT,
        "duration_s=%.1f cores_busy=%.0f%% saturated_s=%.1f%s",
        seconds,
        100 * (1 - (last.idleSeconds() - first.idleSeconds()) / seconds),
        saturatedSeconds,
        saturatedSeconds > Math.min(MIN_PEAK_SECONDS, seconds / 2) ? " SATURATED" : "");
  }

  private Stream<ThreadId> streamThreads(ClusterProcess process) {
    return secondsByThread.keySet().stream().filter(thread -> thread.process().equals(process));
  }

  private double getUtilization(ThreadId thread) {
    return secondsByThread.getOrDefault(thread, 0.0) / last.getSecondsSince(first);
  }
}
