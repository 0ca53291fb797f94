package dev.braid.benchmarks.plot;

import dev.braid.benchmarks.freshness.FreshnessSeries;
import dev.braid.cli.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

/** {@code braid-benchmark plot}. */
@Command(name = "plot", description = "Draws the first fault of a file from --series as SVG.")
public final class PlotCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "CSV")
  private Path seriesFile;

  @Parameters(index = "1", paramLabel = "SVG")
  private Path plotFile;

  @Override
  public Integer call() throws IOException {
    List<SeriesPoint> points =
        Files.readAllLines(seriesFile).stream()
            .filter(line -> !line.equals(FreshnessSeries.HEADER))
            .map(SeriesPoint::parseRow)
            .toList();
    if (points.isEmpty()) {
      throw new CommandException(seriesFile + " has no rows: its run needs a fault");
    }
    String fault = points.get(0).fault();
    Files.writeString(
        plotFile,
        new FreshnessPlot(points.stream().filter(point -> point.fault().equals(fault)).toList())
            .drawSvg());
    return ExitCode.OK;
  }
}
