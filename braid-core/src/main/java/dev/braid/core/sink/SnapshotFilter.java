package dev.braid.core.sink;

import dev.braid.base.memory.PoolAccount;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.edge.RowReceiver;
import dev.braid.core.task.TaskContext;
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
 * owner, without the frame's settled ranges.
 *
 * <p>A scan that skips offsets can find a record that a skipped one has superseded. That is
 * harmless only while versions rise. So if an earlier release may have lowered rows, each scan
 * covers all records of its owners from its first offset on.
 */
final class SnapshotFilter {
  /** A short scan has at most one offset for this many bytes of a frame's size limit. */
  private static final int FRAME_BYTES_PER_SHORT_SCAN_OFFSET = 32;

  private static final int MIN_SHORT_SCAN_OFFSET_COUNT = 1024;

  private static final class Edge {
    /** Every row of the owner that was written so far lies before these offsets. */
    long[] lastWriteOffsets;

    /** The notice of an announced snapshot for which no scan has started. */
    @Nullable RowFrame announcement;

    @Nullable RowFrame heldFrame;

    /** Where the remaining rows of the snapshot may be, or null if none can repeat a record. */
    @Nullable OffsetRanges snapshotRanges;

    final EdgeScans scans;
    final RecentVersions recentVersions;

    Edge(long[] lastWriteOffsets, EdgeScans scans, PoolAccount memory) {
      this.recentVersions = new RecentVersions(memory, lastWriteOffsets);
      this.scans = scans;
      this.lastWriteOffsets = lastWriteOffsets;
    }
  }

  private final TaskContext context;
  private final TopicScan.Resources resources;
  private final RowReceiver owners;
  private final Consumer<SinkFrame> onReady;
  private final Consumer<Exception> onFailure;
  private final Edge[] edges;

  /** The edges that have a held frame or an announcement. */
  private final BitSet waitingEdges = new BitSet();

  private final List<TopicScan> openScans = new ArrayList<>();

  /** The highest {@link Edge#lastWriteOffsets}. */
  private long[] endOffsets = new long[0];

  /**
   * The last scan for owners with short ranges. It runs beside any other, so that an owner with
   * only its rows in flight does not wait for the read-back since another owner's checkpoint (P3).
   */
  private @Nullable TopicScan shortScan;

  private long lingerEndNanos = Clock.NEVER;
  private long diskRetryNanos = Long.MIN_VALUE;

  SnapshotFilter(
      TaskContext context,
      TopicScan.Resources resources,
      RowReceiver owners,
      Consumer<SinkFrame> onReady,
      Consumer<Exception> onFailure) {
    this.context = context;
    this.resources = resources;
    this.owners = owners;
    this.onReady = onReady;
    this.onFailure = onFailure;
    this.edges = new Edge[owners.getEdgeCount()];
    Arrays.setAll(edges, edge -> new Edge(new long[0], new EdgeScans(), resources.memory()));
  }

  /**
   * Forgets all snapshots, but not their scans. Every row written so far, by any epoch, lies before
   * {@code endOffsets}.
   */
  void resetEdges(long[] endOffsets) {
    this.endOffsets = endOffsets;
    Arrays.stream(edges).forEach(edge -> edge.recentVersions.close());
    Arrays.setAll(edges, edge -> new Edge(endOffsets, edges[edge].scans, resources.memory()));
    waitingEdges.clear();
  }

  boolean hasScans() {
    return !openScans.isEmpty();
  }

  /** Continues the scans that Kafka has interrupted. */
  void resumeScans() {
    openScans.forEach(TopicScan::resumeScan);
  }

  /** Forgets all scans, because the disk or the partitions may have lost what they have found. */
  void discardScans() {
    Arrays.stream(edges).forEach(edge -> edge.scans.clear());
  }

  /** {@code entries} describe the records that the transaction has for the edge. */
  void recordCommit(int edge, long[] startOffsets, long[] endOffsets, byte[] entries) {
    edges[edge].recentVersions.addCommit(startOffsets, endOffsets, entries);
    edges[edge].lastWriteOffsets = endOffsets;
    this.endOffsets = endOffsets;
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
    if (frame.sequence() > 1) {
      edges[edge].recentVersions.forgetRanges(frame.settledRanges());
    }
    if (frame.sequence() == 1 || edges[edge].snapshotRanges != null) {
      edges[edge].announcement = null;
      edges[edge].heldFrame = frame;
      waitingEdges.set(edge);
    } else {
      onReady.accept(new SinkFrame(edge, frame, List.of()));
    }
  }

  /**
   * Scans ahead for a snapshot that an owner has announced, while that owner waits for its barrier.
   */
  void announceSnapshot(int edge, RowFrame notice) {
    edges[edge].announcement = notice;
    waitingEdges.set(edge);
  }

  /**
   * Passes on the held frames that a scan covers, and starts scans for the others and for the
   * announced snapshots. Both wait while their owner has rows in the open transaction. Returns the
   * time of the next call.
   */
  long maybeStartScan(long nowNanos, IntPredicate isInOpenTransaction, boolean expectsFirstFrames) {
    if (waitingEdges.isEmpty()) {
      lingerEndNanos = Clock.NEVER;
      return Clock.NEVER;
    }
    boolean usesDisk = nowNanos >= diskRetryNanos;
    Map<Integer, OffsetRanges> shortRanges = new TreeMap<>();
    Map<Integer, OffsetRanges> longRanges = new TreeMap<>();
    for (int edge : waitingEdges.stream().filter(isInOpenTransaction.negate()).toArray()) {
      OffsetRanges needed = advanceEdge(edge, usesDisk);
      waitingEdges.set(edge, needed != null);
      if (needed != null
          && !needed.isEmpty()
          && !(usesDisk && tryLoadRecentVersions(edges[edge], needed))) {
        (isShort(needed) ? shortRanges : longRanges).put(edge, needed);
      }
    }
    boolean needsShortScan = !shortRanges.isEmpty() && !isScanning(/* isShort= */ true);
    boolean needsLongScan = !longRanges.isEmpty() && !isScanning(/* isShort= */ false);
    if (!needsShortScan && !needsLongScan) {
      return Clock.NEVER;
    }
    // Owners that failed together answer at about the same time, and should share the scan.
    lingerEndNanos =
        Math.min(lingerEndNanos, nowNanos + context.getSettings().getMaxRetryIntervalNanos());
    if (expectsFirstFrames && nowNanos < lingerEndNanos) {
      return lingerEndNanos;
    }
    if (needsShortScan) {
      shortScan = startScan(shortRanges, usesDisk);
    }
    if (needsLongScan) {
      startScan(longRanges, usesDisk);
    }
    return Clock.NEVER;
  }

  /** Closes the scans that neither an edge nor one of {@code unencodedFrames} needs. */
  void closeUnusedScans(List<SinkFrame> unencodedFrames) {
    for (int index = openScans.size() - 1; index >= 0; index--) {
      TopicScan scan = openScans.get(index);
      if (!isUsedByEdge(scan)
          && unencodedFrames.stream().noneMatch(frame -> frame.scans().contains(scan))) {
        openScans.remove(index).close();
        shortScan = scan.equals(shortScan) ? null : shortScan;
      }
    }
  }

  void close() {
    openScans.forEach(TopicScan::close);
  }

  /**
   * Passes the edge's held frame on if it can. Returns the ranges for which the edge needs a new
   * scan, which are empty if it waits for a running one, or null if it does not wait.
   */
  private @Nullable OffsetRanges advanceEdge(int index, boolean usesDisk) {
    Edge edge = edges[index];
    RowFrame frame = edge.heldFrame;
    if (frame == null || !owners.isCurrent(index, frame)) {
      edge.heldFrame = null;
      RowFrame notice = edge.announcement;
      OffsetRanges unscanned =
          notice == null || !usesDisk
              ? OffsetRanges.NONE
              : edge.scans.selectScans(notice, computeSnapshotRanges(edge, notice));
      return unscanned.isEmpty() ? null : unscanned;
    }
    if (frame.sequence() == 1) {
      boolean hasRows = frame.rows().hasRemaining() || !frame.isSnapshotComplete();
      OffsetRanges ranges = computeSnapshotRanges(edge, frame);
      edge.snapshotRanges = hasRows && !ranges.isEmpty() ? ranges : null;
    }
    OffsetRanges unscanned =
        edge.scans.selectScans(
            frame, Objects.requireNonNullElse(edge.snapshotRanges, OffsetRanges.NONE));
    List<TopicScan> scans = edge.scans.listScans();
    if (!unscanned.isEmpty() || !scans.stream().allMatch(TopicScan::isComplete)) {
      return unscanned;
    }
    edge.heldFrame = null;
    onReady.accept(new SinkFrame(index, frame, scans));
    if (frame.isSnapshotComplete()) {
      edge.snapshotRanges = null;
      edge.scans.clear();
    }
    return null;
  }

  private boolean mayHaveLoweredRows() {
    return context.getTopology().repairs().hasInputGap();
  }

  /** Returns the offsets that a scan of {@code ranges} has to cover, up to {@code toOffsets}. */
  private OffsetRanges computeScanRanges(OffsetRanges ranges, long[] toOffsets) {
    return mayHaveLoweredRows() ? ranges.extendFirstRanges(toOffsets) : ranges;
  }

  private OffsetRanges computeSnapshotRanges(Edge edge, RowFrame frame) {
    return OffsetRanges.ofRange(frame.scanOffsets(), edge.lastWriteOffsets)
        .subtractRanges(mayHaveLoweredRows() ? OffsetRanges.NONE : frame.settledRanges());
  }

  /** Returns false unless the sink remembers all of the owner's records in {@code needed}. */
  private boolean tryLoadRecentVersions(Edge edge, OffsetRanges needed) {
    OffsetRanges known = edge.recentVersions.listKnownRanges(edge.lastWriteOffsets);
    if (!known.containsRanges(needed)
        || !known.containsRanges(computeScanRanges(known, edge.lastWriteOffsets))
        || !edge.scans.canAddScan(known)) {
      return false;
    }
    TopicScan scan = new TopicScan(context, resources, known, new BitSet(), List.of(), onFailure);
    edge.scans.addScan(scan);
    openScans.add(scan);
    scan.loadEntries(edge.recentVersions.listEntries());
    return true;
  }

  private boolean isShort(OffsetRanges needed) {
    int maxOffsetCount =
        Math.max(
            MIN_SHORT_SCAN_OFFSET_COUNT,
            context.getSettings().maxFrameBytes() / FRAME_BYTES_PER_SHORT_SCAN_OFFSET);
    return computeScanRanges(needed, endOffsets).countOffsets() <= maxOffsetCount;
  }

  private boolean isScanning(boolean isShort) {
    return openScans.stream()
        .anyMatch(
            scan -> scan.equals(shortScan) == isShort && scan.isRunning() && isUsedByEdge(scan));
  }

  private boolean isUsedByEdge(TopicScan scan) {
    return Arrays.stream(edges).anyMatch(edge -> edge.scans.containsScan(scan));
  }

  /** Starts one scan for as many of the edges as can share it. The others wait for the next. */
  private TopicScan startScan(Map<Integer, OffsetRanges> rangesByEdge, boolean usesDisk) {
    BitSet ownerIndexes = new BitSet();
    List<Edge> sharingEdges = new ArrayList<>();
    OffsetRanges ranges = OffsetRanges.NONE;
    for (Map.Entry<Integer, OffsetRanges> needed : rangesByEdge.entrySet()) {
      Edge edge = edges[needed.getKey()];
      OffsetRanges combined = ranges.addRanges(needed.getValue());
      if (edge.scans.canAddScan(combined)
          && sharingEdges.stream().allMatch(other -> other.scans.canAddScan(combined))) {
        ranges = combined;
        sharingEdges.add(edge);
        ownerIndexes.set(owners.getSender(needed.getKey()).index());
      }
    }
    List<RowFrame> selectedFrames =
        usesDisk
            ? List.of()
            : sharingEdges.stream().map(edge -> Objects.requireNonNull(edge.heldFrame)).toList();
    TopicScan scan =
        new TopicScan(
            context,
            resources,
            computeScanRanges(ranges, endOffsets),
            ownerIndexes,
            selectedFrames,
            onFailure);
    for (Edge edge : sharingEdges) {
      edge.announcement = null;
      edge.scans.addScan(scan);
    }
    openScans.add(scan);
    scan.startScan();
    return scan;
  }
}
