package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.ExpiryReport;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.RowStatus;
import dev.braid.core.channel.Subscription;
import dev.braid.core.edge.AppliedPositions;
import dev.braid.core.edge.RowSender;
import dev.braid.core.edge.UnconfirmedRows;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.Shard;
import dev.braid.core.task.TaskContext;
import dev.braid.state.LazyTable;
import dev.braid.state.TaskStore;
import dev.braid.state.table.Blobs;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A partial task's edges to its owners (R9). A queued row is pinned in memory, so each queue is
 * bounded. The rows that do not fit, and those of a snapshot, are found again by their stamps and
 * queued in rounds.
 */
final class PartialOutput implements UnconfirmedRows.Table {
  private static final long NO_STAMP = Long.MAX_VALUE;
  private static final int MAX_QUEUED_ROW_COUNT = 4096;
  private static final int MAX_QUEUED_ROW_COUNT_OVER_BUDGET = 64;

  /** The rows that an owner lacks beside those in its queue. */
  private static final class UnqueuedRows {
    /** Changes above this stamp may have been left out, and {@link #scan} does not cover them. */
    long nextScanStamp = NO_STAMP;

    @Nullable ChangedKeyScan scan;
    boolean isSnapshot;

    /** The rows of the scan's last round that are not sent yet. */
    final IntSet roundRows = new IntOpenHashSet(0);
  }

  private final TaskContext context;
  private final TaskStore store;
  private final LazyTable table;
  private final PartialRowLayout layout;
  private final ChangeLog log;
  private final Supplier<long[]> cursors;

  /**
   * By edge, when a frame may next carry the cursors, which are large in a job of many partitions.
   */
  private final long[] nextCursorsNanos;

  private final @Nullable PartialExpiry expiry;
  private final RowSender sender;

  /** By edge. It is null while the edge is closed, and the next snapshot finds all changes. */
  private final @Nullable UnqueuedRows[] unqueuedRows;

  /** The indexes of the owners that have sent a status with the job's count as their modulus. */
  private final BitSet knownChildren = new BitSet(0);

  /** The indexes of the owners whose edge also has the rows of their other children. */
  private final BitSet subscribedParents = new BitSet(0);

  /** The modulus of those owners, or 0 if there has been none. */
  private int parentCount;

  private final ByteWriter keyBuffer = new ByteWriter();
  private final long[] rowBuffer;
  private final byte[][] blobBuffer;

  PartialOutput(
      TaskContext context,
      TaskStore store,
      List<TaskId> owners,
      PartialRowLayout layout,
      ChangeLog log,
      Supplier<long[]> cursors,
      AppliedPositions positions,
      @Nullable PartialExpiry expiry) {
    this.context = context;
    this.store = store;
    this.table = store.getLazyTable();
    this.layout = layout;
    this.log = log;
    this.cursors = cursors;
    this.nextCursorsNanos = new long[owners.size()];
    this.expiry = expiry;
    this.sender = new RowSender(context, owners, this, positions);
    this.unqueuedRows = new UnqueuedRows[owners.size()];
    this.rowBuffer = new long[layout.getWidth()];
    this.blobBuffer = Blobs.createBlobs(layout.getBlobCount());
  }

  RowSender getSender() {
    return sender;
  }

  int findEdge(byte[] key, int offset, int length) {
    int ownerIndex =
        context.getRouter().getOwnerIndex(context.getId().stage(), key, offset, length);
    if (parentCount > 0 && subscribedParents.get(ownerIndex % parentCount)) {
      ownerIndex %= parentCount;
    }
    return findOwnerEdge(ownerIndex);
  }

  /**
   * Takes an owner's status, and returns whether it opens a subscription. A parent gets the rows of
   * all its children on one edge, until one of them subscribes (R16).
   */
  boolean handleStatus(Message message, boolean isPublishing) {
    Shard shard = Shard.ofSender(context.getTopology().parallelism(), message.header());
    if (shard.modulus() == context.getTopology().parallelism().aggregateCount()) {
      if (expiry != null && !expiry.hasCountsOfChildren()) {
        return false;
      }
      recordChild(shard.index());
    } else if (isCurrentParent(shard, message)) {
      parentCount = shard.modulus();
      subscribedParents.set(shard.index());
    } else {
      return false;
    }
    return sender.handleStatus(message, isPublishing);
  }

  /** Returns the edge that the key has once its owner is split. */
  int findChildEdge(byte[] key, int offset, int length) {
    return findOwnerEdge(
        context.getRouter().getOwnerIndex(context.getId().stage(), key, offset, length));
  }

  /** Returns the distance between the edges of a parent's children, or else the number of edges. */
  private int computeStride(int edge) {
    int childCount =
        subscribedParents.get(sender.getReceiver(edge).index())
            ? context.getTopology().parallelism().aggregateCount() / parentCount
            : 1;
    return sender.getEdgeCount() / childCount;
  }

  private void recordChild(int ownerIndex) {
    knownChildren.set(ownerIndex);
    if (parentCount > 0 && subscribedParents.get(ownerIndex % parentCount)) {
      subscribedParents.clear(ownerIndex % parentCount);
      sender.closeEdge(findOwnerEdge(ownerIndex % parentCount));
    }
  }

  private boolean isCurrentParent(Shard shard, Message message) {
    Subscription subscription = RowStatus.readFrom(message.copyPayload().payload()).subscription();
    return subscription.senderEpoch() == context.getEpoch()
        && knownChildren.stream().noneMatch(child -> child % shard.modulus() == shard.index());
  }

  private int findOwnerEdge(int ownerIndex) {
    return sender.findEdge(new TaskId(TaskKind.AGGREGATE, context.getId().stage(), ownerIndex));
  }

  /** Queues a row that has just got {@code stamp}, or leaves it to a later scan. */
  void addChangedRow(int edge, int row, long stamp) {
    UnqueuedRows unqueued = unqueuedRows[edge];
    if (unqueued == null) {
      return;
    }
    UnconfirmedRows rows = sender.getRows();
    int maxRowCount =
        Math.min(
            context.getSettings().spillRowCount(),
            store.isOverBudget() ? MAX_QUEUED_ROW_COUNT_OVER_BUDGET : MAX_QUEUED_ROW_COUNT);
    if (rows.isQueued(row) || rows.countRows(edge) < maxRowCount) {
      rows.addRow(edge, row);
    } else {
      unqueued.nextScanStamp = Math.min(unqueued.nextScanStamp, stamp - 1);
    }
  }

  /**
   * Queues the next round of each edge whose last one is sent, and returns the time of the next
   * call. It may be called only after the barrier, so that a snapshot includes the replayed changes
   * (R7).
   */
  long advanceScans(long nowNanos) {
    long deadline = Clock.NEVER;
    for (int edge = 0; edge < unqueuedRows.length; edge++) {
      UnqueuedRows unqueued = unqueuedRows[edge];
      if (unqueued != null && hasUnqueuedRows(edge) && unqueued.roundRows.isEmpty()) {
        boolean hasPolled = queueRound(edge, unqueued);
        deadline =
            Math.min(
                deadline,
                hasPolled ? nowNanos : nowNanos + context.getSettings().retryIntervalNanos());
      }
    }
    return deadline;
  }

  @Override
  public void handleSubscription(int edge, long coveredStamp) {
    log.checkStamp(coveredStamp);
    UnqueuedRows snapshot = new UnqueuedRows();
    snapshot.nextScanStamp = coveredStamp;
    snapshot.isSnapshot = true;
    unqueuedRows[edge] = snapshot;
    scheduleCursors(edge);
  }

  @Override
  public void handleClose(int edge) {
    unqueuedRows[edge] = null;
  }

  @Override
  public long[] pollCoveredCursors(int edge) {
    if (context.getNanos() < nextCursorsNanos[edge]) {
      return new long[0];
    }
    scheduleCursors(edge);
    return cursors.get();
  }

  @Override
  public boolean hasUnqueuedRows(int edge) {
    UnqueuedRows unqueued = unqueuedRows[edge];
    return unqueued != null && (unqueued.scan != null || unqueued.nextScanStamp != NO_STAMP);
  }

  @Override
  public boolean hasUnqueuedSnapshotRows(int edge) {
    UnqueuedRows unqueued = unqueuedRows[edge];
    return unqueued != null && unqueued.isSnapshot;
  }

  @Override
  public long getLastStamp() {
    return log.getLastStamp();
  }

  @Override
  public boolean writeRow(int edge, int row, ByteWriter entries) {
    keyBuffer.clear();
    table.copyKey(row, keyBuffer);
    if (!isExpired(edge, keyBuffer.getArray(), keyBuffer.size())) {
      // An owner's barrier may wait for this row, so it is loaded with a reader's priority.
      if (!table.readKey(keyBuffer.getArray(), 0, keyBuffer.size(), rowBuffer, blobBuffer)) {
        return false;
      }
      EntryCodec.writeEntry(
          entries,
          keyBuffer.getArray(),
          0,
          keyBuffer.size(),
          rowBuffer,
          0,
          layout.view(),
          blobBuffer);
    }
    Objects.requireNonNull(unqueuedRows[edge]).roundRows.remove(row);
    return true;
  }

  @Override
  public void retainRow(int row) {
    table.prioritizeRow(row);
    table.pinRow(row);
  }

  @Override
  public void releaseRow(int row) {
    table.unpinRow(row);
  }

  @Override
  public void handleHorizon(int edge, long horizonMillis) {
    if (expiry != null) {
      expiry.recordHorizon(edge, computeStride(edge), horizonMillis);
    }
  }

  @Override
  public @Nullable ExpiryReport createExpiryReport(int edge, boolean isDrained) {
    return expiry == null ? null : expiry.createReport(edge, computeStride(edge), isDrained);
  }

  private void scheduleCursors(int edge) {
    nextCursorsNanos[edge] = context.getNanos() + context.getSettings().statusIntervalNanos() / 2;
  }

  /** Returns false while the scan waits for a page. */
  private boolean queueRound(int edge, UnqueuedRows unqueued) {
    if (unqueued.scan == null) {
      unqueued.scan =
          new ChangedKeyScan(
              table,
              layout,
              log,
              sender.getReceiver(edge).index(),
              unqueued.nextScanStamp,
              key -> findEdge(key, 0, key.length) == edge && !isExpired(edge, key, key.length));
      unqueued.nextScanStamp = NO_STAMP;
    }
    List<byte[]> keys = unqueued.scan.pollKeys();
    if (keys == null) {
      return false;
    }
    for (byte[] key : keys) {
      int row = table.acquireRow(key, 0, key.length);
      sender.getRows().addRow(edge, row);
      unqueued.roundRows.add(row);
    }
    if (unqueued.scan.isFinished()) {
      unqueued.scan = null;
      unqueued.isSnapshot = false;
    }
    return true;
  }

  private boolean isExpired(int edge, byte[] key, int length) {
    return expiry != null && expiry.isExpired(edge, key, 0, length);
  }
}
