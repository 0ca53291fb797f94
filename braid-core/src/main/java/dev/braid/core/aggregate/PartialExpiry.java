package dev.braid.core.aggregate;

import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.channel.ExpiryReport;
import dev.braid.core.metadata.StoredPartialExpiry;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.WindowKey;
import dev.braid.core.task.Checkpointer;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.KeyTime;
import dev.braid.state.TaskStore;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A partial task's copy of each owner's horizon, and the number of its events below it (R13). */
final class PartialExpiry {
  private final TaskStore store;
  private final KeyTime windowEnd;
  private final LongSupplier progressMillis;

  /** By edge: what the owner has reported, and up to where the task has discarded its rows. */
  private final long[] reportedHorizons;

  private final long[] appliedHorizons;
  private final long[] discardedCounts;

  /** By edge, the number of events in the rows above the applied horizon. */
  private final WindowCounts eventCounts;

  /** By edge, what an earlier release has stored, or null if that is lost or superseded. */
  private final @Nullable ExpiryBackup[] backups;

  private long storeHorizonMillis = Horizon.NO_TIME;
  private boolean hasUnconfirmedCheckpoint;

  PartialExpiry(
      TaskContext context,
      TaskStore store,
      WindowPlan window,
      int edgeCount,
      LongSupplier progressMillis,
      StoredPartialExpiry stored) {
    this.store = store;
    this.progressMillis = progressMillis;
    windowEnd = WindowKey.createEndParser(window);
    appliedHorizons = stored.horizons().clone();
    discardedCounts = stored.discardedCounts().clone();
    reportedHorizons = appliedHorizons.clone();
    eventCounts = new WindowCounts(window, edgeCount);
    eventCounts.restoreFrom(stored.eventCounts());
    backups = stored.backups().clone();
    // A later epoch cannot tell whether its predecessors wrote no checkpoint or all were deleted.
    if (store.getRestoredCheckpoint().isEmpty() && context.isFirstEpoch()) {
      Arrays.fill(backups, ExpiryBackup.INITIAL);
    }
  }

  StoredPartialExpiry captureState() {
    hasUnconfirmedCheckpoint = true;
    return new StoredPartialExpiry(
        appliedHorizons.clone(),
        discardedCounts.clone(),
        eventCounts.captureState(),
        backups.clone());
  }

  void handleConfirmation() {
    hasUnconfirmedCheckpoint = false;
  }

  /** Returns how urgently expired objects need a checkpoint. */
  Checkpointer.Urgency getUrgency() {
    return store.isRestoreVerified() && store.hasExpiredObjects()
        ? Checkpointer.Urgency.BY_AGE
        : Checkpointer.Urgency.NONE;
  }

  void recordHorizon(int edge, long horizonMillis) {
    if (backups[edge] != null && horizonMillis > backups[edge].version().horizonMillis()) {
      backups[edge] = null;
    }
    reportedHorizons[edge] = Math.max(reportedHorizons[edge], horizonMillis);
  }

  /**
   * Counts the events below the reported horizons as discarded, and returns whether a horizon has
   * risen. The store removes the rows that have expired at every owner's horizon.
   */
  boolean applyHorizons() {
    boolean hasRisen = !Arrays.equals(reportedHorizons, appliedHorizons);
    for (int edge = 0; hasRisen && edge < appliedHorizons.length; edge++) {
      appliedHorizons[edge] = reportedHorizons[edge];
      discardedCounts[edge] += eventCounts.takeCount(edge, appliedHorizons[edge]);
    }
    long lowestHorizon = Arrays.stream(appliedHorizons).min().orElse(Horizon.NO_TIME);
    // A manifest that is being written must reference every row above the horizons in its metadata.
    if (lowestHorizon > storeHorizonMillis && !hasUnconfirmedCheckpoint) {
      storeHorizonMillis = lowestHorizon;
      store.expireRows(new Horizon(windowEnd, lowestHorizon));
    }
    return hasRisen;
  }

  /** Returns whether the key has expired at the owner on {@code edge}. */
  boolean isExpired(int edge, byte[] key, int offset, int length) {
    return windowEnd.getTime(key, offset, length) <= appliedHorizons[edge];
  }

  /** Counts {@code eventCount} events of the key, and returns whether its row takes them. */
  boolean admitEvents(int edge, byte[] key, int offset, int length, long eventCount) {
    boolean isExpired = isExpired(edge, key, offset, length);
    long[] counts = isExpired ? discardedCounts : eventCounts.getCounts(key, offset, length);
    counts[edge] += eventCount;
    return !isExpired;
  }

  /** {@code isDrained} tells that the owner has been sent every change. */
  ExpiryReport createReport(int edge, boolean isDrained) {
    return new ExpiryReport(
        isDrained ? progressMillis.getAsLong() : Horizon.NO_TIME,
        appliedHorizons[edge],
        discardedCounts[edge],
        backups[edge]);
  }
}
