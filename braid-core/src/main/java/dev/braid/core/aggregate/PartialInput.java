package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.edge.InputAllowance;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.TaskStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An owner's edges from its partial tasks (R9). A row is compared with its stored slot, which may
 * have to be loaded first. Until all rows of a frame are applied, the frame counts as still on its
 * way: it is not confirmed, and neither its own progress nor that of later notices takes effect.
 */
final class PartialInput implements RowReceiver.Listener {
  /** Rows are loaded and applied in groups of this size, between two looks at the memory budget. */
  private static final int GROUP_ROW_COUNT = 32;

  private static final int MAX_GROUPS_PER_STEP = 32;

  private record Row(byte[] key, long[] words, byte[][] blobs) {}

  /** {@code rows} are those of {@code frame} that are not applied yet. */
  private record PendingFrame(RowFrame frame, int sizeBytes, ArrayDeque<Row> rows) {}

  private final TaskContext context;
  private final TaskStore store;
  private final InputAllowance allowance;
  private final RowLayout layout;
  private final List<TaskId> candidates;
  private final Slots slots;
  private final @Nullable WindowExpiry expiry;
  private final OwnedRows.ChangeListener listener;
  private final RowReceiver receiver;
  private final @Nullable PendingFrame[] pendingFrames;
  private final BitSet edgesAwaitingSnapshot = new BitSet();
  private final long[] completeThroughMillis;

  /** For each edge, the {@link ChangeLog} stamp up to which the slots include every change. */
  private final long[] coveredStamps;

  private ExpiryBackup.Version sentBackupVersion = ExpiryBackup.INITIAL.version();

  PartialInput(
      TaskContext context,
      TaskStore store,
      Slots slots,
      @Nullable WindowExpiry expiry,
      OwnedRows.ChangeListener listener,
      Optional<ByteReader> metadata) {
    this.context = context;
    this.store = store;
    this.allowance = new InputAllowance(store::isFull);
    this.layout = context.getTopology().plan().views().get(context.getId().stage()).layout();
    this.candidates = context.getRouter().listCandidates(context.getId());
    this.slots = slots;
    this.expiry = expiry;
    this.listener = listener;
    this.receiver = new RowReceiver(context, candidates, this);
    this.pendingFrames = new PendingFrame[candidates.size()];
    this.completeThroughMillis = new long[candidates.size()];
    this.coveredStamps =
        ResidentRowMigration.selectLazyRowFields(store, metadata)
            .map(ByteReader::readSizedWords)
            .orElse(new long[candidates.size()]);
    edgesAwaitingSnapshot.set(0, candidates.size());
  }

  RowReceiver getReceiver() {
    return receiver;
  }

  boolean hasAllSnapshots() {
    return edgesAwaitingSnapshot.isEmpty();
  }

  /** Returns the time before which the slots include every split event, or 0 if it is unknown. */
  long computeCompleteThroughMillis() {
    return Arrays.stream(completeThroughMillis).reduce(Long.MAX_VALUE, Math::min);
  }

  void captureMetadata(ByteWriter metadata) {
    metadata.writeSizedWords(coveredStamps);
  }

  @Override
  public void handleFrame(int edge, RowFrame frame) {
    if (frame.isNotice() && findPendingFrame(edge) != null) {
      return;
    }
    int sizeBytes = frame.rows().getRemaining();
    ArrayDeque<Row> rows = new ArrayDeque<>(0);
    EntryCodec.readEntries(
        frame.rows(),
        layout,
        (key, offset, length, words, blobs) ->
            rows.add(
                new Row(
                    Arrays.copyOfRange(key, offset, offset + length),
                    words.clone(),
                    blobs.clone())));
    pendingFrames[edge] = new PendingFrame(frame, sizeBytes, rows);
    applyPendingFrame(edge, context.getNanos());
  }

  @Override
  public long getHorizonMillis() {
    return expiry == null ? Horizon.NO_TIME : expiry.getHorizonMillis();
  }

  @Override
  public @Nullable ExpiryBackup getExpiryBackup() {
    return expiry == null ? null : expiry.getReplication().getBackup();
  }

  @Override
  public boolean isBackupUrgent() {
    return expiry != null && expiry.isBackupUrgent();
  }

  @Override
  public long getCoveredStamp(int edge) {
    return coveredStamps[edge];
  }

  /** Returns the time of the next call. */
  long step(long nowNanos) {
    long deadline = receiver.step(nowNanos);
    for (int edge = 0; edge < pendingFrames.length; edge++) {
      deadline = Math.min(deadline, applyPendingFrame(edge, nowNanos));
    }
    return deadline;
  }

  /**
   * Sends a new backup at once, because the horizon waits until the partial tasks have stored it.
   */
  void sendChangedBackup() {
    ExpiryBackup backup = getExpiryBackup();
    if (backup != null && backup.version().isAfter(sentBackupVersion)) {
      sentBackupVersion = backup.version();
      receiver.sendAllStatuses();
    }
  }

  /** Drops the frame of an earlier subscription, whose sender may have been reset since. */
  private @Nullable PendingFrame findPendingFrame(int edge) {
    PendingFrame pending = pendingFrames[edge];
    if (pending != null && !receiver.isCurrent(edge, pending.frame())) {
      pendingFrames[edge] = null;
    }
    return pendingFrames[edge];
  }

  /** Returns the time of the next call. */
  private long applyPendingFrame(int edge, long nowNanos) {
    PendingFrame pending = findPendingFrame(edge);
    if (pending == null) {
      return Clock.NEVER;
    }
    int candidate = candidates.indexOf(receiver.getSender(edge));
    for (int groupCount = 0; !pending.rows().isEmpty(); groupCount++) {
      if (groupCount == MAX_GROUPS_PER_STEP) {
        return nowNanos;
      }
      if (!allowance.hasRoom(pending.sizeBytes()) || !applyGroup(candidate, pending)) {
        return nowNanos + context.getSettings().retryIntervalNanos();
      }
    }
    pendingFrames[edge] = null;
    allowance.recordFrame(pending.sizeBytes());
    finishFrame(edge, candidate, pending.frame());
    return Clock.NEVER;
  }

  /** Applies those of the first rows that are loaded, and returns whether there were any. */
  private boolean applyGroup(int candidate, PendingFrame pending) {
    int previousCount = pending.rows().size();
    Iterator<Row> rows = pending.rows().iterator();
    for (int rowCount = 0; rowCount < GROUP_ROW_COUNT && rows.hasNext(); rowCount++) {
      if (applyRow(candidate, rows.next())) {
        rows.remove();
      }
    }
    return pending.rows().size() < previousCount;
  }

  /** Returns false while the row's slot is being loaded. */
  private boolean applyRow(int candidate, Row row) {
    byte[] key = row.key();
    if (expiry != null && expiry.isSealed(key, 0, key.length)) {
      return true;
    }
    Slots.Replacement outcome = slots.replaceSlot(candidate, key, row.words(), row.blobs());
    if (outcome == Slots.Replacement.REPLACED) {
      listener.handleChange(
          store.getLazyTable().acquireRow(key, 0, key.length), key, 0, key.length);
    }
    return outcome != Slots.Replacement.LOADING;
  }

  private void finishFrame(int edge, int candidate, RowFrame frame) {
    if (expiry != null) {
      expiry.handleReport(candidate, Objects.requireNonNull(frame.expiry()));
    }
    if (frame.isSnapshotComplete()) {
      edgesAwaitingSnapshot.clear(edge);
    }
    if (frame.completeThroughMillis() > 0) {
      completeThroughMillis[edge] = frame.completeThroughMillis();
    }
    coveredStamps[edge] = Math.max(coveredStamps[edge], frame.coveredStamp());
    if (!frame.isNotice()) {
      receiver.confirmFrame(edge, frame);
    }
  }
}
