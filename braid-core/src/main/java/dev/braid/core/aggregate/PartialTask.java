package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.ExpiryReport;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.edge.DeltaReceiver;
import dev.braid.core.edge.RowSender;
import dev.braid.core.edge.UnconfirmedRows;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.task.Checkpointer;
import dev.braid.core.task.FinalCheckpoint;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.ResidentTable;
import dev.braid.state.TaskStore;
import dev.braid.state.table.Blobs;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates a share of the events of hot keys, and sends each key's whole value to its owner
 * (R9). On each new subscription the owner gets all its rows, so nothing about owners is saved.
 */
public final class PartialTask implements Task, UnconfirmedRows.Table, Checkpointer.Subject {
  private final TaskContext context;
  private final RowLayout layout;
  private final ResidentTable table;
  private final DeltaReceiver deltas;
  private final RowSender owners;
  private final Checkpointer checkpointer;
  private final @Nullable PartialExpiry expiry;

  /** The edge to the owner of each row. */
  private final IntArrayList rowEdges = new IntArrayList();

  private final ByteWriter keyBuffer = new ByteWriter();
  private final long[] rowBuffer;
  private final byte[][] blobBuffer;
  private long nextFlushNanos;

  public PartialTask(TaskContext context, TaskStore store) {
    this.context = context;
    ViewPlan view = context.getTopology().plan().views().get(context.getId().stage());
    this.layout = view.layout();
    this.table = store.getResidentTable();
    this.rowBuffer = new long[layout.getWidth()];
    this.blobBuffer = Blobs.createBlobs(layout.getBlobCount());
    this.owners = new RowSender(context, context.getRouter().listOwners(context.getId()), this);
    Optional<ByteReader> metadata = Checkpointer.openMetadata(store);
    this.deltas =
        new DeltaReceiver(
            context,
            store,
            metadata,
            entries -> EntryCodec.readEntries(entries, layout, this::applyDelta));
    this.expiry =
        view.findExpiringWindow()
            .map(window -> new PartialExpiry(window, owners.getEdgeCount(), metadata))
            .orElse(null);
    this.checkpointer = new Checkpointer(context, store, this);
    assignNewRows();
  }

  @Override
  public void start() {
    deltas.start();
  }

  @Override
  public void handleMessage(Message message) {
    switch (message.header().type()) {
      case DELTA_FRAME -> deltas.handleFrame(message);
      case REPLAY_REFUSAL -> deltas.handleRefusal(message);
      case ROW_STATUS -> {
        if (owners.handleStatus(message, isPublishing())) {
          queueSnapshot(owners.findEdge(message.header().sender()));
        }
      }
      default ->
          throw new FormatException(
              "a partial task got a message of type " + message.header().type());
    }
  }

  @Override
  public void handleNotice(int partition, DeltaFrame notice, SourceProgress progress) {
    deltas.handleFrame(partition, notice, progress);
  }

  @Override
  public void handlePlacement() {
    deltas.handlePlacement();
  }

  @Override
  public long step(long nowNanos) {
    long deadline = deltas.step(nowNanos);
    if (expiry != null && expiry.hasNewHorizons()) {
      removeExpiredRows(expiry);
    }
    if (deltas.isStarted()) {
      deadline = Math.min(deadline, checkpointer.step(nowNanos));
    }
    if (!isPublishing()) {
      return deadline;
    }
    if (isCurrent()) {
      owners.markCurrent();
    }
    if (nowNanos < nextFlushNanos) {
      return Math.min(deadline, nextFlushNanos);
    }
    nextFlushNanos = nowNanos + context.getSettings().flushIntervalNanos();
    return Math.min(deadline, owners.sendRows(nowNanos, deltas.computeCompleteThroughMillis()));
  }

  @Override
  public boolean isPublishing() {
    return deltas.hasPassedBarrier();
  }

  @Override
  public boolean isCurrent() {
    return deltas.hasCaughtUp();
  }

  @Override
  public boolean prepareHandover(long requestNanos) {
    return checkpointer.requestCheckpointAfter(requestNanos);
  }

  @Override
  public FinalCheckpoint prepareFinalCheckpoint() {
    return deltas.prepareFinalCheckpoint();
  }

  @Override
  public void collectStatistics(TaskStatistics statistics) {
    deltas.collectStatistics(statistics);
    checkpointer.collectStatistics(statistics);
    statistics.values().put(TaskMetric.SPLIT_ROWS, (long) table.getRowCount());
  }

  @Override
  public boolean writeRow(int edge, int row, ByteWriter entries) {
    loadKey(row);
    table.readRow(row, rowBuffer);
    table.readBlobs(row, blobBuffer);
    EntryCodec.writeEntry(
        entries,
        keyBuffer.getArray(),
        0,
        keyBuffer.size(),
        rowBuffer,
        0,
        rowBuffer.length,
        blobBuffer);
    return true;
  }

  @Override
  public void handleHorizon(int edge, long horizonMillis) {
    if (expiry != null) {
      expiry.recordHorizon(edge, horizonMillis);
    }
  }

  @Override
  public @Nullable ExpiryReport createExpiryReport(int edge, boolean isDrained) {
    return expiry == null
        ? null
        : expiry.createReport(edge, isDrained ? deltas.getProgressMillis() : Horizon.NO_TIME);
  }

  @Override
  public Checkpointer.Urgency getUrgency() {
    Checkpointer.Urgency urgency = deltas.getUrgency();
    return urgency == Checkpointer.Urgency.NONE && expiry != null && expiry.hasExpiredObjects()
        ? Checkpointer.Urgency.BY_AGE
        : urgency;
  }

  @Override
  public void captureMetadata(ByteWriter metadata) {
    deltas.captureMetadata(metadata);
    if (expiry != null) {
      expiry.captureMetadata(metadata);
    }
  }

  @Override
  public void handleConfirmation() {
    deltas.handleConfirmation();
  }

  private void removeExpiredRows(PartialExpiry expiry) {
    int[] newNumbers = expiry.removeExpiredRows(table, rowEdges, rowBuffer);
    for (int row = 0; row < newNumbers.length; row++) {
      if (newNumbers[row] >= 0) {
        rowEdges.set(newNumbers[row], rowEdges.getInt(row));
      }
    }
    rowEdges.size(table.getRowCount());
    owners.renumberRows(newNumbers);
  }

  private void applyDelta(byte[] key, int offset, int length, long[] delta, byte[][] blobs) {
    if (expiry != null && expiry.mayBeExpired(key, offset, length)) {
      int edge = findOwnerEdge(key, offset, length);
      if (expiry.discardIfExpired(edge, key, offset, length, delta[RowLayout.VERSION])) {
        return;
      }
    }
    int row = table.findOrInsertRow(key, offset, length);
    table.readRow(row, rowBuffer);
    layout.merge(rowBuffer, 0, delta, 0);
    table.writeRow(row, rowBuffer);
    table.readBlobs(row, blobBuffer);
    layout.mergeBlobs(blobBuffer, blobs, 0);
    table.writeBlobs(row, blobBuffer);
    assignNewRows();
    owners.getRows().addRow(rowEdges.getInt(row), row);
  }

  private void assignNewRows() {
    for (int row = rowEdges.size(); row < table.getRowCount(); row++) {
      loadKey(row);
      rowEdges.add(findOwnerEdge(keyBuffer.getArray(), 0, keyBuffer.size()));
    }
  }

  private int findOwnerEdge(byte[] key, int offset, int length) {
    int ownerIndex = context.getRouter().getOwnerIndex(key, offset, length);
    return owners.findEdge(new TaskId(TaskKind.AGGREGATE, context.getId().stage(), ownerIndex));
  }

  private void queueSnapshot(int edge) {
    for (int row = 0; row < rowEdges.size(); row++) {
      if (rowEdges.getInt(row) == edge) {
        owners.getRows().addRow(edge, row);
      }
    }
  }

  private void loadKey(int row) {
    keyBuffer.clear();
    table.copyKey(row, keyBuffer);
  }
}
