package dev.braid.benchmarks.plot;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/** One panel for each engine, side by side on the same axes, with a line for each group. */
final class FreshnessPlot {
  private static final int PANEL_WIDTH = 250;
  private static final int PANEL_HEIGHT = 240;
  private static final int PANEL_GAP = 24;
  private static final int LEFT_MARGIN = 56;
  private static final int TOP_MARGIN = 60;
  private static final int BOTTOM_MARGIN = 48;
  private static final int MAX_TICK_COUNT = 8;
  private static final String ON_PATH_COLOR = "#d55e00";
  private static final String OFF_PATH_COLOR = "#0072b2";
  private static final String GRID_COLOR = "#e2e2e2";

  private final List<SeriesPoint> points;
  private final IntSummaryStatistics timesMillis;
  private final int freshnessTickSeconds;
  private final int maxFreshnessSeconds;
  private final StringBuilder svg = new StringBuilder();

  /** {@code points} are of one fault, and each engine's are in the order of their times. */
  FreshnessPlot(List<SeriesPoint> points) {
    this.points = points;
    timesMillis = points.stream().mapToInt(SeriesPoint::timeMillis).summaryStatistics();
    int maxMillis =
        points.stream()
            .mapToInt(point -> Math.max(point.onPathMillis(), point.offPathMillis()))
            .max()
            .orElseThrow();
    freshnessTickSeconds = selectTickSeconds(maxMillis);
    maxFreshnessSeconds = (maxMillis / 1_000 / freshnessTickSeconds + 1) * freshnessTickSeconds;
  }

  String drawSvg() {
    List<String> engines = points.stream().map(SeriesPoint::engine).distinct().toList();
    int width = LEFT_MARGIN + engines.size() * (PANEL_WIDTH + PANEL_GAP);
    int height = TOP_MARGIN + PANEL_HEIGHT + BOTTOM_MARGIN;
    appendElement(
        "<svg xmlns='http://www.w3.org/2000/svg' width='%d' height='%d' font-family='sans-serif'"
            + " font-size='12' text-anchor='middle'>",
        width, height);
    appendElement("<rect width='%d' height='%d' fill='white'/>", width, height);
    drawLegendEntry(LEFT_MARGIN, ON_PATH_COLOR, "on the failed tasks' path");
    drawLegendEntry(LEFT_MARGIN + 200, OFF_PATH_COLOR, "off the path");
    appendElement(
        "<text transform='translate(16 %d) rotate(-90)'>Worst freshness in the topic (s)</text>",
        TOP_MARGIN + PANEL_HEIGHT / 2);
    appendElement(
        "<text x='%d' y='%d'>Time of the event, from %s (s)</text>",
        (LEFT_MARGIN + width - PANEL_GAP) / 2, height - 10, points.get(0).fault());
    for (int index = 0; index < engines.size(); index++) {
      appendElement(
          "<g transform='translate(%d %d)'>",
          LEFT_MARGIN + index * (PANEL_WIDTH + PANEL_GAP), TOP_MARGIN);
      drawAxes(index == 0);
      drawEngine(engines.get(index));
      appendElement("</g>");
    }
    appendElement("</svg>");
    return svg.toString();
  }

  private void drawLegendEntry(int x, String color, String label) {
    appendElement("<path d='M%d 16h24' stroke='%s' stroke-width='2'/>", x, color);
    appendElement("<text x='%d' y='20' text-anchor='start'>%s</text>", x + 30, label);
  }

  private void drawAxes(boolean hasFreshnessLabels) {
    for (int seconds = 0; seconds <= maxFreshnessSeconds; seconds += freshnessTickSeconds) {
      double y = computeY(seconds * 1_000);
      appendElement("<path d='M0 %.1fh%d' stroke='%s'/>", y, PANEL_WIDTH, GRID_COLOR);
      if (hasFreshnessLabels) {
        appendElement("<text x='-8' y='%.1f' text-anchor='end'>%d</text>", y + 4, seconds);
      }
    }
    int stepMillis = 1_000 * selectTickSeconds(timesMillis.getMax() - timesMillis.getMin());
    for (int millis = timesMillis.getMin() / stepMillis * stepMillis;
        millis <= timesMillis.getMax();
        millis += stepMillis) {
      double x = computeX(millis);
      appendElement(
          "<path d='M%.1f 0v%d' stroke='%s'/>", x, PANEL_HEIGHT, millis == 0 ? "gray" : GRID_COLOR);
      appendElement("<text x='%.1f' y='%d'>%d</text>", x, PANEL_HEIGHT + 16, millis / 1_000);
    }
  }

  private void drawEngine(String engine) {
    appendElement("<text x='%d' y='-10' font-weight='bold'>%s</text>", PANEL_WIDTH / 2, engine);
    drawLine(engine, SeriesPoint::onPathMillis, ON_PATH_COLOR, 3);
    drawLine(engine, SeriesPoint::offPathMillis, OFF_PATH_COLOR, 1.5);
  }

  private void drawLine(
      String engine, ToIntFunction<SeriesPoint> freshnessMillis, String color, double lineWidth) {
    String coordinates =
        points.stream()
            .filter(point -> point.engine().equals(engine) && freshnessMillis.applyAsInt(point) > 0)
            .map(
                point ->
                    String.format(
                        Locale.ROOT,
                        "%.1f,%.1f",
                        computeX(point.timeMillis()),
                        computeY(freshnessMillis.applyAsInt(point))))
            .collect(Collectors.joining(" "));
    appendElement(
        "<polyline points='%s' fill='none' stroke='%s' stroke-width='%.1f'"
            + " stroke-linejoin='round'/>",
        coordinates, color, lineWidth);
  }

  private double computeX(int timeMillis) {
    return (double) PANEL_WIDTH
        * (timeMillis - timesMillis.getMin())
        / Math.max(1, timesMillis.getMax() - timesMillis.getMin());
  }

  private double computeY(int freshnessMillis) {
    return PANEL_HEIGHT * (1 - freshnessMillis / (1_000.0 * maxFreshnessSeconds));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void appendElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }

  /** Returns 1, 2 or 5 times a power of ten. */
  private static int selectTickSeconds(int rangeMillis) {
    for (int power = 1; ; power *= 10) {
      for (int factor : List.of(1, 2, 5)) {
        if (rangeMillis / 1_000 < factor * power * MAX_TICK_COUNT) {
          return factor * power;
        }
      }
    }
  }
}
