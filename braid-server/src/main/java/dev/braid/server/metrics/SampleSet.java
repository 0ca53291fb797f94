package dev.braid.server.metrics;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The samples of one scrape, grouped by metric. Names get the prefix {@code braid_}, and labels are
 * given as alternating names and values.
 */
public final class SampleSet {
  private static final String PREFIX = "braid_";

  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final List<HistogramSnapshot> histograms = new ArrayList<>();

  public void addCounter(String name, String help, long value, String... labels) {
    counters
        .computeIfAbsent(name, key -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(Labels.of(labels))
                .value((double) value)
                .build());
  }

  public void addGauge(String name, String help, long value, String... labels) {
    gauges
        .computeIfAbsent(name, key -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(Labels.of(labels))
                .value((double) value)
                .build());
  }

  void addHistogram(String name, String help, ClassicHistogramBuckets buckets, double sum) {
    histograms.add(
        HistogramSnapshot.builder()
            .name(PREFIX + name)
            .help(help)
            .dataPoint(
                HistogramDataPointSnapshot.builder()
                    .classicHistogramBuckets(buckets)
                    .sum(sum)
                    .build())
            .build());
  }

  List<MetricSnapshot> listSnapshots() {
    List<MetricSnapshot> snapshots = new ArrayList<>(histograms);
    counters.values().forEach(counter -> snapshots.add(counter.build()));
    gauges.values().forEach(gauge -> snapshots.add(gauge.build()));
    return snapshots;
  }
}
