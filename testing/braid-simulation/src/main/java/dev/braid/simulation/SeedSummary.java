package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.simulation.runtime.Coverage;
import java.io.PrintWriter;

/** The totals of many seeds. It is thread-safe, and the order of the runs does not matter. */
final class SeedSummary {
  private final Coverage totals = new Coverage();
  private final Coverage seedsByPath = new Coverage();
  private final Coverage seedsByChecker = new Coverage();
  private long seedCount;
  private long simulatedNanos;
  private long combinedHash;

  /** Adds {@code run}, and returns the number of violations so far. */
  synchronized long addRun(SeedRun run) {
    seedCount++;
    simulatedNanos += run.simulatedNanos();
    combinedHash += run.traceHash();
    run.coverage().getCounts().forEach(totals::countPath);
    run.coverage().getCounts().keySet().forEach(seedsByPath::countPath);
    if (run.violation() != null) {
      seedsByChecker.countPath(run.violation().getChecker());
    }
    return countViolations();
  }

  synchronized long countViolations() {
    return seedsByChecker.getCounts().values().stream().mapToLong(Long::longValue).sum();
  }

  synchronized void printSummary(PrintWriter output) {
    output.printf("%-55s %10s %14s%n", "path", "seeds", "total");
    totals
        .getCounts()
        .forEach(
            (path, total) ->
                output.printf("%-55s %10d %14d%n", path, seedsByPath.getCount(path), total));
    output.printf(
        "%d of %d seeds failed %s; %d simulated seconds; trace hash %016x%n",
        countViolations(),
        seedCount,
        seedsByChecker.getCounts(),
        simulatedNanos / SECOND,
        combinedHash);
  }
}
