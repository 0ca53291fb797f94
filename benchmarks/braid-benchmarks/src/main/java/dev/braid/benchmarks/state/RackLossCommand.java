package dev.braid.benchmarks.state;

import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code braid-benchmark rack-loss}. */
@Command(name = "rack-loss", description = "Kills a rack with 300 aggregate tasks.")
public final class RackLossCommand extends StateCommand {
  @Option(names = "--second-rack", description = "Kills another rack 8 s later.")
  private boolean losesSecondRack;

  public RackLossCommand() {
    taskMegabytes = 16;
    aggregateCount = 1_200;
    rate = 75 * aggregateCount;
    partitionCount = 32;
    workerCount = 8;
    heapMebibytes = 2048;
    storeMegabytesPerSecond = 200;
    engineCoreCount = 12;
    warmUp = Duration.ofSeconds(40);
    window = Duration.ofSeconds(90);
  }

  @Override
  Scenario.Failure getFailure() {
    return losesSecondRack ? Scenario.Failure.TWO_RACKS : Scenario.Failure.RACK;
  }
}
