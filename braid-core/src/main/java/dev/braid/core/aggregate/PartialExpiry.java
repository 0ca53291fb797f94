package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.channel.ExpiryReport;
import dev.braid.core.job.TaskId;
import dev.braid.core.metadata.StoredPartialExpiry;
import dev.braid.core.metadata.StoredWindowCounts;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.WindowKey;
import dev.braid.core.task.Checkpointer;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.KeyTime;
import dev.braid.state.RowPage;
import dev.braid.state.TaskStore;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A partial task's copy of each owner's horizon, and the number of its events below it (R13).
 *
 * <p>At the start of a rescale, the arrays have an element for each parent. Edge {@code e} then has
 * that at {@code e % length}. Once the task has passed its barrier, it has every event that a
 * window up to a parent's frozen horizon includes. It leaves those windows to the first child, and
 * counts the rows of the later ones again for each child (R16, {@link ExpirySplit}).
 */
final class PartialExpiry {
  private static final long NO_REQUEST = -1;

  /** {@code counts} has the rows that {@code scan} has passed, by the edge of each child. */
  private record Recount(RowRecount scan, WindowCounts counts) {}

  private final TaskContext context;
  private final WindowPlan window;
  private final List<TaskId> owners;
  private final TaskStore store;
  private final KeyTime windowEnd;
  private final LongSupplier progressMillis;

  /** By edge: what the owner has reported, and up to where the task has discarded its rows. */
  private long[] reportedHorizons;

  private long[] appliedHorizons;
  private long[] discardedCounts;

  /** By edge, the number of events in the rows above the applied horizon. */
  private WindowCounts eventCounts;

  /** By edge, what an earlier release has stored, or null if that is lost or superseded. */
  private @Nullable ExpiryBackup[] backups;

  private long storeHorizonMillis = Horizon.NO_TIME;
  private boolean hasUnconfirmedCheckpoint;
  private @Nullable Recount recount;

  /** A backup of this checkpoint or of a later one has the counts of each child. */
  private long backupSequence = NO_REQUEST;

  PartialExpiry(
      TaskContext context,
      TaskStore store,
      WindowPlan window,
      List<TaskId> owners,
      LongSupplier progressMillis,
      StoredPartialExpiry stored) {
    this.context = context;
    this.window = window;
    this.owners = owners;
    this.store = store;
    this.progressMillis = progressMillis;
    windowEnd = WindowKey.createEndParser(window);
    appliedHorizons = stored.horizons().clone();
    discardedCounts = stored.discardedCounts().clone();
    reportedHorizons = appliedHorizons.clone();
    eventCounts = new WindowCounts(window, appliedHorizons.length);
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

  boolean hasCountsOfChildren() {
    return appliedHorizons.length == owners.size();
  }

  /** See {@link dev.braid.core.task.Task#isPreparedForRescale}. */
  boolean isPreparedForRescale() {
    return backupSequence != NO_REQUEST && store.getBackup().hasBackup(backupSequence);
  }

  /** May be called only after the barrier. Returns the time of the next call. */
  long prepareRescale(long nowNanos, ToIntFunction<byte[]> findChildEdge) {
    if (!hasCountsOfChildren()) {
      if (recount == null) {
        WindowCounts counts = new WindowCounts(window, owners.size());
        Consumer<RowPage.Row> countRow =
            row ->
                counts
                        .getCounts(row.key(), 0, row.key().length)[
                        findChildEdge.applyAsInt(row.key())] +=
                    row.words()[RowLayout.VERSION];
        recount = new Recount(new RowRecount(context, store.getLazyTable(), countRow), counts);
      }
      long deadline = recount.scan().step(nowNanos);
      if (!recount.scan().isFinished()) {
        return deadline;
      }
      divideCounts(recount.counts());
      recount = null;
    }
    if (backupSequence == NO_REQUEST && context.getTopology().parallelism().rescale() != null) {
      backupSequence = store.getBackup().requestFreshBackup();
    }
    return Clock.NEVER;
  }

  private void divideCounts(WindowCounts childCounts) {
    int parentCount = appliedHorizons.length;
    StoredWindowCounts parentCounts = eventCounts.captureState();
    for (int edge = 0; edge < owners.size(); edge++) {
      long frozenMillis =
          context
              .getPlacement()
              .getCheckpointRecord(owners.get(edge % parentCount))
              .getRecordedHorizonMillis();
      childCounts.takeCount(edge, frozenMillis);
      for (StoredWindowCounts.Window stored : parentCounts.windows()) {
        if (edge < parentCount && stored.endMillis() <= frozenMillis) {
          childCounts.getCounts(stored.endMillis())[edge] = stored.counts()[edge];
        }
      }
    }
    eventCounts = childCounts;
    reportedHorizons = repeatHorizons(reportedHorizons);
    appliedHorizons = repeatHorizons(appliedHorizons);
    discardedCounts = Arrays.copyOf(discardedCounts, owners.size());
    backups = new ExpiryBackup[owners.size()];
  }

  private long[] repeatHorizons(long[] parentHorizons) {
    return IntStream.range(0, owners.size())
        .mapToLong(edge -> parentHorizons[edge % parentHorizons.length])
        .toArray();
  }

  /**
   * The owner on {@code firstEdge} has the keys of every edge that is a multiple of {@code stride}
   * further.
   */
  void recordHorizon(int firstEdge, int stride, long horizonMillis) {
    for (int edge = firstEdge; edge < reportedHorizons.length; edge += stride) {
      recordHorizon(edge, horizonMillis);
    }
  }

  private void recordHorizon(int edge, long horizonMillis) {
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
    return windowEnd.getTime(key, offset, length) <= appliedHorizons[edge % appliedHorizons.length];
  }

  /** Counts {@code eventCount} events of the key, and returns whether its row takes them. */
  boolean admitEvents(int edge, byte[] key, int offset, int length, long eventCount) {
    boolean isExpired = isExpired(edge, key, offset, length);
    long[] counts = isExpired ? discardedCounts : eventCounts.getCounts(key, offset, length);
    counts[edge % counts.length] += eventCount;
    if (recount != null && recount.scan().hasPassed(key, offset, length)) {
      recount.counts().getCounts(key, offset, length)[edge] += eventCount;
    }
    return !isExpired;
  }

  /** {@code isDrained} tells that the owner has been sent every change. */
  ExpiryReport createReport(int edge, int stride, boolean isDrained) {
    long discardedCount = 0;
    for (int childEdge = edge; childEdge < discardedCounts.length; childEdge += stride) {
      discardedCount += discardedCounts[childEdge];
    }
    return new ExpiryReport(
        isDrained ? progressMillis.getAsLong() : Horizon.NO_TIME,
        appliedHorizons[edge],
        discardedCount,
        backups[edge]);
  }
}
