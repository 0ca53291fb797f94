package dev.braid.core.placement;

import java.util.concurrent.TimeUnit;

/**
 * The last time that a task ended a worker's process, as that worker reported it.
 *
 * @param crashCount how many workers the job's tasks had ended by then, each soon after the last
 */
public record CrashRecord(int epoch, int crashCount, long wallMillis, String cause) {
  /** One crash may be a fault of the machine. A third would leave a small cluster no worker. */
  private static final int FAILURE_CRASH_COUNT = 2;

  private static final long LIFETIME_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** Returns whether the task may not run until an operator restarts it. */
  public boolean failsTask() {
    return crashCount >= FAILURE_CRASH_COUNT;
  }

  public boolean isRecent(long nowWallMillis) {
    return nowWallMillis - wallMillis < LIFETIME_MILLIS;
  }

  CrashRecord permitAttempt() {
    return new CrashRecord(epoch, FAILURE_CRASH_COUNT - 1, wallMillis, cause);
  }
}
