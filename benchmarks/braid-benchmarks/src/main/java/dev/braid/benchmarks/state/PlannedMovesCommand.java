package dev.braid.benchmarks.state;

import java.time.Duration;
import picocli.CommandLine.Command;

/** {@code braid-benchmark planned-moves}. */
@Command(
    name = "planned-moves",
    description = "Drains a worker with large state, restarts it, and waits for its share.")
public final class PlannedMovesCommand extends StateCommand {
  public PlannedMovesCommand() {
    taskMegabytes = 750;
    warmUp = Duration.ofSeconds(15);
    window = Duration.ofMinutes(2);
  }

  @Override
  Scenario.Failure getFailure() {
    return Scenario.Failure.PLANNED_MOVES;
  }
}
