package dev.braid.benchmarks.state;

import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code braid-benchmark rescale}. */
@Command(name = "rescale", description = "Gives a job with large state four times its tasks.")
public final class RescaleCommand extends StateCommand {
  @Option(names = "--kill-worker", description = "Kills a worker after the first split.")
  private boolean killsWorker;

  public RescaleCommand() {
    taskMegabytes = 750;
    aggregateCount = 8;
    hotPercent = 25;
    warmUp = Duration.ofSeconds(15);
    window = Duration.ofMinutes(5);
  }

  @Override
  Scenario.Failure getFailure() {
    return killsWorker ? Scenario.Failure.WORKER_DURING_RESCALE : Scenario.Failure.RESCALE;
  }
}
