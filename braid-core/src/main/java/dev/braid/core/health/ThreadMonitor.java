package dev.braid.core.health;

import dev.braid.base.runtime.Clock;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Measures how long work waits for one thread, with at most one probe at a time. It also keeps a
 * clock that advances only while the thread runs, so that starvation lets no timeout expire.
 */
final class ThreadMonitor {
  private static final int WINDOW_ROUND_COUNT = 8;
  private static final long PENDING = -1;

  private final Clock clock;
  private final HealthProber prober;
  private final WorkerThread thread;
  private final SampleWindow recentLagNanos = new SampleWindow(WINDOW_ROUND_COUNT);
  private long roundIntervalNanos;
  private long lastRoundNanos = Clock.NEVER;
  private long probeNanos;
  private long lastLagNanos;
  private long runningNanos;

  /** The probed thread writes it. */
  private volatile long probeLagNanos;

  ThreadMonitor(Clock clock, HealthProber prober, WorkerThread thread, long roundIntervalNanos) {
    this.clock = clock;
    this.prober = prober;
    this.thread = thread;
    this.roundIntervalNanos = roundIntervalNanos;
  }

  void setRoundInterval(long intervalNanos) {
    roundIntervalNanos = intervalNanos;
  }

  void runRound() {
    long nowNanos = clock.getNanos();
    long elapsedNanos = lastRoundNanos == Clock.NEVER ? 0 : nowNanos - lastRoundNanos;
    lastRoundNanos = nowNanos;
    long lagNanos =
        thread == WorkerThread.HEARTBEAT
            ? Math.max(0, elapsedNanos - roundIntervalNanos)
            : probeLagNanos;
    if (lagNanos != PENDING) {
      lastLagNanos = lagNanos;
      runningNanos += Math.min(elapsedNanos, 2 * roundIntervalNanos);
      maybeSendProbe(nowNanos);
    } else if (thread != WorkerThread.TASKS) {
      // A task that hangs its loop is no sign of starvation, and would hang the next worker too.
      lastLagNanos = Math.max(lastLagNanos, nowNanos - probeNanos);
    }
    recentLagNanos.addSample(lastLagNanos);
  }

  /** Returns the time for which the thread has been responsive. */
  long getRunningNanos() {
    return runningNanos;
  }

  /** Returns the highest lag of the last {@link #WINDOW_ROUND_COUNT} rounds. */
  int computeLagMillis() {
    return WorkerHealth.toMillis(recentLagNanos.computeMaximum());
  }

  private void maybeSendProbe(long nowNanos) {
    if (thread != WorkerThread.HEARTBEAT) {
      probeNanos = nowNanos;
      List<Consumer<Runnable>> executors = prober.listExecutors(thread);
      AtomicInteger pendingCount = new AtomicInteger(executors.size());
      probeLagNanos = executors.isEmpty() ? 0 : PENDING;
      Runnable probe =
          () -> {
            if (pendingCount.decrementAndGet() == 0) {
              probeLagNanos = Math.max(0, clock.getNanos() - nowNanos);
            }
          };
      executors.forEach(executor -> executor.accept(probe));
    }
  }
}
