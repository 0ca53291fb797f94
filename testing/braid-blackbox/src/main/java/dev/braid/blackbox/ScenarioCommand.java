package dev.braid.blackbox;

import dev.braid.blackbox.check.Report;
import dev.braid.blackbox.scenario.LocalRun;
import dev.braid.blackbox.scenario.Scenario;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "scenario", description = "Checks named scenarios, each on a new local cluster.")
final class ScenarioCommand implements Callable<Integer> {
  @Mixin private LoadOptions load;

  @Parameters(
      paramLabel = "NAME",
      description = "Some of ${COMPLETION-CANDIDATES}. The default is all.")
  private List<Scenario> scenarios = List.of();

  @Override
  public Integer call() throws Exception {
    Path directory = load.createOutputDirectory();
    int exitCode = 0;
    for (Scenario scenario : scenarios.isEmpty() ? List.of(Scenario.values()) : scenarios) {
      Report report =
          LocalRun.executeRun(
              "scenario " + scenario,
              load.createRunSettings(scenario.getClusterSettings()),
              directory.resolve(scenario.toString()),
              scenario::runScript);
      System.out.print(report.formatText());
      exitCode = exitCode == 0 || !report.isSafe() ? report.getExitCode() : exitCode;
    }
    return exitCode;
  }
}
