package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.channel.ExpiryReport;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.metadata.StoredChildCounts;
import dev.braid.core.metadata.StoredExpiry;
import dev.braid.core.metadata.StoredResultState;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.record.WindowKey;
import dev.braid.core.task.Checkpointer;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.KeyTime;
import dev.braid.state.TaskStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Expires an owner's windows (R13). Three times rise, each of which applies to the windows that end
 * at or before it. A value is <em>durable</em> once the last two confirmed checkpoints of this
 * epoch hold it, because no successor can then restore a lower one.
 *
 * <ol>
 *   <li><em>Announced</em>: the retention behind all progress. It has no effect in this epoch. A
 *       successor publishes none of these windows until its own checkpoints are durable, since a
 *       late PUT of this epoch may have sealed them with fewer events.
 *   <li><em>Sealed</em>, once the announcement is durable: further events count as expired.
 *   <li>The <em>horizon</em>, once the seal and the sinks' confirmation of the last rows are
 *       durable and in the task's backup ({@link HorizonLimit}): reads answer expired, and the
 *       owner and its partial tasks discard the rows.
 * </ol>
 *
 * <p>The horizon stops once the view has a sink that this epoch does not feed, so the next epoch
 * still has the rows for it. See journal/windows.md and specs/expiry.pml.
 */
final class WindowExpiry {
  /**
   * Each step costs a pass over the rows in memory, so it is at least this part of the retention.
   */
  private static final int STEP_DIVISOR = 16;

  /** Expiry uses the task's ordinary checkpoints until it lags by this part of the retention. */
  private static final int MAX_LAG_DIVISOR = 4;

  /** What the expiry needs to know of its task. */
  interface Owner {
    /** Returns whether the task has passed its barrier for every key, split keys included. */
    boolean isPublishingAllKeys();

    /** Returns whether the task has passed the {@link ClaimBarrier} of each of its sinks. */
    boolean checkClaimBarriers();

    /** Returns whether the slots may lack events that {@code candidate} has got. */
    boolean hasMarkers(int candidate);

    /** Returns the progress of the delta edges, or {@link Horizon#NO_TIME}. */
    long getInputProgressMillis();

    /** Returns the time before which all acknowledged events are in the rows, or zero. */
    long getCompleteThroughMillis();

    /** Returns whether the view has gained a sink that only a later epoch can feed. */
    boolean lacksSinkOutput();

    /** Returns a time that no key precedes whose current row a sink has yet to confirm. */
    long findFirstUnconfirmedTime(KeyTime keyTime);
  }

  private record Capture(long announcedMillis, long sealedMillis) {}

  private final TaskContext context;
  private final TaskStore store;
  private final Owner owner;
  private final WindowPlan window;
  private final KeyTime windowEnd;
  private final ExpiredEventCount expiredCount;
  private final ResultLossDetector lossDetector;
  private final HorizonRecovery recovery;
  private final HorizonLimit horizonLimit;
  private final RowWriteTimes writeTimes;
  private final ExpirySplit split;
  private final long[] partialProgressMillis;

  /** The candidates that have reported their discarded events for the current horizon. */
  private final BitSet countedCandidates = new BitSet();

  private final long restoredSealedMillis;
  private final boolean hasRestoredResultState;

  /** Whether an added sink had stopped the direct predecessor's horizon at the restored value. */
  private final boolean wasHorizonFinal;

  /** No earlier epoch has had a higher horizon. */
  private long restoredMaxHorizonMillis;

  private final long maxLagMillis;
  private long announcedMillis;
  private long sealedMillis;
  private long horizonMillis;
  private long storeHorizonMillis = Horizon.NO_TIME;

  /** The windows that end by this time are sealed, and the sinks have confirmed their last rows. */
  private long writtenMillis = Horizon.NO_TIME;

  /** The restored announcement, until this epoch's checkpoints are durable. */
  private long withheldMillis;

  private boolean isWithheldRowNeeded;

  private @Nullable Capture unconfirmed;
  private @Nullable Capture confirmed;
  private Capture durable;
  private boolean hasDurableCheckpoints;
  private boolean isStarted;
  private long nextAttemptNanos;

  /** When the durable seal last rose, or had no window to pass. */
  private long lastAdvanceNanos;

  WindowExpiry(
      TaskContext context,
      TaskStore store,
      Slots slots,
      Owner owner,
      WindowPlan window,
      StoredExpiry stored,
      @Nullable StoredChildCounts childCounts) {
    int fanOut = context.getTopology().parallelism().fanOut();
    this.context = context;
    this.store = store;
    this.owner = owner;
    this.window = window;
    windowEnd = WindowKey.createEndParser(window);
    announcedMillis = stored.announcedMillis();
    sealedMillis = stored.sealedMillis();
    horizonMillis = stored.horizonMillis();
    expiredCount = new ExpiredEventCount(slots, window, fanOut, stored.counts());
    lossDetector = new ResultLossDetector(context);
    hasRestoredResultState = stored.resultState() != null;
    lossDetector.restoreState(
        Objects.requireNonNullElse(stored.resultState(), StoredResultState.EMPTY));
    horizonLimit = new HorizonLimit(context, store.getBackup());
    recovery =
        new HorizonRecovery(context, store, expiredCount, lossDetector, stored.isRestoring());
    split = new ExpirySplit(context, store, slots, window, childCounts);
    restoredSealedMillis = sealedMillis;
    wasHorizonFinal =
        stored.isHorizonFinal()
            && store.getRestoredCheckpoint().orElseThrow().isLastBefore(context.getEpoch());
    restoredMaxHorizonMillis = stored.maxHorizonMillis();
    writeTimes = new RowWriteTimes(owner::getCompleteThroughMillis, stored.writeTimes());
    // An earlier release has stored no times, but the counts name the last window.
    expiredCount.findLastWindowEnd().ifPresent(writeTimes::recordEarlierChange);
    withheldMillis = announcedMillis;
    durable = new Capture(horizonMillis, horizonMillis);
    partialProgressMillis = new long[fanOut];
    Arrays.fill(partialProgressMillis, Horizon.NO_TIME);
    maxLagMillis =
        Math.max(
            window.retentionMillis() / MAX_LAG_DIVISOR,
            TimeUnit.NANOSECONDS.toMillis(context.getSettings().getExpiryLagNanos()));
  }

  void start() {
    JobOrigin origin = context.getTopology().origin();
    if (origin != null) {
      raiseHorizon(origin.findLostHorizon(context.getId()));
    }

    // An earlier release may have expired the sealed windows without any CheckpointRecord.
    hasDurableCheckpoints = restoredSealedMillis != Horizon.NO_TIME;
    isStarted = true;
    recovery.start(restoredSealedMillis);
    // An outdated checkpoint does not bound the horizons that followed it.
    if (!wasHorizonFinal) {
      long recordedMillis =
          context.getPlacement().getCheckpointRecord(context.getId()).getRecordedHorizonMillis();
      restoredMaxHorizonMillis =
          Math.max(restoredMaxHorizonMillis, Math.min(restoredSealedMillis, recordedMillis));
    }
  }

  /**
   * Returns whether the key's window takes {@code eventCount} more events, or counts them as
   * expired.
   */
  boolean admitEvents(byte[] key, int offset, int length, long eventCount) {
    long endMillis = windowEnd.getTime(key, offset, length);
    if (endMillis > sealedMillis) {
      expiredCount.addIncludedEvents(endMillis, eventCount);
      writeTimes.recordChange(endMillis);
      return true;
    }
    if (endMillis > horizonMillis) {
      expiredCount.addProvisionalEvents(endMillis, eventCount);
    } else {
      expiredCount.addEvents(eventCount);
    }
    split.addExpiredEvents(key, offset, length, eventCount, endMillis > horizonMillis);
    return false;
  }

  /** Records that a partial task's row has changed the key. */
  void recordSlotChange(byte[] key) {
    writeTimes.recordChange(getEndMillis(key, key.length));
  }

  boolean isSealed(byte[] key, int offset, int length) {
    return windowEnd.getTime(key, offset, length) <= sealedMillis;
  }

  boolean isExpired(byte[] key, int offset, int length) {
    return windowEnd.getTime(key, offset, length) <= horizonMillis;
  }

  /** Returns whether the key must not be published yet, and if so asks for checkpoints at once. */
  boolean checkWithheld(byte[] key, int offset, int length) {
    boolean isWithheld =
        hasWithheldWindows() && windowEnd.getTime(key, offset, length) <= withheldMillis;
    isWithheldRowNeeded |= isWithheld;
    return isWithheld;
  }

  boolean hasWithheldWindows() {
    return withheldMillis > horizonMillis;
  }

  /** Returns whether {@link #findRefusal} finds no window unavailable. */
  boolean isSettled() {
    return !hasWithheldWindows() && horizonMillis >= restoredMaxHorizonMillis;
  }

  /** Returns whether {@link #findRefusal} finds windows unavailable until the horizon rises. */
  private boolean isBackupUrgent() {
    return horizonMillis < restoredMaxHorizonMillis;
  }

  CheckpointRecord describeCheckpoints() {
    if (horizonLimit.getBackedUpMillis() != Horizon.NO_TIME) {
      return CheckpointRecord.ofExpiry(true, horizonLimit.getBackedUpMillis());
    }
    CheckpointRecord record = CheckpointRecord.ofExpiry(hasDurableCheckpoints, Horizon.NO_TIME);
    return isStarted && restoredSealedMillis == Horizon.NO_TIME && permitsPublishing()
        ? record.mergeRecord(CheckpointRecord.NO_EXPIRED_WINDOWS)
        : record;
  }

  long getEndMillis(byte[] key, int length) {
    return windowEnd.getTime(key, 0, length);
  }

  /** Returns the answer to a read of {@code key}, or null if that is the key's row. */
  @Nullable ReadResult findRefusal(byte[] key) {
    if (isExpired(key, 0, key.length)) {
      return ReadResult.EXPIRED;
    }
    // A predecessor may have answered that a sealed window has expired.
    boolean mayHaveExpired = windowEnd.getTime(key, 0, key.length) <= restoredMaxHorizonMillis;
    return checkWithheld(key, 0, key.length) || mayHaveExpired ? ReadResult.UNAVAILABLE : null;
  }

  /** A sealed window may lack the events that were acknowledged after its retention. */
  long limitCompleteThrough(byte[] key, long completeThroughMillis) {
    long endMillis = windowEnd.getTime(key, 0, key.length);
    return endMillis > sealedMillis
        ? completeThroughMillis
        : Math.min(completeThroughMillis, Math.max(0, endMillis + window.retentionMillis()));
  }

  /** Returns the horizon, below which partial tasks may discard their rows. */
  long getHorizonMillis() {
    return horizonMillis;
  }

  /** Returns false while the restored seal may precede a horizon that has taken effect. */
  boolean permitsPublishing() {
    return recovery.permitsPublishing();
  }

  /** Returns false if an earlier release has not stored where it wrote each window. */
  boolean hasRestoredResultState() {
    return hasRestoredResultState;
  }

  ExpirySplit getSplit() {
    return split;
  }

  ResultLossDetector getLossDetector() {
    return lossDetector;
  }

  /** Learns that the partitions of {@code sinkTask} have lost the rows after {@code retained}. */
  void handleLostRows(TaskId sinkTask, ResultPosition retained) {
    writtenMillis = Horizon.NO_TIME;
    horizonLimit.discardWrittenTime();
    // The partial tasks may report a predecessor's horizon before the rows are written again.
    lossDetector.handleTruncation(sinkTask, retained, getMaxHorizonMillis());
  }

  /** Takes a partial task's report. The rows of its frame must be applied before the next step. */
  void handleReport(int candidate, ExpiryReport report) {
    ExpiryBackup backup = report.backup();
    if (backup != null && !recovery.permitsPublishing()) {
      // The bound of an outdated checkpoint does not cover the horizons that followed it.
      restoredMaxHorizonMillis =
          Math.max(
              restoredMaxHorizonMillis,
              Math.min(restoredSealedMillis, backup.version().horizonMillis()));
    }
    raiseHorizon(recovery.handleReport(candidate, report, sealedMillis));
    if (report.progressMillis() != Horizon.NO_TIME) {
      partialProgressMillis[candidate] = report.progressMillis();
    }
    countedCandidates.set(
        candidate,
        report.horizonMillis() == horizonMillis && horizonMillis >= restoredSealedMillis);
    if (countedCandidates.get(candidate)) {
      expiredCount.recordPartialCount(candidate, report.discardedEventCount());
    }
  }

  /** Returns whether {@code candidate} has yet to report that it has the horizon. */
  boolean needsReport(int candidate) {
    return !countedCandidates.get(candidate);
  }

  /** Seals and expires the windows that are due. Returns the time of the next call. */
  long step(long nowNanos) {
    // Before the barrier, a row may lack events that a predecessor has published.
    if (owner.isPublishingAllKeys()) {
      // The previous holder of a result topic may have published late events (R10).
      if (owner.checkClaimBarriers()) {
        sealedMillis = Math.max(sealedMillis, durable.announcedMillis());
      }
      expiredCount.finishReplay();
    }
    long splitDeadline = isStarted ? split.step(nowNanos) : Clock.NEVER;
    if (isStarted && split.isHorizonFrozen()) {
      // No horizon has passed the record, and this one cannot reach a higher bound for now.
      restoredMaxHorizonMillis =
          Math.min(restoredMaxHorizonMillis, split.getRecordedHorizonMillis());
    }
    if (!isAdvancing(computeBoundMillis())) {
      lastAdvanceNanos = nowNanos;
    }
    if (horizonMillis < sealedMillis && nowNanos >= nextAttemptNanos) {
      nextAttemptNanos = nowNanos + context.getSettings().progressIntervalNanos();
      raiseWrittenTime();
    }
    if (isStarted && isRestoreVerified() && recovery.isHorizonKnown()) {
      advanceHorizon(nowNanos);
    }
    // A manifest that is being written must reference every row above the horizon in its metadata.
    if (unconfirmed == null) {
      expireStoredRows();
    }
    return Math.min(splitDeadline, horizonMillis < sealedMillis ? nextAttemptNanos : Clock.NEVER);
  }

  Checkpointer.Urgency getUrgency() {
    if (!isRestoreVerified()) {
      return Checkpointer.Urgency.NONE;
    }
    if (hasWithheldWindows()) {
      return isWithheldRowNeeded ? Checkpointer.Urgency.IMMEDIATE : Checkpointer.Urgency.BY_VOLUME;
    }

    long boundMillis = computeBoundMillis();
    boolean isAdvancing = isAdvancing(boundMillis);
    // The bound stands still while the input is silent, so the lag is measured on both clocks.
    boolean isOverdue =
        boundMillis - durable.sealedMillis() - window.slideMillis() > maxLagMillis
            || TimeUnit.NANOSECONDS.toMillis(context.getNanos() - lastAdvanceNanos) > maxLagMillis;
    if ((isAdvancing && isOverdue)
        || expiredCount.hasProvisionalEventsAfter(durable.sealedMillis())) {
      return Checkpointer.Urgency.BY_VOLUME;
    }
    return isAdvancing || store.hasExpiredObjects()
        ? Checkpointer.Urgency.BY_AGE
        : Checkpointer.Urgency.NONE;
  }

  StoredExpiry captureState() {
    announcedMillis = chooseAnnouncement(computeBoundMillis());
    raiseWrittenTime();
    unconfirmed = new Capture(announcedMillis, sealedMillis);
    // While this checkpoint is retained, the horizon cannot pass its writtenMillis. So a successor
    // can serve the later sealed windows without waiting for a slow sink or a fill.
    long maxHorizonMillis =
        Math.max(getMaxHorizonMillis(), owner.lacksSinkOutput() ? Horizon.NO_TIME : writtenMillis);
    return new StoredExpiry(
        announcedMillis,
        sealedMillis,
        horizonMillis,
        maxHorizonMillis,
        owner.lacksSinkOutput(),
        recovery.isRestoring(),
        expiredCount.captureState(),
        lossDetector.captureState(),
        writeTimes.captureState());
  }

  void handleConfirmation() {
    if (confirmed != null && isRestoreVerified()) {
      // Once the bound stands still, the remaining steps must not each wait for maxLagMillis.
      if (confirmed.sealedMillis() > durable.sealedMillis()
          && announcedMillis > confirmed.announcedMillis()) {
        lastAdvanceNanos = context.getNanos();
      }
      durable = confirmed;
      hasDurableCheckpoints = true;
      withheldMillis = Horizon.NO_TIME;
    }
    confirmed = unconfirmed;
    unconfirmed = null;
  }

  void collectStatistics(TaskStatistics statistics) {
    if (!owner.isPublishingAllKeys() || !isSettled()) {
      return;
    }
    if (horizonMillis != Horizon.NO_TIME) {
      statistics.values().put(TaskMetric.EXPIRY_HORIZON_MILLIS, horizonMillis);
    }
    statistics
        .values()
        .put(TaskMetric.OLDEST_LIVE_ROW_MILLIS, writeTimes.findOldestWriteMillis(horizonMillis));
    expiredCount
        .computeTotal()
        .ifPresent(total -> statistics.values().put(TaskMetric.EXPIRED_EVENTS, total));
  }

  /**
   * Until the download has verified the restored segments, one of them may prove corrupt. The next
   * epoch then falls back behind all checkpoints of this one, so none of them is durable.
   */
  private boolean isRestoreVerified() {
    return store.getPendingBytes() == 0;
  }

  private void raiseWrittenTime() {
    if (writtenMillis < sealedMillis) {
      long limitMillis = Math.min(sealedMillis, findLastConfirmedBoundary());
      writtenMillis = Math.max(writtenMillis, window.findLatestStart(limitMillis));
    }
  }

  /** A backup is the older of two confirmed checkpoints, so the seal that it holds is durable. */
  private void advanceHorizon(long nowNanos) {
    if (recovery.isRestoring()) {
      horizonLimit.maybeRequestBackup(sealedMillis, /* isUrgent= */ true, nowNanos);
      if (horizonLimit.getMillis() >= sealedMillis) {
        horizonLimit.discardWrittenTime();
        recovery.finishRestore();
        context.requestStep();
      }
    } else if (computeHorizonTarget() > horizonMillis && !owner.lacksSinkOutput()) {
      horizonLimit.maybeRequestBackup(computeHorizonTarget(), isBackupUrgent(), nowNanos);
      raiseHorizon(horizonLimit.getMillis());
    }
  }

  private long computeHorizonTarget() {
    return split.isHorizonFrozen()
        ? Math.min(writtenMillis, split.getRecordedHorizonMillis())
        : writtenMillis;
  }

  /** Returns the highest horizon that this epoch or an earlier one can have had. */
  private long getMaxHorizonMillis() {
    return Math.max(horizonMillis, restoredMaxHorizonMillis);
  }

  private boolean isAdvancing(long boundMillis) {
    return owner.isPublishingAllKeys()
        && owner.checkClaimBarriers()
        && chooseAnnouncement(boundMillis) > durable.sealedMillis();
  }

  /** Returns the time that the horizon must not pass. */
  private long computeBoundMillis() {
    long progressMillis =
        Math.min(owner.getInputProgressMillis(), context.getServices().clock().getWallMillis());
    for (int candidate = 0; candidate < partialProgressMillis.length; candidate++) {
      if (owner.hasMarkers(candidate)) {
        progressMillis = Math.min(progressMillis, partialProgressMillis[candidate]);
      }
    }
    return progressMillis - window.retentionMillis();
  }

  private long findLastConfirmedBoundary() {
    return window.findExpiryBoundary(owner.findFirstUnconfirmedTime(windowEnd) - 1);
  }

  /** Windows end where others start, since the size is a multiple of the slide. */
  private long chooseAnnouncement(long boundMillis) {
    long endMillis = window.findExpiryBoundary(boundMillis);
    return endMillis - announcedMillis > window.retentionMillis() / STEP_DIVISOR
        ? endMillis
        : announcedMillis;
  }

  private void raiseHorizon(long millis) {
    if (millis > horizonMillis) {
      horizonMillis = millis;
      countedCandidates.clear();
      sealedMillis = Math.max(sealedMillis, millis);
      announcedMillis = Math.max(announcedMillis, millis);
      expiredCount.expireWindows(new Horizon(windowEnd, millis));
      writeTimes.expireWindows(millis);
      split.expireWindows(new Horizon(windowEnd, millis));
      if (horizonLimit.getMillis() >= millis) {
        expiredCount.discardIncludedCounts();
      }
    }
  }

  private void expireStoredRows() {
    if (horizonMillis > storeHorizonMillis) {
      storeHorizonMillis = horizonMillis;
      store.expireRows(new Horizon(windowEnd, horizonMillis));
    }
  }
}
