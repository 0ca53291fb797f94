package dev.braid.simulation.scale;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.core.job.TaskKind;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code bin/braid-simulate-scale}. */
@Command(
    name = "braid-simulate-scale",
    description = "Simulates one large cluster, and prints what each node and each failure costs.",
    showDefaultValues = true,
    sortOptions = false)
public final class ScaleCommand implements Callable<Integer> {
  @Option(names = "--workers", description = "Number of workers, in racks of 15.")
  private int workerCount = 2000;

  @Option(names = "--sources", description = "Number of input partitions.")
  private int sourceCount = 1000;

  @Option(names = "--tasks", description = "Approximate number of tasks.")
  private int taskCount = 40_000;

  @Option(names = "--rate", description = "Events a second.")
  private int eventsPerSecond = 300_000;

  @Option(names = "--idle-seconds", description = "Duration of the phase without events.")
  private int idleSeconds = 4;

  @Option(names = "--load-seconds", description = "Duration of the load before the first failure.")
  private int loadSeconds = 4;

  @Option(names = "--no-failures", description = "End after the phase with load.")
  private boolean skipsFailures;

  @Option(names = "--cancel", description = "In the end, cancel the job and resume it.")
  private boolean cancelsJob;

  @Option(names = "--seed", description = "Seed of the run.")
  private long seed = 1;

  @Option(names = "--help", usageHelp = true, description = "Print this help.")
  boolean isHelpRequested;

  @CommandLine.Spec
  private CommandLine.Model.CommandSpec specification = CommandLine.Model.CommandSpec.create();

  private final PrintWriter output;

  ScaleCommand(PrintWriter output) {
    this.output = output;
  }

  public static void main(String[] arguments) {
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    System.exit(new CommandLine(new ScaleCommand(output)).execute(arguments));
  }

  @Override
  public Integer call() {
    ScaleSimulation simulation = new ScaleSimulation(createShape(), seed, output);
    output.printf(
        "%,d workers, %,d sources, %,d tasks, %,d events/s%n",
        workerCount, sourceCount, simulation.getTaskCount(), eventsPerSecond);
    runTimed(simulation::joinWorkers);
    long emptyHeapBytes = measureHeapBytes();
    runTimed(() -> simulation.startJob("job start"));
    simulation.runUnmeasured();
    runTimed(() -> simulation.runSteadyPhase("idle", idleSeconds * SECOND));
    output.printf(
        "  heap: %,d bytes for each worker, and %,d more for each task%n",
        emptyHeapBytes / workerCount,
        (measureHeapBytes() - emptyHeapBytes) / simulation.getTaskCount());
    simulation.startLoad();
    runTimed(() -> simulation.runSteadyPhase("load", loadSeconds * SECOND));
    if (!skipsFailures) {
      simulation.runUnmeasured();
      runTimed(() -> simulation.killWorker(TaskKind.AGGREGATE));
      runTimed(() -> simulation.killWorker(TaskKind.SOURCE));
      runTimed(simulation::loseRack);
    }
    simulation.finishLoad();
    if (cancelsJob) {
      runTimed(simulation::cancelJob);
      runTimed(() -> simulation.startJob("resumption"));
    }
    return 0;
  }

  private ScaleShape createShape() {
    try {
      return new ScaleShape(workerCount, sourceCount, taskCount, eventsPerSecond);
    } catch (IllegalArgumentException invalid) {
      throw new CommandLine.ParameterException(specification.commandLine(), invalid.getMessage());
    }
  }

  /** The whole cluster runs on this thread, so its CPU time bounds the sum of all nodes' logic. */
  private void runTimed(Runnable phase) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    phase.run();
    long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    output.printf(
        Locale.ROOT, "  CPU time of the simulation: %.1f s%n", (double) cpuNanos / SECOND);
  }

  private static long measureHeapBytes() {
    MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
    memory.gc();
    return memory.getHeapMemoryUsage().getUsed();
  }
}
