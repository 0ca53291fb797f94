package dev.braid.benchmarks.freshness;

import dev.braid.benchmarks.probe.Inclusion;
import dev.braid.benchmarks.probe.ProbeKeys;
import dev.braid.cli.output.Table;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns a run's inclusions into a table of details and the summary's lines. */
record FreshnessReport(ProbeKeys keys, PathIndex paths, Map<Channel, List<Inclusion>> inclusions) {
  /** Prints the details, and returns the summary's lines. The first window is the steady one. */
  List<String> reportWindows(List<Window> windows, PrintWriter output) {
    Table table = new Table("WINDOW", "PROBES", "COUNT", "P50_MS", "P99_MS", "MAX_MS");
    List<String> lines = new ArrayList<>();
    for (Window window : windows) {
      for (WindowFreshness freshness : computeFreshness(window)) {
        addRow(table, freshness, "on path", freshness.onPath());
        addRow(table, freshness, "off path", freshness.offPath());
        addRow(table, freshness, "hottest key", freshness.hotKey());
        lines.add(
            window.equals(windows.get(0))
                ? freshness.formatSteadyLine()
                : freshness.formatFaultLine());
      }
      if (!window.details().isEmpty()) {
        lines.add(window.name() + " " + window.details());
      }
    }
    table.print(output);
    return lines;
  }

  /** Returns the time series of the cold probes around each fault. */
  List<String> formatSeriesRows(List<Window> windows) {
    List<Inclusion> coldInclusions =
        inclusions.getOrDefault(Channel.TOPIC, List.of()).stream()
            .filter(inclusion -> !keys.isHot(inclusion.probe()))
            .toList();
    return windows.stream()
        .skip(1)
        .flatMap(
            window ->
                FreshnessSeries.formatRows(
                    window,
                    coldInclusions,
                    inclusion -> paths.isOnPath(inclusion, window.affectedTasks(), Channel.TOPIC))
                    .stream())
        .toList();
  }

  private List<WindowFreshness> computeFreshness(Window window) {
    Set<String> affectedTasks = window.affectedTasks();
    return Arrays.stream(Channel.values())
        .filter(inclusions::containsKey)
        .map(
            channel ->
                WindowFreshness.computeFreshness(
                    window,
                    channel,
                    paths.getShareOnPath(affectedTasks, channel),
                    inclusions.getOrDefault(channel, List.of()),
                    inclusion -> keys.isHot(inclusion.probe()),
                    inclusion -> paths.isOnPath(inclusion, affectedTasks, channel)))
        .toList();
  }

  private static void addRow(
      Table table, WindowFreshness freshness, String group, Percentiles percentiles) {
    if (percentiles.count() > 0) {
      table.addRow(
          freshness.formatLabel(),
          group,
          percentiles.count(),
          percentiles.p50Millis(),
          percentiles.p99Millis(),
          percentiles.maxMillis());
    }
  }
}
