package dev.braid.server.runtime;

import dev.braid.base.runtime.Clock;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Measures the CPU time that a hypervisor gives to other guests. Without Linux's /proc it is 0. */
public final class StolenTimeMeter {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Path statisticsFile;
  private final Executor executor;
  private volatile long nextReadNanos;
  private volatile int stolenPercent;
  private long totalTicks;
  private long stolenTicks;

  /** {@code executor} reads {@code statisticsFile}, which has the format of /proc/stat. */
  public StolenTimeMeter(Path statisticsFile, Executor executor) {
    this.statisticsFile = statisticsFile;
    this.executor = executor;
  }

  /** Returns the share in the last measured interval, without blocking. Call it on one thread. */
  public int measurePercent(long nowNanos) {
    if (nowNanos >= nextReadNanos) {
      nextReadNanos = Clock.NEVER;
      executor.execute(
          () -> {
            stolenPercent = readPercent();
            nextReadNanos = nowNanos + INTERVAL_NANOS;
          });
    }
    return stolenPercent;
  }

  private int readPercent() {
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
