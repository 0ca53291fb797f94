package dev.braid.benchmarks.freshness;

import dev.braid.benchmarks.engine.BraidEngine;
import dev.braid.benchmarks.engine.Engine;
import dev.braid.benchmarks.fault.Fault;
import dev.braid.benchmarks.fault.FaultContext;
import dev.braid.benchmarks.fault.FaultOutcome;
import dev.braid.benchmarks.storage.StoreProxy;
import dev.braid.benchmarks.storage.StoreRequest;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.KeyPath;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Runs the steady window and then each fault, while the load is running.
 *
 * @param hasIncludedProbesBefore tests whether all probes before a {@link System#nanoTime} have
 *     rows
 */
record FaultSequence(
    Engine engine,
    FreshnessOptions options,
    KeyPath hotPath,
    LongSupplier eventCounter,
    LongPredicate hasIncludedProbesBefore,
    PrintWriter output) {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(1);

  private static final Duration MIN_WINDOW_GAP = Duration.ofSeconds(1);

  List<Window> runWindows() throws IOException, InterruptedException {
    List<Window> windows = new ArrayList<>(List.of(runSteadyWindow()));
    for (Fault fault : options.faults()) {
      waitUntilProbesAreIncluded(windows.get(windows.size() - 1));
      windows.add(runFault(fault));
    }
    return windows;
  }

  /** Keeps the delay that a fault causes out of the window before it. */
  private void waitUntilProbesAreIncluded(Window window) throws InterruptedException {
    Thread.sleep(MIN_WINDOW_GAP.toMillis());
    if (!new Deadline(RECOVERY_TIMEOUT)
        .waitUntil(() -> hasIncludedProbesBefore.test(window.endNanos()))) {
      throw new CommandException(
          "probes of the window %s have no row %d s after its end"
              .formatted(window.name(), RECOVERY_TIMEOUT.toSeconds()));
    }
  }

  private Window runSteadyWindow() throws InterruptedException {
    output.println("steady");
    TaskSnapshot before = engine.readTasks();
    Duration startCpuTime = readCpuTime();
    long startNanos = System.nanoTime();
    Thread.sleep(options.steadyWindow().toMillis());
    long endNanos = System.nanoTime();
    double coreCount =
        (double) readCpuTime().minus(startCpuTime).toNanos() / (endNanos - startNanos);
    return new Window(
        "steady",
        startNanos,
        endNanos,
        Set.of(),
        countOtherRestarts(Set.of(), before),
        String.format(
                Locale.ROOT, "engine_cores_used=%.2f tasks=%d", coreCount, before.tasks().size())
            + describeStoreWrites(startNanos, endNanos));
  }

  private String describeStoreWrites(long startNanos, long endNanos) {
    StoreProxy proxy =
        engine instanceof BraidEngine braid ? braid.getCluster().getStoreProxy() : null;
    if (proxy == null) {
      return "";
    }
    LongSummaryStatistics writes =
        proxy.listRequests().stream()
            .filter(request -> request.method().equals("PUT"))
            .filter(put -> put.endNanos() - startNanos >= 0 && put.endNanos() - endNanos < 0)
            .mapToLong(StoreRequest::requestBytes)
            .summaryStatistics();
    double seconds = (endNanos - startNanos) / 1e9;
    return String.format(
        Locale.ROOT,
        " puts_per_s=%.1f put_mb_per_s=%.1f",
        writes.getCount() / seconds,
        writes.getSum() / 1e6 / seconds);
  }

  private Window runFault(Fault fault) throws IOException, InterruptedException {
    output.println(fault.getName());
    TaskSnapshot before = engine.readTasks();
    long startNanos = System.nanoTime();
    long endNanos = startNanos + options.getWindow(fault).toNanos();
    FaultOutcome outcome =
        fault.injectFault(
            new FaultContext(engine, eventCounter, before, hotPath, options.hold(), endNanos));
    Set<String> failedTasks = outcome.failedTasks();
    output.println("  failed tasks: " + failedTasks);
    if (!new Deadline(RECOVERY_TIMEOUT)
        .waitUntil(() -> engine.readTasks().hasRecovered(failedTasks, before))) {
      throw new CommandException(
          "the job has not recovered from %s %d s after its window; these tasks do not run: %s"
              .formatted(
                  fault.getName(),
                  RECOVERY_TIMEOUT.toSeconds(),
                  engine.readTasks().tasks().stream().filter(task -> !task.isRunning()).toList()));
    }
    return new Window(
        fault.getName(),
        startNanos,
        endNanos,
        outcome.affectedTasks(),
        countOtherRestarts(failedTasks, before),
        outcome.details());
  }

  private int countOtherRestarts(Set<String> failedTasks, TaskSnapshot before) {
    Set<String> otherTasks = new LinkedHashSet<>(engine.readTasks().listRestartedTasks(before));
    otherTasks.removeAll(failedTasks);
    if (!otherTasks.isEmpty()) {
      output.println("  other tasks that restarted: " + otherTasks);
    }
    return otherTasks.size();
  }

  private Duration readCpuTime() {
    return engine.readCpuTimes().values().stream().reduce(Duration.ZERO, Duration::plus);
  }
}
