package dev.braid.server.runtime;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Measures how much a lack of CPU time delays a process's event loops. Idle time alone would count
 * the work of a lower priority, and run queue delay alone the collisions of short bursts, so both
 * must show the lack. One thread at a time may measure. See journal/download-pacing.md.
 */
public final class CpuPressureMeter {
  /** The share of the time for which an event loop may wait for a core. */
  private static final double MAX_WAIT_SHARE = 0.15;

  /** The cores that should stay idle are this factor times the square root of all cores. */
  private static final double MIN_IDLE_FACTOR = 0.4;

  private final IdleCpuMeter idleCpu;
  private final List<MeasuredThread> threads = new CopyOnWriteArrayList<>();
  private long lastSampleNanos;

  private static final class MeasuredThread {
    final Path schedulerFile;
    long waitNanos;

    MeasuredThread(Path schedulerFile) {
      this.schedulerFile = schedulerFile;
    }
  }

  public CpuPressureMeter(IdleCpuMeter idleCpu) {
    this.idleCpu = idleCpu;
  }

  /** Includes the thread of {@code loop} in later measurements. */
  public void addLoop(EventLoop loop) {
    loop.execute(() -> addThread(KernelCounters.findOwnStatFile().resolveSibling("schedstat")));
  }

  void addThread(Path schedulerFile) {
    threads.add(new MeasuredThread(schedulerFile));
  }

  /**
   * Returns the pressure since the previous call. It exceeds 1 if a loop has waited for longer than
   * {@link #MAX_WAIT_SHARE} and too few cores were idle. Without Linux's {@code /proc} it is 0.
   */
  public double measurePressure(long nowNanos) {
    double elapsedNanos = (double) Math.max(1, nowNanos - lastSampleNanos);
    lastSampleNanos = nowNanos;
    long maxWaitNanos = 0;
    for (MeasuredThread thread : threads) {
      long waitNanos = KernelCounters.readWaitNanos(thread.schedulerFile);
      maxWaitNanos = Math.max(maxWaitNanos, waitNanos - thread.waitNanos);
      thread.waitNanos = waitNanos;
    }
    double minIdleNanos = MIN_IDLE_FACTOR * Math.sqrt(idleCpu.getCoreCount()) * elapsedNanos;
    return Math.min(
        (double) maxWaitNanos / (MAX_WAIT_SHARE * elapsedNanos),
        minIdleNanos / (double) Math.max(1, idleCpu.measureIdleNanos(nowNanos)));
  }
}
