package dev.braid.benchmarks.fault;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.engine.BraidEngine;
import dev.braid.benchmarks.engine.Engine;
import dev.braid.cli.client.KeyPath;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The running system at the start of a fault.
 *
 * @param eventCounter returns the number of events written so far, probes included
 * @param hotPath the path of the hottest key
 * @param hold how long a fault that holds a task keeps it down
 * @param endNanos the end of the window, on {@link System#nanoTime}
 */
public record FaultContext(
    Engine engine,
    LongSupplier eventCounter,
    TaskSnapshot tasks,
    KeyPath hotPath,
    Duration hold,
    long endNanos) {

  /** Returns the cluster for a fault that only Braid has. */
  BenchmarkCluster cluster() {
    return ((BraidEngine) engine).getCluster();
  }

  void waitUntilWindowEnds() throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
  }
}
