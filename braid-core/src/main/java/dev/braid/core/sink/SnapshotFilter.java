package dev.braid.core.sink;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.task.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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

  /** The scan offsets of announced snapshots for which no scan has started. */
  private final Map<Integer, long[]> announcedOffsets = new TreeMap<>();

  /** The completed scans that no first frame has taken yet. */
  private final Map<Integer, Scan> scans = new TreeMap<>();

  /** The edges that still need the running scan. */
  private final Set<Integer> scanningEdges = new TreeSet<>();

  private boolean isScanning;
  private long lingerEndNanos = Clock.NEVER;

  private record Scan(long[] fromOffsets, long[] toOffsets, WrittenVersions versions) {}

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
      announcedOffsets.remove(edge);
      heldFrames.add(new SinkFrame(edge, frame, null));
    } else {
      passFrame(edge, frame);
    }
  }

  /**
   * Scans ahead for a snapshot that an owner has announced, while that owner waits for its barrier.
   */
  void announceSnapshot(int edge, long[] scanOffsets) {
    announcedOffsets.put(edge, scanOffsets);
  }

  /**
   * Passes on the held frames that a scan covers, and starts one scan for the others and for the
   * announced snapshots. Both wait while their owner has rows in the open transaction. Returns the
   * time of the next call.
   */
  long maybeStartScan(long nowNanos, IntPredicate isInOpenTransaction) {
    heldFrames.removeIf(held -> !owners.isCurrent(held.edge(), held.frame()));
    if (heldFrames.isEmpty() && announcedOffsets.isEmpty()) {
      lingerEndNanos = Clock.NEVER;
      return Clock.NEVER;
    }
    Map<Integer, long[]> neededOffsets = new TreeMap<>(announcedOffsets);
    for (Iterator<SinkFrame> iterator = heldFrames.iterator(); iterator.hasNext(); ) {
      SinkFrame held = iterator.next();
      int edge = held.edge();
      if (isInOpenTransaction.test(edge)) {
        continue;
      }
      if (mayRepeatRows(held) && !isScanned(edge, held.frame().scanOffsets())) {
        neededOffsets.put(edge, held.frame().scanOffsets());
      } else {
        iterator.remove();
        scanningEdges.remove(edge);
        Scan scan = scans.remove(edge);
        writtenVersions[edge] = scan == null ? null : scan.versions();
        passFrame(edge, held.frame());
      }
    }
    neededOffsets.keySet().removeIf(isInOpenTransaction::test);
    if (isScanning || neededOffsets.isEmpty()) {
      return Clock.NEVER;
    }
    // Owners that failed together answer at about the same time, and should share the scan.
    lingerEndNanos =
        Math.min(lingerEndNanos, nowNanos + context.getSettings().getMaxRetryIntervalNanos());
    if (owners.hasUnansweredEdges() && nowNanos < lingerEndNanos) {
      return lingerEndNanos;
    }
    announcedOffsets.keySet().removeAll(neededOffsets.keySet());
    scanTopic(neededOffsets);
    return Clock.NEVER;
  }

  private boolean mayRepeatRows(SinkFrame held) {
    RowFrame frame = held.frame();
    boolean hasRows = frame.rows().hasRemaining() || !frame.isSnapshotComplete();
    return hasRows && !isAtMost(lastWriteOffsets[held.edge()], frame.scanOffsets());
  }

  private boolean isScanned(int edge, long[] scanOffsets) {
    Scan scan = scans.get(edge);
    return scan != null
        && isAtMost(scan.fromOffsets(), scanOffsets)
        && isAtMost(lastWriteOffsets[edge], scan.toOffsets());
  }

  private void scanTopic(Map<Integer, long[]> scanOffsetsByEdge) {
    long[] fromOffsets = scanOffsetsByEdge.values().iterator().next().clone();
    long[] toOffsets = fromOffsets.clone();
    BitSet ownerIndexes = new BitSet();
    scanOffsetsByEdge.forEach(
        (edge, scanOffsets) -> {
          ownerIndexes.set(owners.getSender(edge).index());
          for (int index = 0; index < fromOffsets.length; index++) {
            fromOffsets[index] = Math.min(fromOffsets[index], scanOffsets[index]);
            toOffsets[index] = Math.max(toOffsets[index], lastWriteOffsets[edge][index]);
          }
        });
    Scan scan =
        new Scan(fromOffsets, toOffsets, new WrittenVersions(context.getRouter(), ownerIndexes));
    scanOffsetsByEdge.keySet().forEach(scans::remove);
    scanningEdges.addAll(scanOffsetsByEdge.keySet());
    isScanning = true;
    writer.scanRecords(
        fromOffsets,
        toOffsets,
        scan.versions(),
        context.createCallback(
            recordCount -> {
              isScanning = false;
              scanningEdges.forEach(edge -> scans.put(edge, scan));
              scanningEdges.clear();
            },
            failure -> {
              isScanning = false;
              scanningEdges.clear();
              onFailure.accept(failure);
            }));
  }

  private static boolean isAtMost(long[] offsets, long[] limits) {
    return IntStream.range(0, offsets.length).allMatch(index -> offsets[index] <= limits[index]);
  }

  private void passFrame(int edge, RowFrame frame) {
    onReady.accept(new SinkFrame(edge, frame, writtenVersions[edge]));
    if (frame.isSnapshotComplete()) {
      writtenVersions[edge] = null;
    }
  }
}
