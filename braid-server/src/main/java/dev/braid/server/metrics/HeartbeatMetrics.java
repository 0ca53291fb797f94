package dev.braid.server.metrics;

import dev.braid.core.coordinator.liveness.GapHistogram;
import dev.braid.core.coordinator.liveness.HeartbeatStatistics;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The metrics of one coordinator's failure detection. */
public record HeartbeatMetrics(HeartbeatStatistics statistics) implements Consumer<SampleSet> {
  @Override
  public void accept(SampleSet samples) {
    GapHistogram.Snapshot gaps = statistics.gaps();
    samples.addHistogram(
        "heartbeat_gap_seconds",
        "Time from a worker's heartbeat to its next one, or to its return after a revocation.",
        ClassicHistogramBuckets.of(gaps.upperBoundSeconds(), gaps.bucketCounts()),
        gaps.sumSeconds());
    List<Long> timeouts = statistics.timeoutNanos();
    if (!timeouts.isEmpty()) {
      addTimeout(samples, "median", timeouts.get(timeouts.size() / 2));
      addTimeout(samples, "max", timeouts.get(timeouts.size() - 1));
    }
  }

  private static void addTimeout(SampleSet samples, String statistic, long timeoutNanos) {
    samples.addGauge(
        "suspicion_timeout_milliseconds",
        "Silence after which a worker is suspected, over all workers.",
        TimeUnit.NANOSECONDS.toMillis(timeoutNanos),
        "statistic",
        statistic);
  }
}
