package dev.braid.server.runtime;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Reports an event loop that is stuck in one call. Heartbeats have their own thread, so a worker
 * with a hung loop would otherwise keep its lease and its tasks forever. It counts its own checks
 * and not time, so a pause of the whole process is no failure. Nor is a backlog or a lack of CPU
 * time, which a new JVM would only make worse.
 */
public final class Watchdog implements AutoCloseable {
  /** A thread that gets little CPU time has up to this many times as many checks. */
  private static final int MAX_STARVATION_FACTOR = 4;

  private final PeriodicThread scheduler;
  private final Duration checkInterval;
  private final int maxMissedChecks;
  private final Consumer<Throwable> onHang;

  /** {@code onHang} gets an exception with the stack trace of the hung thread. */
  public Watchdog(
      String name, Duration checkInterval, int maxMissedChecks, Consumer<Throwable> onHang) {
    this.scheduler = new PeriodicThread(name);
    this.checkInterval = checkInterval;
    this.maxMissedChecks = maxMissedChecks;
    this.onHang = onHang;
  }

  public void watchLoop(EventLoop loop) {
    scheduler.repeatAction(checkInterval, new LoopWatch(loop)::checkLoop);
  }

  @Override
  public void close() {
    scheduler.close();
  }

  /**
   * Returns how much a missed check counts. A thread that used no CPU time is blocked, not starved.
   */
  static double computeCheckWeight(long cpuNanos, long intervalNanos) {
    return cpuNanos == 0
        ? 1
        : Math.min(1, Math.max(1.0 / MAX_STARVATION_FACTOR, 2.0 * cpuNanos / intervalNanos));
  }

  private final class LoopWatch {
    private final EventLoop loop;
    private long iterationCount = -1;
    private long cpuNanos;
    private int missedCount;
    private double missedWeight;

    LoopWatch(EventLoop loop) {
      this.loop = loop;
    }

    void checkLoop() {
      if (loop.isClosed() || loop.getIterationCount() != iterationCount) {
        iterationCount = loop.getIterationCount();
        missedCount = 0;
        missedWeight = 0;
        // An idle loop would sleep through the next check.
        loop.execute(() -> {});
      } else if (missedWeight < maxMissedChecks) {
        missedCount++;
        missedWeight += computeCheckWeight(measureCpuNanos(), checkInterval.toNanos());
        if (missedWeight >= maxMissedChecks) {
          onHang.accept(
              new HungLoopException(loop.getThread(), checkInterval.toMillis() * missedCount));
        }
      }
    }

    /** Returns the CPU time since the previous call, or 0 if the thread sleeps or waits. */
    private long measureCpuNanos() {
      long previousNanos = cpuNanos;
      cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(loop.getThread().getId());
      return loop.getThread().getState() == Thread.State.RUNNABLE ? cpuNanos - previousNanos : 0;
    }
  }
}
