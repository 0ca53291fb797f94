package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.edge.RowSender;
import dev.braid.core.edge.UnconfirmedRows;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.task.TaskContext;
import dev.braid.state.LazyTable;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/** An owner's edges to the tasks of one sink, and their part of its checkpoint (R10). */
final class SinkOutput {
  private final KeyRouter router;
  private final int sink;
  private final LazyTable table;
  private final RowSender sender;
  private final UnconfirmedRows rows;

  /**
   * Restores the unconfirmed keys from {@code metadata}, or starts at the result topic's start
   * offsets.
   */
  SinkOutput(
      TaskContext context,
      int sink,
      LazyTable table,
      UnconfirmedRows.Table rowWriter,
      Optional<ByteReader> metadata) {
    this.router = context.getRouter();
    this.sink = sink;
    this.table = table;
    this.sender = new RowSender(context, router.listSinkTasks(sink, context.getId()), rowWriter);
    this.rows = sender.getRows();
    ResultTopic topic = context.getTopology().results().get(sink);
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      if (metadata.isPresent()) {
        restoreEdge(edge, metadata.get());
      } else {
        int[] partitions = topic.listPartitions(sender.getReceiver(edge).index());
        rows.raiseConfirmedOffsets(
            edge, Arrays.stream(partitions).mapToLong(topic.startOffsets()::get).toArray());
      }
    }
  }

  int getSink() {
    return sink;
  }

  RowSender getSender() {
    return sender;
  }

  void addChangedRow(int row, byte[] key, int offset, int length) {
    if (sender.getEdgeCount() == 1) {
      rows.addRow(0, row);
    } else if (!rows.isQueued(row)) {
      int sinkIndex = router.getSinkIndex(sink, key, offset, length);
      rows.addRow(sender.findEdge(new TaskId(TaskKind.SINK, sink, sinkIndex)), row);
    }
  }

  long countUnconfirmedRows() {
    return IntStream.range(0, sender.getEdgeCount()).mapToLong(rows::countRows).sum();
  }

  /** Writes, for each edge, its scan offsets and its unconfirmed keys. */
  void captureMetadata(ByteWriter metadata) {
    ByteWriter key = new ByteWriter();
    for (int edge = 0; edge < sender.getEdgeCount(); edge++) {
      metadata.writeSizedWords(rows.computeScanOffsets(edge));
      metadata.writeVarLong(rows.countRows(edge));
      rows.visitRows(
          edge,
          row -> {
            key.clear();
            table.copyKey(row, key);
            metadata.writeSizedBytes(key.getArray(), 0, key.size());
          });
    }
  }

  private void restoreEdge(int edge, ByteReader metadata) {
    rows.raiseConfirmedOffsets(edge, metadata.readSizedWords());
    for (int remaining = metadata.readCount(); remaining > 0; remaining--) {
      int keyLength = metadata.readVarInt();
      rows.addRow(
          edge, table.acquireRow(metadata.getArray(), metadata.skipBytes(keyLength), keyLength));
    }
  }
}
