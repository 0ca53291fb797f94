package dev.braid.core.sink;

import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.task.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a sink from writing a version twice (R10).
 *
 * <p>Within one subscription an owner sends each version once. So only the snapshot that opens a
 * subscription can repeat a row, and the sink needs no memory of rows otherwise. It holds a
 * snapshot's first frame back until it has read the part of the topic that may contain those rows:
 * from the frame's scan offsets to the end of the last transaction with rows of that owner.
 */
final class SnapshotFilter {
  private final TaskContext context;
  private final ResultWriter writer;
  private final RowReceiver owners;
  private final Consumer<SinkFrame> onReady;
  private final Consumer<Exception> onFailure;
  private final long[][] lastWriteOffsets;
  private final @Nullable WrittenVersions[] writtenVersions;
  private final List<SinkFrame> heldFrames = new ArrayList<>();
  private boolean isScanning;

  SnapshotFilter(
      TaskContext context,
      ResultWriter writer,
      RowReceiver owners,
      Consumer<SinkFrame> onReady,
      Consumer<Exception> onFailure) {
    this.context = context;
    this.writer = writer;
    this.owners = owners;
    this.onReady = onReady;
    this.onFailure = onFailure;
    this.lastWriteOffsets = new long[owners.getEdgeCount()][];
    this.writtenVersions = new WrittenVersions[owners.getEdgeCount()];
  }

  /** Records that every row written so far, by any epoch, lies before {@code endOffsets}. */
  void recordInitialization(long[] endOffsets) {
    Arrays.fill(lastWriteOffsets, endOffsets);
  }

  void recordCommit(int edge, long[] endOffsets) {
    lastWriteOffsets[edge] = endOffsets;
  }

  /** Passes the frame on, at once or after a scan. */
  void addFrame(int edge, RowFrame frame) {
    if (frame.sequence() == 1) {
      heldFrames.add(new SinkFrame(edge, frame, null));
    } else {
      passFrame(edge, frame);
    }
  }

  /**
   * Starts one scan for all held frames, except those whose owner has rows in the open transaction.
   */
  void maybeStartScan(IntPredicate isInOpenTransaction) {
    heldFrames.removeIf(held -> !owners.isCurrent(held.edge(), held.frame()));
    if (isScanning || heldFrames.isEmpty()) {
      return;
    }
    List<SinkFrame> frames = new ArrayList<>();
    for (Iterator<SinkFrame> iterator = heldFrames.iterator(); iterator.hasNext(); ) {
      SinkFrame held = iterator.next();
      if (isInOpenTransaction.test(held.edge())) {
        continue;
      }
      iterator.remove();
      if (mayRepeatRows(held)) {
        frames.add(held);
      } else {
        writtenVersions[held.edge()] = null;
        passFrame(held.edge(), held.frame());
      }
    }
    if (!frames.isEmpty()) {
      scanTopic(frames);
    }
  }

  private boolean mayRepeatRows(SinkFrame held) {
    RowFrame frame = held.frame();
    long[] toOffsets = lastWriteOffsets[held.edge()];
    boolean hasRows = frame.rows().hasRemaining() || !frame.isSnapshotComplete();
    return hasRows
        && IntStream.range(0, toOffsets.length)
            .anyMatch(index -> frame.scanOffsets()[index] < toOffsets[index]);
  }

  private void scanTopic(List<SinkFrame> frames) {
    long[] fromOffsets = frames.get(0).frame().scanOffsets().clone();
    long[] toOffsets = fromOffsets.clone();
    BitSet ownerIndexes = new BitSet();
    for (SinkFrame held : frames) {
      ownerIndexes.set(owners.getSender(held.edge()).index());
      for (int index = 0; index < fromOffsets.length; index++) {
        fromOffsets[index] = Math.min(fromOffsets[index], held.frame().scanOffsets()[index]);
        toOffsets[index] = Math.max(toOffsets[index], lastWriteOffsets[held.edge()][index]);
      }
    }
    WrittenVersions versions = new WrittenVersions(context.getRouter(), ownerIndexes);
    isScanning = true;
    writer.scanRecords(
        fromOffsets,
        toOffsets,
        versions,
        context.createCallback(
            recordCount -> {
              isScanning = false;
              for (SinkFrame held : frames) {
                if (owners.isCurrent(held.edge(), held.frame())) {
                  writtenVersions[held.edge()] = versions;
                  passFrame(held.edge(), held.frame());
                }
              }
            },
            failure -> {
              isScanning = false;
              onFailure.accept(failure);
            }));
  }

  private void passFrame(int edge, RowFrame frame) {
    onReady.accept(new SinkFrame(edge, frame, writtenVersions[edge]));
    if (frame.isSnapshotComplete()) {
      writtenVersions[edge] = null;
    }
  }
}
