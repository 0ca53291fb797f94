package dev.braid.core.sink;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.sink.TopicScan.Range;
import dev.braid.core.task.TaskContext;
import dev.braid.state.store.DiskCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a sink from writing a version twice (R10).
 *
 * <p>Within one subscription an owner sends each version once. So only the snapshot that opens a
 * subscription can repeat a row, and the sink needs no memory of rows otherwise. It holds a
 * snapshot's frames back until it has read the part of the topic that may contain those rows: from
 * the first frame's scan offsets to the end of the last earlier transaction with rows of that
 * owner.
 */
final class SnapshotFilter {
  private static final class Edge {
    /** Every row of the owner that was written so far lies before these offsets. */
    long[] lastWriteOffsets;

    /** The scan offsets of an announced snapshot for which no scan has started. */
    long @Nullable [] announcedOffsets;

    @Nullable RowFrame heldFrame;

    /** Where the remaining rows of the snapshot may be, or null if none can repeat a record. */
    @Nullable Range snapshotRange;

    @Nullable TopicScan scan;

    Edge(long[] lastWriteOffsets) {
      this.lastWriteOffsets = lastWriteOffsets;
    }
  }

  private final TaskContext context;
  private final ResultWriter writer;
  private final DiskCache disk;
  private final PoolAccount memory;
  private final RowReceiver owners;
  private final Consumer<SinkFrame> onReady;
  private final Consumer<Exception> onFailure;
  private final Edge[] edges;

  /** The edges that have a held frame or announced offsets. */
  private final BitSet waitingEdges = new BitSet();

  private final List<TopicScan> openScans = new ArrayList<>();
  private long lingerEndNanos = Clock.NEVER;
  private long diskRetryNanos = Long.MIN_VALUE;

  SnapshotFilter(
      TaskContext context,
      ResultWriter writer,
      DiskCache disk,
      RowReceiver owners,
      Consumer<SinkFrame> onReady,
      Consumer<Exception> onFailure) {
    this.context = context;
    this.writer = writer;
    this.disk = disk;
    this.memory = context.openMemoryAccount(MemoryArea.SINKS);
    this.owners = owners;
    this.onReady = onReady;
    this.onFailure = onFailure;
    this.edges = new Edge[owners.getEdgeCount()];
    resetEdges(new long[0]);
  }

  /**
   * Forgets all snapshots and scans, since the partitions may have lost what a scan has found.
   * Every row written so far, by any epoch, lies before {@code endOffsets}.
   */
  void resetEdges(long[] endOffsets) {
    Arrays.setAll(edges, edge -> new Edge(endOffsets));
    waitingEdges.clear();
  }

  void recordCommit(int edge, long[] endOffsets) {
    edges[edge].lastWriteOffsets = endOffsets;
  }

  /**
   * Makes scans do without the disk for a while. Each then covers only the frames that are held,
   * which takes as little memory but reads the topic once for each frame of a snapshot.
   */
  void recordDiskFailure() {
    diskRetryNanos = context.getNanos() + context.getSettings().checkpointIntervalNanos();
  }

  /** Passes the frame on, at once or after a scan. */
  void addFrame(int edge, RowFrame frame) {
    if (frame.sequence() == 1 || edges[edge].snapshotRange != null) {
      edges[edge].announcedOffsets = null;
      edges[edge].heldFrame = frame;
      waitingEdges.set(edge);
    } else {
      onReady.accept(new SinkFrame(edge, frame, null));
    }
  }

  /**
   * Scans ahead for a snapshot that an owner has announced, while that owner waits for its barrier.
   */
  void announceSnapshot(int edge, long[] scanOffsets) {
    edges[edge].announcedOffsets = scanOffsets;
    waitingEdges.set(edge);
  }

  /**
   * Passes on the held frames that a scan covers, and starts one scan for the others and for the
   * announced snapshots. Both wait while their owner has rows in the open transaction. Returns the
   * time of the next call.
   */
  long maybeStartScan(long nowNanos, IntPredicate isInOpenTransaction, boolean expectsFirstFrames) {
    if (waitingEdges.isEmpty()) {
      lingerEndNanos = Clock.NEVER;
      return Clock.NEVER;
    }
    boolean usesDisk = nowNanos >= diskRetryNanos;
    Map<Integer, Range> neededRanges = new TreeMap<>();
    for (int edge : waitingEdges.stream().filter(isInOpenTransaction.negate()).toArray()) {
      Range needed = advanceEdge(edge, usesDisk);
      waitingEdges.set(edge, needed != null);
      if (needed != null) {
        neededRanges.put(edge, needed);
      }
    }
    if (neededRanges.isEmpty() || isScanning()) {
      return Clock.NEVER;
    }
    // Owners that failed together answer at about the same time, and should share the scan.
    lingerEndNanos =
        Math.min(lingerEndNanos, nowNanos + context.getSettings().getMaxRetryIntervalNanos());
    if (expectsFirstFrames && nowNanos < lingerEndNanos) {
      return lingerEndNanos;
    }
    startScan(neededRanges, usesDisk);
    return Clock.NEVER;
  }

  /** Closes the scans that neither an edge nor one of {@code unencodedFrames} needs. */
  void closeUnusedScans(List<SinkFrame> unencodedFrames) {
    for (int index = openScans.size() - 1; index >= 0; index--) {
      TopicScan scan = openScans.get(index);
      if (Arrays.stream(edges).noneMatch(edge -> scan.equals(edge.scan))
          && unencodedFrames.stream().noneMatch(frame -> scan.equals(frame.scan()))) {
        openScans.remove(index).close();
      }
    }
  }

  void close() {
    openScans.forEach(TopicScan::close);
  }

  /**
   * Passes the edge's held frame on if it can. Returns the range that the edge waits for, or null.
   */
  private @Nullable Range advanceEdge(int index, boolean usesDisk) {
    Edge edge = edges[index];
    RowFrame frame = edge.heldFrame;
    if (frame == null || !owners.isCurrent(index, frame)) {
      edge.heldFrame = null;
      return (edge.announcedOffsets == null || !usesDisk)
          ? null
          : new Range(edge.announcedOffsets, edge.lastWriteOffsets);
    }
    if (frame.sequence() == 1) {
      boolean hasRows = frame.rows().hasRemaining() || !frame.isSnapshotComplete();
      Range range = new Range(frame.scanOffsets(), edge.lastWriteOffsets);
      edge.snapshotRange = hasRows && !range.isEmpty() ? range : null;
    }
    if (edge.snapshotRange == null) {
      edge.scan = null;
    } else if (edge.scan == null || !edge.scan.coversFrame(frame, edge.snapshotRange)) {
      return edge.snapshotRange;
    }
    edge.heldFrame = null;
    onReady.accept(new SinkFrame(index, frame, edge.scan));
    if (frame.isSnapshotComplete()) {
      edge.snapshotRange = null;
      edge.scan = null;
    }
    return null;
  }

  private boolean isScanning() {
    return Arrays.stream(edges).anyMatch(edge -> edge.scan != null && edge.scan.isRunning());
  }

  private void startScan(Map<Integer, Range> rangesByEdge, boolean usesDisk) {
    BitSet ownerIndexes = new BitSet();
    List<RowFrame> selectedFrames = new ArrayList<>();
    for (int edge : rangesByEdge.keySet()) {
      ownerIndexes.set(owners.getSender(edge).index());
      if (!usesDisk) {
        selectedFrames.add(Objects.requireNonNull(edges[edge].heldFrame));
      }
    }
    Range range = rangesByEdge.values().stream().reduce(Range::extendTo).orElseThrow();
    TopicScan scan = new TopicScan(context, disk, memory, range, ownerIndexes, selectedFrames);
    for (int edge : rangesByEdge.keySet()) {
      edges[edge].announcedOffsets = null;
      edges[edge].scan = scan;
    }
    openScans.add(scan);
    scan.startScan(writer, onFailure);
  }
}
