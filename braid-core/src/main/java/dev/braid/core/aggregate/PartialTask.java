package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.edge.DeltaReceiver;
import dev.braid.core.edge.RowSender;
import dev.braid.core.edge.UnconfirmedRows;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.task.Checkpointer;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import dev.braid.state.ResidentTable;
import dev.braid.state.TaskStore;
import dev.braid.state.table.Blobs;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Accumulates a share of the events of hot keys, and sends each key's whole value to its owner
 * (R9). On each new subscription the owner gets all its rows, so nothing about owners is saved.
 */
public final class PartialTask implements Task, UnconfirmedRows.Table {
  private final TaskContext context;
  private final RowLayout layout;
  private final ResidentTable table;
  private final DeltaReceiver deltas;
  private final RowSender owners;
  private final Checkpointer checkpointer;

  /** The edge to the owner of each row. */
  private final IntArrayList rowEdges = new IntArrayList();

  private final ByteWriter keyBuffer = new ByteWriter();
  private final long[] rowBuffer;
  private final byte[][] blobBuffer;
  private long nextFlushNanos;

  public PartialTask(TaskContext context, TaskStore store) {
    this.context = context;
    this.layout = context.getTopology().plan().views().get(context.getId().stage()).layout();
    this.table = store.getResidentTable();
    this.rowBuffer = new long[layout.getWidth()];
    this.blobBuffer = Blobs.createBlobs(layout.getBlobCount());
    this.owners = new RowSender(context, context.getRouter().listOwners(context.getId()), this);
    this.deltas =
        new DeltaReceiver(
            context,
            store,
            Checkpointer.openMetadata(store),
            entries -> EntryCodec.readEntries(entries, layout, this::applyDelta));
    this.checkpointer = new Checkpointer(context, store, deltas);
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
  public void collectStatistics(TaskStatistics statistics) {
    deltas.collectStatistics(statistics);
    checkpointer.collectStatistics(statistics);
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

  private void applyDelta(byte[] key, int offset, int length, long[] delta, byte[][] blobs) {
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
      rowEdges.add(
          owners.findEdge(
              context.getRouter().getOwner(context.getId().stage(), keyBuffer.toByteArray())));
    }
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
