package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.format.BackupManifest;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.TimeUnit;

/** The times of a task's periodic backups. A hash spreads the tasks over the interval. */
final class BackupSchedule {
  /** Kafka may soon delete the input that a task without a backup needs, so the first is early. */
  private static final int FIRST_INTERVAL_DIVISOR = 10;

  private final StoreContext context;
  private final long intervalNanos;
  private long refreshedNanos;
  private long dueNanos = Clock.NEVER;
  private long firstDueNanos = Clock.NEVER;

  BackupSchedule(StoreContext context, BackupManifest manifest) {
    int refreshCount = context.specification.backup().refreshCount();
    long nowMillis = context.getWallMillis();
    long ageMillis =
        manifest.checkpoint() == null ? 0 : Math.max(0, nowMillis - manifest.refreshedMillis());
    this.context = context;
    this.intervalNanos =
        Math.max(1, context.settings.backupIntervalNanos() / Math.max(1, refreshCount));
    this.refreshedNanos = context.getNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    if (refreshCount > 0) {
      dueNanos = computeDueNanos(intervalNanos);
      if (manifest.checkpoint() == null) {
        long spreadNanos =
            Math.max(
                intervalNanos / FIRST_INTERVAL_DIVISOR,
                Math.min(intervalNanos, context.specification.backup().firstSpreadNanos()));
        firstDueNanos = computeDueNanos(Math.max(1, spreadNanos));
      }
    }
  }

  long getDueNanos() {
    return Math.min(dueNanos, firstDueNanos);
  }

  /** Returns when a task that writes no checkpoints of its own has to write two for its backup. */
  long getOverdueNanos() {
    return dueNanos == Clock.NEVER ? Clock.NEVER : getDueNanos() + intervalNanos / 2;
  }

  long getAgeNanos() {
    return context.getNanos() - refreshedNanos;
  }

  /** Records the completion of a refresh that began at {@code startNanos}. */
  void recordRefresh(long startNanos, boolean isPeriodic) {
    refreshedNanos = startNanos;
    firstDueNanos = Clock.NEVER;
    if (isPeriodic && context.getNanos() >= dueNanos) {
      dueNanos += ((context.getNanos() - dueNanos) / intervalNanos + 1) * intervalNanos;
    }
  }

  /** The phase is fixed in wall time, so that restarts do not postpone a backup. */
  private long computeDueNanos(long periodNanos) {
    long phaseNanos =
        Math.floorMod(
            HashCommon.murmurHash3((long) context.specification.prefix().hashCode()), periodNanos);
    return context.getNanos()
        + Math.floorMod(
            phaseNanos - TimeUnit.MILLISECONDS.toNanos(context.getWallMillis()), periodNanos);
  }
}
