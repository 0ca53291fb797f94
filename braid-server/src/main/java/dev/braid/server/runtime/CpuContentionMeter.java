package dev.braid.server.runtime;

import dev.braid.base.runtime.Clock;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Measures the CPU time that a hypervisor gives to other guests, which is 0 without Linux's /proc,
 * and whether this process's cores are saturated. Call it on one thread. No method blocks.
 */
public final class CpuContentionMeter {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A saturated interval counts for this long, because the round trips that it delayed do too. */
  private static final long SATURATION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * Threads queue once the idle cores are fewer than this factor times the square root of all
   * cores. That is a utilization of 80% for one core, and of 95% for 16.
   */
  private static final double MIN_IDLE_FACTOR = 0.2;

  private final Path statisticsFile;
  private final IdleCpuMeter idleCpu;
  private final Executor executor;
  private volatile long nextReadNanos;
  private volatile int stolenPercent;
  private volatile long saturationEndNanos = Long.MIN_VALUE;
  private long lastReadNanos = Clock.NEVER;
  private long totalTicks;
  private long stolenTicks;

  /** {@code executor} reads {@code statisticsFile}, which has the format of /proc/stat. */
  public CpuContentionMeter(Path statisticsFile, IdleCpuMeter idleCpu, Executor executor) {
    this.idleCpu = idleCpu;
    this.statisticsFile = statisticsFile;
    this.executor = executor;
  }

  /** Returns the stolen share of the last measured interval. */
  public int measureStolenPercent(long nowNanos) {
    maybeReadCounters(nowNanos);
    return stolenPercent;
  }

  public boolean isSaturated(long nowNanos) {
    maybeReadCounters(nowNanos);
    return nowNanos < saturationEndNanos;
  }

  private void maybeReadCounters(long nowNanos) {
    if (nowNanos >= nextReadNanos) {
      nextReadNanos = Clock.NEVER;
      executor.execute(
          () -> {
            stolenPercent = readStolenPercent();
            updateSaturation(nowNanos);
            nextReadNanos = nowNanos + INTERVAL_NANOS;
          });
    }
  }

  private void updateSaturation(long nowNanos) {
    long idleNanos = idleCpu.measureIdleNanos(nowNanos);
    double minIdleCores = MIN_IDLE_FACTOR * Math.sqrt(idleCpu.getCoreCount());
    if (lastReadNanos != Clock.NEVER && idleNanos < minIdleCores * (nowNanos - lastReadNanos)) {
      saturationEndNanos = nowNanos + SATURATION_NANOS;
    }
    lastReadNanos = nowNanos;
  }

  private int readStolenPercent() {
    List<long[]> rows = KernelCounters.readCpuTicks(statisticsFile);
    if (rows.isEmpty()) {
      return 0;
    }
    long[] ticks = rows.get(0);
    long elapsedTicks = Arrays.stream(ticks).sum() - totalTicks;
    long newlyStolenTicks = ticks[KernelCounters.STOLEN_STATE] - stolenTicks;
    totalTicks += elapsedTicks;
    stolenTicks += newlyStolenTicks;
    return (int) Math.max(0, Math.min(100, 100 * newlyStolenTicks / Math.max(1, elapsedTicks)));
  }
}
