package dev.braid.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
  void cancellationSpreadsItsWritesAndTheJobResumes() {
    assertThat(
            runCommand(
                "--workers=30",
                "--sources=2",
                "--tasks=1500",
                "--rate=100",
                "--idle-seconds=1",
                "--load-seconds=1",
                "--no-failures",
                "--cancel"))
        .as("%s", output)
        .isZero();

    Matcher rates =
        Pattern.compile(
                "cancellation: .*?writes mean \\S+ max (\\d+).*resumption: ", Pattern.DOTALL)
            .matcher(output.toString());
    assertThat(rates.find()).as("%s", output).isTrue();
    assertThat(Integer.parseInt(rates.group(1))).isBetween(1000, 2000);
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
