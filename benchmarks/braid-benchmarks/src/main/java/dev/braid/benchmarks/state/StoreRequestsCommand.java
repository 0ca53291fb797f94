package dev.braid.benchmarks.state;

import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code braid-benchmark store-requests}. */
@Command(
    name = "store-requests",
    description = "Counts the object store's requests at 75 events a second and task.")
public final class StoreRequestsCommand extends StateCommand {
  public StoreRequestsCommand() {
    taskMegabytes = 4;
    aggregateCount = 160;
    rate = 75 * aggregateCount;
    partitionCount = 4;
    heapMebibytes = 1024;
    warmUp = Duration.ofMinutes(3);
    window = Duration.ofMinutes(10);
  }

  @Override
  Scenario.Failure getFailure() {
    return Scenario.Failure.NONE;
  }
}
