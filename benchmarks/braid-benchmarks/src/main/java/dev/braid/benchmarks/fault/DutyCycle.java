package dev.braid.benchmarks.fault;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import java.time.Duration;

/** Makes a worker slow but not silent, by pausing it again and again for less than its lease. */
record DutyCycle(Thread thread) {
  private static final Duration PAUSE = Duration.ofMillis(300);
  private static final Duration RUN = Duration.ofMillis(100);

  /** Slows {@code worker} until {@code endNanos}, on {@link System#nanoTime}. */
  static DutyCycle startDutyCycle(BenchmarkCluster cluster, String worker, long endNanos) {
    Thread thread = new Thread(() -> runCycles(cluster, worker, endNanos), "duty-cycle");
    thread.start();
    return new DutyCycle(thread);
  }

  /** Returns once the worker runs without pauses. */
  void stopDutyCycle() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private static void runCycles(BenchmarkCluster cluster, String worker, long endNanos) {
    try {
      while (endNanos - System.nanoTime() > PAUSE.toNanos()) {
        cluster.pauseNode(worker);
        Thread.sleep(PAUSE.toMillis());
        cluster.resumeNodeUnlisted(worker);
        Thread.sleep(RUN.toMillis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      cluster.resumeNode(worker);
    }
  }
}
