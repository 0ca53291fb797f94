package dev.braid.benchmarks.scale;

import dev.braid.cli.Braid;
import picocli.CommandLine.Command;

/** The command behind {@code bin/braid-scale}. */
@Command(
    name = "braid-scale",
    description =
        "Loads and measures a running cluster. scripts/scale-run calls it on each machine.",
    subcommands = {
      SubmitCommand.class,
      SeedCommand.class,
      ProduceCommand.class,
      MeasureCommand.class,
      VerifyCommand.class,
      DrainCommand.class,
      DeleteCommand.class
    })
public final class ScaleBenchmark {
  private ScaleBenchmark() {}

  public static void main(String[] arguments) {
    System.exit(Braid.executeCommand(new ScaleBenchmark(), arguments));
  }
}
