package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Gives the stopping tasks of one job on one event loop their permits to write final checkpoints
 * and backups. The loop has its tasks' share of the job's rate, which fits one S3 prefix, and of
 * the job's permits, which slow the stop down when the store is slow. See journal/store-budget.md.
 */
final class FinalWritePacer {
  /** A job with at most this many tasks never waits. */
  static final int PERMITS_PER_JOB = 256;

  /** 300 tasks a second, each with about ten writes and deletions. */
  static final long NANOS_PER_TASK = TimeUnit.SECONDS.toNanos(1) / 300;

  /** A cluster's stop gives up after 15 s without progress. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A task that cannot finish then lets the others go first. */
  static final long PERMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final RandomGenerator random;

  /** Each task is identified by the action that schedules its next step. */
  private final Set<Runnable> waitingTasks = new LinkedHashSet<>(0);

  /** By task, when its permit expires, earliest first. */
  private final Map<Runnable, Long> permitExpiries = new LinkedHashMap<>(0);

  private long jobTaskCount;
  private long nextPermitNanos = Long.MIN_VALUE;

  FinalWritePacer(RandomGenerator random) {
    this.random = random;
  }

  boolean hasPermit(Runnable task, long jobTaskCount) {
    return jobTaskCount <= PERMITS_PER_JOB || permitExpiries.containsKey(task);
  }

  /**
   * Queues {@code task} unless it has a permit. It runs when it gets one, and when that expires.
   */
  void requestPermit(Runnable task, long jobTaskCount) {
    this.jobTaskCount = jobTaskCount;
    if (!hasPermit(task, jobTaskCount)) {
      waitingTasks.add(task);
    }
  }

  /** Also withdraws a request. */
  void releasePermit(Runnable task) {
    waitingTasks.remove(task);
    permitExpiries.remove(task);
  }

  /** Returns the time of the next call. The loop has {@code localTaskCount} of the job's tasks. */
  long grantPermits(long nowNanos, int localTaskCount) {
    if (waitingTasks.isEmpty()) {
      return Clock.NEVER;
    }
    long intervalNanos =
        Math.min(MAX_INTERVAL_NANOS, NANOS_PER_TASK * jobTaskCount / localTaskCount);
    if (permitExpiries.isEmpty() && nextPermitNanos < nowNanos - PERMIT_TIMEOUT_NANOS) {
      // All loops learn of a stop at once.
      nextPermitNanos = nowNanos + random.nextLong(intervalNanos);
    }
    if (nowNanos < nextPermitNanos) {
      return nextPermitNanos;
    }
    if (permitExpiries.size() * jobTaskCount >= (long) PERMITS_PER_JOB * localTaskCount) {
      Map.Entry<Runnable, Long> oldest = permitExpiries.entrySet().iterator().next();
      if (nowNanos < oldest.getValue()) {
        return oldest.getValue();
      }
      Runnable expiredTask = oldest.getKey();
      permitExpiries.remove(expiredTask);
      expiredTask.run();
    }
    Iterator<Runnable> queue = waitingTasks.iterator();
    Runnable task = queue.next();
    queue.remove();
    permitExpiries.put(task, nowNanos + PERMIT_TIMEOUT_NANOS);
    // A late step must not lower the rate, and a long wait must not cause a burst.
    nextPermitNanos = Math.max(nextPermitNanos, nowNanos - intervalNanos / 2) + intervalNanos;
    task.run();
    return nowNanos;
  }
}
