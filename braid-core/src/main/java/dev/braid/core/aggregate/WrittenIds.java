package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.accumulator.RecordCopy;
import dev.braid.core.channel.RejectedRow;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.LazyTable;
import dev.braid.state.TaskStore;
import dev.braid.state.table.Blobs;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Records in an owner's rows which ids the result topic has, and lets the store forget them after
 * the retention (R17). The row's only extremum is the time of its last confirmation. See
 * journal/deduplication.md and specs/deduplication.pml.
 */
final class WrittenIds {
  /**
   * Each step costs a pass over the rows in memory, so it is at least this part of the retention.
   */
  private static final int STEP_DIVISOR = 8;

  /** A successor may restore either of the last two checkpoints (R11). */
  private static final int RETAINED_CHECKPOINT_COUNT = 2;

  private static final long NO_OFFSETS = -1;

  private final TaskContext context;
  private final TaskStore store;
  private final LazyTable table;
  private final Clock clock;
  private final long retentionMillis;
  private final int writtenWord;
  private final int markWord;
  private final long[] confirmation;
  private final byte[][] confirmationBlobs;
  private final SentRows sentRows;

  private long horizonMillis = Horizon.NO_TIME;

  /** Once the horizon has passed this time, no row is left to expire. */
  private long lastWrittenMillis;

  private int missingCheckpointCount;

  /** The sum of the scan offsets in the last checkpoint of this epoch. */
  private long capturedOffsetSum = NO_OFFSETS;

  /** The backup that {@link #prepareFinalBackup} has requested, and the sum of its scan offsets. */
  private long finalSequence;

  private long finalOffsetSum = NO_OFFSETS;

  private WrittenIds(
      TaskContext context,
      TaskStore store,
      OwnedRowLayout layout,
      RecordCopy copy,
      SentRows sentRows) {
    this.context = context;
    this.store = store;
    this.table = store.getLazyTable();
    this.clock = context.getServices().clock();
    retentionMillis = copy.retentionMillis();
    writtenWord = layout.view().getExtremumWord(0);
    markWord = layout.view().getWidth();
    confirmation = new long[layout.getWidth()];
    confirmation[writtenWord] = 1;
    confirmationBlobs = Blobs.createBlobs(layout.getBlobCount());
    confirmationBlobs[0] = RecordCopy.WRITTEN;
    this.sentRows = sentRows;
    lastWrittenMillis = clock.getWallMillis();
  }

  /** Returns null unless the view of the task deduplicates. */
  static @Nullable WrittenIds createIfNeeded(
      TaskContext context, TaskStore store, SentRows sentRows) {
    JobPlan plan = context.getTopology().plan();
    int view = context.getId().stage();
    return plan.views()
        .get(view)
        .findRecordCopy()
        .map(copy -> new WrittenIds(context, store, OwnedRowLayout.of(plan, view), copy, sentRows))
        .orElse(null);
  }

  /** Also takes the rows that the frame omits as duplicates, whose values it has yet to discard. */
  void recordSentRow(int edge, int row) {
    sentRows.addRow(edge, row);
  }

  /** Marks the ids of the edge's frame as written, except for {@code rejectedRows}. */
  void recordConfirmation(int edge, List<RejectedRow> rejectedRows) {
    // After a backward step of the clocks, their time could already be below the horizon.
    long writtenMillis =
        Math.max(context.getLease().getLatestWallMillis(), horizonMillis + retentionMillis);
    confirmation[writtenWord + 1] = writtenMillis;
    sentRows.confirmRows(
        edge,
        rejectedRows,
        key -> {
          int row = table.mergeRow(key.getArray(), 0, key.size(), confirmation);
          table.mergeBlobs(row, confirmationBlobs);
          lastWrittenMillis = Math.max(lastWrittenMillis, writtenMillis);
          missingCheckpointCount = RETAINED_CHECKPOINT_COUNT;
        });
  }

  /**
   * Expires the ids that were confirmed a retention before {@code topicCompleteThroughMillis}.
   * Every copy that was acknowledged before that time has been compared with them.
   */
  void maybeRaiseHorizon(long topicCompleteThroughMillis) {
    long boundMillis =
        Math.min(topicCompleteThroughMillis, clock.getWallMillis()) - retentionMillis;
    // A checkpoint that is being written has earlier cursors, so its replay needs those ids.
    if (boundMillis - horizonMillis > retentionMillis / STEP_DIVISOR
        && horizonMillis < lastWrittenMillis
        && !store.isWritingCheckpoint()) {
      horizonMillis = boundMillis;
      store.expireRows(Horizon.ofRows(this::getExpiryTime, horizonMillis));
    }
  }

  /**
   * Confirmations change rows, so they need checkpoints also after the input has ended. So do scan
   * offsets that have passed a transaction marker or another owner's record: once Kafka has deleted
   * that, a scan from before it would stop the sink.
   */
  boolean needsCheckpoint(LongSupplier scanOffsetSum) {
    return missingCheckpointCount > 0
        || store.hasExpiredObjects()
        || scanOffsetSum.getAsLong() != capturedOffsetSum;
  }

  void handleCapture(long scanOffsetSum) {
    if (scanOffsetSum != capturedOffsetSum) {
      capturedOffsetSum = scanOffsetSum;
      missingCheckpointCount = RETAINED_CHECKPOINT_COUNT;
    }
    missingCheckpointCount = Math.max(0, missingCheckpointCount - 1);
  }

  /**
   * Returns whether both checkpoints and the backup have the scan offsets, or asks for that. The
   * topic's retention may then pass while the job is stopped. No row may be unconfirmed.
   */
  boolean prepareFinalBackup(long scanOffsetSum) {
    if (scanOffsetSum != finalOffsetSum && context.areFinalWritesPermitted()) {
      finalOffsetSum = scanOffsetSum;
      finalSequence = store.getBackup().requestFreshBackup();
    }
    return scanOffsetSum == finalOffsetSum && store.getBackup().hasBackup(finalSequence);
  }

  /** A newer entry may subtract the row's mark, and would then cancel that of a later copy. */
  private long getExpiryTime(long[] words, int offset) {
    boolean isSettled = words[offset + writtenWord] != 0 && words[offset + markWord] == 0;
    return isSettled ? words[offset + writtenWord + 1] : Long.MAX_VALUE;
  }
}
