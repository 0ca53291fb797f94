package dev.braid.blackbox.check;

import java.time.Instant;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/** Delays from acknowledgement to publication, for each fault and for the time without faults. */
final class FreshnessTable {
  private static final String LINE_FORMAT = "%-13s %-17s %-17s %-17s %-17s %s";

  /** Counts delays by millisecond. Those beyond the last bucket affect only the maximum. */
  private static final class Histogram {
    private final int[] counts = new int[20_000];
    private long totalCount;
    private long maxMillis;

    void addDelay(long millis) {
      counts[(int) Math.min(millis, counts.length - 1)]++;
      totalCount++;
      maxMillis = Math.max(maxMillis, millis);
    }

    long getQuantileMillis(double quantile) {
      long remainingCount = (long) Math.ceil(totalCount * quantile);
      for (int millis = 0; millis < counts.length - 1; millis++) {
        remainingCount -= counts[millis];
        if (remainingCount <= 0) {
          return millis;
        }
      }
      return maxMillis;
    }

    String formatCell() {
      return totalCount == 0 ? "-" : getQuantileMillis(0.99) + " / " + maxMillis;
    }
  }

  private final List<FaultWindow> windows;
  private final IdentityHashMap<FaultWindow, List<Histogram>> histogramsByWindow =
      new IdentityHashMap<>();
  private final List<Histogram> normalHistograms = createHistograms();

  FreshnessTable(List<FaultWindow> windows) {
    this.windows = windows;
    windows.forEach(window -> histogramsByWindow.put(window, createHistograms()));
  }

  /** Adds a delay to each of {@code activeWindows}, or without any to the normal ones. */
  void addDelay(List<FaultWindow> activeWindows, boolean isOnPath, boolean isTopic, long micros) {
    int column = (isOnPath ? 2 : 0) + (isTopic ? 1 : 0);
    if (activeWindows.isEmpty()) {
      normalHistograms.get(column).addDelay(micros / 1000);
    }
    activeWindows.forEach(window -> getHistograms(window).get(column).addDelay(micros / 1000));
  }

  long getNormalMedianMicros(boolean isTopic) {
    return normalHistograms.get(isTopic ? 1 : 0).getQuantileMillis(0.5) * 1000;
  }

  List<String> formatLines() {
    List<String> lines = new ArrayList<>();
    lines.add(
        LINE_FORMAT.formatted(
            "p99 / max ms",
            "off path, HTTP",
            "off path, topic",
            "on path, HTTP",
            "on path, topic",
            "fault"));
    lines.add(formatLine("", normalHistograms, "none"));
    for (FaultWindow window : windows) {
      String startTime = Instant.ofEpochMilli(window.fault().startMs()).toString().substring(11);
      long durationMillis = window.fault().endMs() - window.fault().startMs();
      lines.add(
          formatLine(
              startTime,
              getHistograms(window),
              window.fault().name() + ", " + durationMillis + " ms"));
    }
    return lines;
  }

  private List<Histogram> getHistograms(FaultWindow window) {
    return Objects.requireNonNull(histogramsByWindow.get(window));
  }

  private static String formatLine(String startTime, List<Histogram> histograms, String name) {
    List<String> cells = histograms.stream().map(Histogram::formatCell).toList();
    return LINE_FORMAT.formatted(
        startTime, cells.get(0), cells.get(1), cells.get(2), cells.get(3), name);
  }

  private static List<Histogram> createHistograms() {
    return List.of(new Histogram(), new Histogram(), new Histogram(), new Histogram());
  }
}
