package dev.braid.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintWriter;
import java.util.Collections;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code bin/braid-simulate}. */
@Command(
    name = "braid-simulate",
    description = "Runs a range of seeds on all cores, or replays one seed with its trace.",
    sortOptions = false)
public final class SimulateCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_VIOLATIONS = 100;

  @Option(names = "--seeds", description = "Number of seeds to run (default: ${DEFAULT-VALUE}).")
  private long seedCount = 1000;

  @Option(names = "--first-seed", description = "First seed (default: ${DEFAULT-VALUE}).")
  private long firstSeed = 1;

  @Option(names = "--threads", description = "Number of threads (default: one for each core).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--replay",
      paramLabel = "SEED",
      description = "Run one seed and print its trace.")
  private @Nullable Long replaySeed;

  @Option(
      names = "--details",
      description = "With --replay: print messages, requests and rows too.")
  private boolean includesDetails;

  @Option(names = "--help", usageHelp = true, description = "Print this help.")
  boolean isHelpRequested;

  private final PrintWriter output;

  SimulateCommand(PrintWriter output) {
    this.output = output;
  }

  public static void main(String[] arguments) {
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    System.exit(new CommandLine(new SimulateCommand(output)).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (seedCount < 1 || threadCount < 1) {
      throw new CommandLine.ParameterException(
          new CommandLine(this),
          "--seeds is %d and --threads is %d, but both must be positive"
              .formatted(seedCount, threadCount));
    }
    return (replaySeed != null ? replaySeed(replaySeed) : runSeeds()) ? 0 : 1;
  }

  private boolean replaySeed(long seed) {
    // The tasks' own log has the stack trace of an exception that ended an epoch.
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "warn");
    SeedRun run = SeedRun.runSeed(seed, output::println, includesDetails);
    if (run.violation() != null) {
      run.violation().printStackTrace(output);
      output.println(run.describeViolations());
    }
    output.printf(
        "seed %d %s, trace hash %016x%n",
        seed, run.violation() == null ? "passed" : "failed", run.traceHash());
    return run.violation() == null;
  }

  private boolean runSeeds() throws InterruptedException, ExecutionException {
    SeedSummary summary = new SeedSummary();
    long startNanos = System.nanoTime();
    AtomicLong nextIndex = new AtomicLong();
    Callable<Boolean> runner =
        () -> {
          for (long index = nextIndex.getAndIncrement();
              index < seedCount;
              index = nextIndex.getAndIncrement()) {
            SeedRun run = SeedRun.runSeed(firstSeed + index);
            if (summary.addRun(run) <= MAX_PRINTED_VIOLATIONS && run.violation() != null) {
              output.println("seed " + run.seed() + ": " + run.describeViolations());
            }
          }
          return true;
        };
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      for (Future<Boolean> result : executor.invokeAll(Collections.nCopies(threadCount, runner))) {
        result.get();
      }
    } finally {
      executor.shutdown();
    }
    summary.printSummary(output);
    output.printf(
        Locale.ROOT, "%.1f s on %d threads%n", (System.nanoTime() - startNanos) / 1e9, threadCount);
    return summary.countViolations() == 0;
  }
}
