package dev.braid.benchmarks.state;

import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code braid-benchmark large-state}. */
@Command(name = "large-state", description = "Runs workers whose state is four times their heap.")
public final class LargeStateCommand extends StateCommand {
  public LargeStateCommand() {
    workerCount = 2;
    heapMebibytes = 512;
    taskMegabytes = 1_080;
    rate = 50_000;
    warmUp = Duration.ofSeconds(15);
  }

  @Override
  Scenario.Failure getFailure() {
    return Scenario.Failure.NONE;
  }
}
