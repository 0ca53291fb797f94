package dev.braid.benchmarks.scale;

import java.util.HashMap;
import java.util.Map;

/** One node's {@code /metrics} at {@code nanos}, each summed over its labels. */
public record MetricsSample(long nanos, Map<String, Double> values) {
  public static MetricsSample parseSample(String text) {
    long nanos = System.nanoTime();
    Map<String, Double> values = new HashMap<>();
    text.lines()
        .filter(line -> line.startsWith("braid_") || line.startsWith("process_"))
        .forEach(
            line ->
                values.merge(
                    line.split("[{ ]", 2)[0],
                    Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)),
                    Double::sum));
    return new MetricsSample(nanos, values);
  }

  public double getValue(String metric) {
    return values.getOrDefault(metric, 0.0);
  }

  double getIncreaseSince(MetricsSample earlier, String counter) {
    return Math.max(0, getValue(counter) - earlier.getValue(counter));
  }

  /** Returns the increase of {@code counter} in each second. */
  public double getRateSince(MetricsSample earlier, String counter) {
    return getIncreaseSince(earlier, counter) * 1e9 / (nanos - earlier.nanos);
  }
}
