package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import dev.braid.state.format.BackupManifest;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.TimeUnit;

/** The times of a task's periodic backups. A hash spreads the tasks over the interval. */
final class BackupSchedule {
  /** Kafka may soon delete the input that a task without a backup needs, so the first is early. */
  private static final int FIRST_INTERVAL_DIVISOR = 10;

  /** A large job refreshes its backups at least half as often as a small one. */
  private static final int MAX_INTERVAL_FACTOR = 2;

  private static final int POSTPONEMENTS_PER_INTERVAL = 4;

  /** A refresh begins at its phase, and its stored time is in milliseconds. */
  private static final long PHASE_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private final StoreContext context;
  private final long baseIntervalNanos;
  private final long spreadNanos;
  private final long intervalNanos;
  private long refreshedNanos;
  private long dueNanos = Clock.NEVER;
  private long firstDueNanos = Clock.NEVER;
  private long postponedNanos = Long.MIN_VALUE;

  BackupSchedule(StoreContext context, BackupManifest manifest) {
    int refreshCount = context.specification.backup().refreshCount();
    long nowMillis = context.getWallMillis();
    long ageMillis =
        manifest.checkpoint() == null ? 0 : Math.max(0, nowMillis - manifest.refreshedMillis());
    this.context = context;
    this.baseIntervalNanos =
        Math.max(1, context.settings.backupIntervalNanos() / Math.max(1, refreshCount));
    this.spreadNanos = Math.min(context.getSpreadNanos(), MAX_INTERVAL_FACTOR * baseIntervalNanos);
    this.intervalNanos = Math.max(baseIntervalNanos, spreadNanos);
    this.refreshedNanos = context.getNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis);
    if (refreshCount > 0) {
      dueNanos = computeDueNanos(intervalNanos);
      if (manifest.checkpoint() == null) {
        long periodNanos = Math.max(baseIntervalNanos / FIRST_INTERVAL_DIVISOR, spreadNanos);
        firstDueNanos = computeDueNanos(Math.max(1, periodNanos));
      } else if (refreshedNanos < dueNanos - intervalNanos - PHASE_TOLERANCE_NANOS) {
        // The last phase has passed while the task was down, or before its refresh had ended.
        firstDueNanos = context.getNanos();
      }
    }
  }

  long getDueNanos() {
    return Math.max(getPlannedNanos(), Math.min(postponedNanos, getOverdueNanos()));
  }

  /** Delays a large job's due refresh by a time that differs between its tasks. */
  void postponeRefresh() {
    if (spreadNanos > 0 && context.getNanos() >= getDueNanos()) {
      long limitNanos = intervalNanos / POSTPONEMENTS_PER_INTERVAL;
      postponedNanos = context.getNanos() + 1 + context.hashDelayNanos("postponement", limitNanos);
    }
  }

  /** Returns when a task that writes no checkpoints of its own has to write two for its backup. */
  long getOverdueNanos() {
    return dueNanos == Clock.NEVER ? Clock.NEVER : getPlannedNanos() + baseIntervalNanos / 2;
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

  private long getPlannedNanos() {
    return Math.min(dueNanos, firstDueNanos);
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
