package dev.braid.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ScaleCommandTest {
  private final StringWriter output = new StringWriter();

  @Test
  void everyEventIsPublishedOnceThroughTwoKillsAndARackLoss() {
    assertThat(runCommand("--workers=30", "--sources=3", "--tasks=300", "--rate=1000")).isZero();
    assertThat(output.toString())
        .contains("silent loss of a rack", "events are in the result topics exactly once");
  }

  @Test
  void clusterWithoutASecondRackIsRefused() {
    assertThat(runCommand("--workers=29")).isEqualTo(CommandLine.ExitCode.USAGE);
    assertThat(output.toString()).contains("workerCount (29) must be at least 30");
  }

  private int runCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return new CommandLine(new ScaleCommand(writer)).setErr(writer).execute(arguments);
  }
}
