package dev.braid.benchmarks.state;

import picocli.CommandLine.Command;

/** {@code braid-benchmark recovery}. */
@Command(name = "recovery", description = "Kills a worker whose aggregate task has large state.")
public final class RecoveryCommand extends StateCommand {
  public RecoveryCommand() {
    taskMegabytes = 750;
  }

  @Override
  Scenario.Failure getFailure() {
    return Scenario.Failure.WORKER;
  }
}
