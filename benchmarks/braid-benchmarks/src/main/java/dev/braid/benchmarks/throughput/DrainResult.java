package dev.braid.benchmarks.throughput;

import dev.braid.cli.pollenfeed.Verification;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** One job's drain of the input, from its submission until its last row was committed. */
record DrainResult(
    ProgressSample start, ProgressSample end, int writersPerPartition, Verification verification) {
  String formatLine(String label) {
    List<Double> processSeconds =
        end.engineCpuTimes().entrySet().stream()
            .map(
                process ->
                    convertToSeconds(
                        process
                            .getValue()
                            .minus(
                                start
                                    .engineCpuTimes()
                                    .getOrDefault(process.getKey(), Duration.ZERO))))
            .toList();
    double engineSeconds = processSeconds.stream().mapToDouble(Double::doubleValue).sum();
    double seconds = (end.timeNanos() - start.timeNanos()) / 1e9;
    return String.format(
        Locale.ROOT,
        "%s events_per_cpu_s=%.0f events_per_s=%.0f wall_s=%.1f commits=%.1f rows=%d"
            + " broker_cpu_s=%.1f engine_cpu_s=%.1f process_cpu_s=%s",
        label,
        verification.eventCount() / engineSeconds,
        verification.eventCount() / seconds,
        seconds,
        countMarkersPerPartition() / writersPerPartition,
        verification.topicRowCount(),
        convertToSeconds(end.brokerCpuTime().minus(start.brokerCpuTime())),
        engineSeconds,
        processSeconds.stream()
            .map(value -> String.format(Locale.ROOT, "%.1f", value))
            .collect(Collectors.joining(",")));
  }

  /** Every offset of a result partition that is not a row is a transaction's marker. */
  private double countMarkersPerPartition() {
    long offsetCount = end.stableOffsets().values().stream().mapToLong(Long::longValue).sum();
    return (double) (offsetCount - verification.topicRowCount()) / end.stableOffsets().size();
  }

  private static double convertToSeconds(Duration duration) {
    return duration.toNanos() / 1e9;
  }
}
