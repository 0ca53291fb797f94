package dev.braid.server.runtime;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Reports an event loop or a function that is stuck in one call. Heartbeats have their own thread,
 * so a worker with a hung loop would otherwise keep its lease and its tasks forever. It counts its
 * own checks and not time, so a pause of the whole process is no failure. Nor is a backlog or a
 * lack of CPU time, which a new JVM would only make worse.
 */
public final class Watchdog implements AutoCloseable {
  /** A thread that gets little CPU time has up to this many times as many checks. */
  private static final int MAX_STARVATION_FACTOR = 4;

  /** The call number of a thread that is in no watched call. */
  static final long IDLE = -1;

  private final List<ThreadWatch> watches = new CopyOnWriteArrayList<>();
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
    scheduler.repeatAction(checkInterval, this::checkThreads);
  }

  public void watchLoop(EventLoop loop) {
    watchThread(
        loop.getThread(),
        "event loop " + loop.getThread().getName() + " has not run its inbox",
        () -> {
          long iterationCount = loop.getIterationCount();
          // An idle loop would sleep through the next check.
          loop.execute(() -> {});
          return loop.isClosed() ? IDLE : iterationCount;
        });
  }

  /** Reports {@code symptom} if {@code callNumber} keeps one value other than {@link #IDLE}. */
  void watchThread(Thread thread, String symptom, LongSupplier callNumber) {
    watches.add(new ThreadWatch(thread, symptom, callNumber));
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

  private void checkThreads() {
    watches.removeIf(watch -> !watch.thread.isAlive());
    watches.forEach(ThreadWatch::checkThread);
  }

  private final class ThreadWatch {
    private final Thread thread;
    private final String symptom;
    private final LongSupplier callNumber;
    private long lastCallNumber = IDLE;
    private long cpuNanos;
    private int missedCount;
    private double missedWeight;

    ThreadWatch(Thread thread, String symptom, LongSupplier callNumber) {
      this.thread = thread;
      this.symptom = symptom;
      this.callNumber = callNumber;
    }

    void checkThread() {
      long currentCallNumber = callNumber.getAsLong();
      if (currentCallNumber == IDLE || currentCallNumber != lastCallNumber) {
        lastCallNumber = currentCallNumber;
        missedCount = 0;
        missedWeight = 0;
      } else if (missedWeight < maxMissedChecks) {
        missedCount++;
        missedWeight += computeCheckWeight(measureCpuNanos(), checkInterval.toNanos());
        if (missedWeight >= maxMissedChecks) {
          onHang.accept(
              new HungLoopException(thread, symptom, checkInterval.toMillis() * missedCount));
        }
      }
    }

    /** Returns the CPU time since the previous call, or 0 if the thread sleeps or waits. */
    private long measureCpuNanos() {
      long previousNanos = cpuNanos;
      cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId());
      return thread.getState() == Thread.State.RUNNABLE ? cpuNanos - previousNanos : 0;
    }
  }
}
