package dev.braid.blackbox;

import dev.braid.blackbox.check.Report;
import dev.braid.blackbox.history.HistoryFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "check", description = "Checks a recorded history against the promises.")
final class CheckCommand implements Callable<Integer> {
  @Parameters(paramLabel = "HISTORY", description = "The history's directory.")
  private Path historyDirectory = Path.of("");

  @Option(names = "--faults", paramLabel = "FILE", description = "Further faults, as JSON Lines.")
  private List<Path> faultFiles = List.of();

  @Option(
      names = "--clock-error",
      defaultValue = "0ms",
      description = "The largest difference of a worker's wall clock from the recorder's.")
  private Duration clockError;

  @Override
  public Integer call() throws IOException {
    Report report =
        Report.checkHistory(HistoryFiles.readHistory(historyDirectory, faultFiles), clockError);
    System.out.print(report.formatText());
    return report.getExitCode();
  }
}
