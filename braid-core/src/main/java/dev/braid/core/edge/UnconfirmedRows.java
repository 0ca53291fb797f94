package dev.braid.core.edge;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.ExpiryReport;
import dev.braid.core.channel.RejectedRow;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.channel.RowStatus;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.ResultPosition;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The output buffer of a task's row edges: the rows whose current version the receiver has not
 * confirmed (R10). A row is queued from its change until it is sent, and in flight until it is
 * confirmed. An idle edge holds no queue.
 */
public final class UnconfirmedRows {
  /** The table that the row numbers refer to. */
  public interface Table {
    /** Appends the row's key and current value, or returns false if the value is not loaded yet. */
    boolean writeRow(int edge, int row, ByteWriter entries);

    /** Called for each reference that this buffer takes to a row. */
    default void retainRow(int row) {}

    default void releaseRow(int row) {}

    /** Learns of a new subscription, and of its {@link RowStatus#coveredStamp}. */
    default void handleSubscription(int edge, long coveredStamp) {}

    /** Learns that the edge has no subscription any more, and that its queue was emptied. */
    default void handleClose(int edge) {}

    /** Returns {@link RowFrame#coveredCursors} for an edge that has been sent every change. */
    default long[] pollCoveredCursors(int edge) {
      return new long[0];
    }

    /** Returns whether a partial task has changed rows for the edge that it has yet to queue. */
    default boolean hasUnqueuedRows(int edge) {
      return false;
    }

    /** Returns whether some of those rows belong to the subscription's snapshot. */
    default boolean hasUnqueuedSnapshotRows(int edge) {
      return false;
    }

    /**
     * Returns whether an owner's store has spilled rows of the edge. A spill can be open without
     * any.
     */
    default boolean hasSpilledRows(int edge) {
      return false;
    }

    /** Returns the stamp of a partial task's last change. */
    default long getLastStamp() {
      return 0;
    }

    /** Learns a receiver's {@link RowStatus#horizonMillis}. */
    default void handleHorizon(int edge, long horizonMillis) {}

    /** Returns {@link RowFrame#expiry}. {@code isDrained} tells that no row waits for the edge. */
    default @Nullable ExpiryReport createExpiryReport(int edge, boolean isDrained) {
      return null;
    }

    /**
     * Makes every row of the edge unconfirmed, because its result partitions have lost confirmed
     * rows. See {@link RowStatus#retainedPosition}.
     */
    default void handleLostRows(int edge, ResultPosition retainedPosition) {}

    /**
     * Learns that the receiver has confirmed the rows that {@link #writeRow} has last written,
     * except {@code rejectedRows}.
     */
    default void handleConfirmedFrame(int edge, List<RejectedRow> rejectedRows) {}

    /** Returns {@link RowFrame#confirmedPosition}. */
    default ResultPosition getRequiredPosition(int edge) {
      return ResultPosition.NONE;
    }

    /**
     * Learns that a sink has confirmed every frame of the subscription, and that its partitions end
     * at {@code confirmedOffsets}. It confirmed the first frame at {@code subscriptionOffsets}.
     */
    default void handleSettledRange(
        int edge, long[] subscriptionOffsets, long[] confirmedOffsets) {}

    /** Returns {@link RowFrame#settledRanges} for a frame after the first. */
    default OffsetRanges takeCheckpointRanges(int edge) {
      return OffsetRanges.NONE;
    }

    /** Returns {@link RowFrame#settledRanges} for a snapshot. */
    default OffsetRanges listSettledRanges(int edge) {
      return OffsetRanges.NONE;
    }

    /** Announces that the rows {@code rows[from]} to {@code rows[to - 1]} are used next. */
    default void prefetchRows(int[] rows, int from, int to) {}
  }

  /**
   * The outcome of {@link #takeRows}.
   *
   * @param leadingTakenCount how many of the queue's first {@code leadingCount} rows were taken
   * @param isTruncated whether a limit left rows in the queue
   */
  record Taken(int leadingTakenCount, boolean isTruncated) {}

  private static final RowQueue EMPTY = new RowQueue();
  private static final int PREFETCHED_ROW_COUNT = 32;

  private final Table table;
  private final BitSet queuedRows = new BitSet();
  private final RowQueue[] queued;
  private final RowQueue[] inFlight;

  /** For each edge, the offsets before which no row that changes from now on was written. */
  private final long[][] confirmedOffsets;

  /** For each edge, the prefix of the result partitions that holds every confirmed row. */
  private final ResultPosition[] confirmedPositions;

  /**
   * The edges that also have unconfirmed rows outside this buffer, and those rows' scan offsets.
   */
  private final BitSet spilledEdges = new BitSet();

  private final long[][] spillOffsets;

  UnconfirmedRows(Table table, int edgeCount) {
    this.table = table;
    this.queued = new RowQueue[edgeCount];
    this.inFlight = new RowQueue[edgeCount];
    this.confirmedOffsets = new long[edgeCount][];
    this.confirmedPositions = new ResultPosition[edgeCount];
    this.spillOffsets = new long[edgeCount][];
    Arrays.fill(queued, EMPTY);
    Arrays.fill(inFlight, EMPTY);
    Arrays.fill(confirmedOffsets, new long[0]);
    Arrays.fill(confirmedPositions, ResultPosition.NONE);
  }

  public boolean isQueued(int row) {
    return queuedRows.get(row);
  }

  /** Queues a changed row, unless it is queued already. */
  public void addRow(int edge, int row) {
    if (!isQueued(row)) {
      if (queued[edge].size() == 0) {
        queued[edge] = new RowQueue();
      }
      queuedRows.set(row);
      queued[edge].add(row, getOffsetsOfNewRows(edge));
      table.retainRow(row);
    }
  }

  /**
   * Declares that a row that changes now may be queued much later, so the scan offsets must not
   * rise.
   */
  public void beginSpill(int edge) {
    spillOffsets[edge] = getOffsetsOfNewRows(edge);
    spilledEdges.set(edge);
  }

  /** Declares that no row that is still spilled was written before {@code scanOffsets}. */
  public void advanceSpill(int edge, long[] scanOffsets) {
    spillOffsets[edge] = scanOffsets;
  }

  /** Declares that all spilled rows of the edge have been queued. */
  public void endSpill(int edge) {
    spilledEdges.clear(edge);
  }

  /**
   * Returns the edges between {@link #beginSpill} and {@link #endSpill}. Callers must not modify
   * it.
   */
  public BitSet getSpilledEdges() {
    return spilledEdges;
  }

  /** Sets the state in which an edge to a sink task starts. */
  public void restoreEdge(int edge, long[] scanOffsets, ResultPosition confirmedPosition) {
    confirmedOffsets[edge] = scanOffsets;
    confirmedPositions[edge] = confirmedPosition;
  }

  public long[] getConfirmedOffsets(int edge) {
    return confirmedOffsets[edge];
  }

  public ResultPosition getConfirmedPosition(int edge) {
    return confirmedPositions[edge];
  }

  /**
   * Adopts the position of a sink that has found the previous one in its partitions. A lower {@code
   * position} comes from a reordered status, and is ignored.
   */
  void raiseConfirmedPosition(int edge, ResultPosition position) {
    if (ResultPosition.isAtMost(confirmedPositions[edge].offsets(), position.offsets())) {
      confirmedOffsets[edge] = position.offsets();
      confirmedPositions[edge] = position;
    }
  }

  /**
   * Declares that no row of the edge counts as written, and that each may be anywhere in the result
   * partitions. No row may be in flight.
   */
  void forgetConfirmations(int edge) {
    confirmedPositions[edge] = ResultPosition.NONE;
    resetScanOffsets(edge);
  }

  /**
   * Makes the sink compare the next snapshot with its whole partitions. No row may be in flight.
   */
  public void resetScanOffsets(int edge) {
    long[] startOffsets = new long[confirmedOffsets[edge].length];
    confirmedOffsets[edge] = startOffsets;
    spillOffsets[edge] = startOffsets;
    queued[edge].replaceScanOffsets(startOffsets);
  }

  /** Returns whether a spilled row of the edge may have been written before {@code offsets}. */
  boolean hasSpilledRowsBefore(int edge, long[] offsets) {
    return spilledEdges.get(edge) && !ResultPosition.isAtMost(offsets, spillOffsets[edge]);
  }

  /**
   * Returns the result offsets before which no unconfirmed or future row of the edge was written.
   */
  public long[] computeScanOffsets(int edge) {
    long[] minimum = getOffsetsOfNewRows(edge).clone();
    queued[edge].lowerToScanOffsets(minimum);
    inFlight[edge].lowerToScanOffsets(minimum);
    return minimum;
  }

  public int countRows(int edge) {
    return countQueuedRows(edge) + inFlight[edge].size();
  }

  /**
   * Visits {@link #countRows} rows. A row that changed again after it was sent is visited twice.
   */
  public void visitRows(int edge, IntConsumer visitor) {
    for (RowQueue queue : List.of(inFlight[edge], queued[edge])) {
      for (RowQueue.Chunk chunk : queue) {
        for (int index = 0; index < chunk.rows().size(); index++) {
          visitor.accept(fetchRow(chunk.rows(), index));
        }
      }
    }
  }

  public int countQueuedRows(int edge) {
    return queued[edge].size();
  }

  /**
   * Writes queued rows to {@code entries}, up to about {@code maxBytes}, and puts them in flight.
   * Rows that are not loaded keep their order at the front of the queue. It stops after {@code
   * maxUnloadedCount} of them.
   */
  Taken takeRows(
      int edge, int leadingCount, int maxBytes, int maxUnloadedCount, ByteWriter entries) {
    RowQueue queue = queued[edge];
    RowQueue taken = new RowQueue();
    RowQueue kept = new RowQueue();
    int leadingTakenCount = 0;
    boolean isTruncated = false;
    while (queue.size() > 0 && !isTruncated) {
      RowQueue.Chunk chunk = queue.removeFirstChunk();
      for (int index = 0; index < chunk.rows().size(); index++) {
        int row = fetchRow(chunk.rows(), index);
        isTruncated = entries.size() >= maxBytes || kept.size() >= maxUnloadedCount;
        if (!isTruncated && table.writeRow(edge, row, entries)) {
          queuedRows.clear(row);
          leadingTakenCount += taken.size() + kept.size() < leadingCount ? 1 : 0;
          taken.add(row, chunk.scanOffsets());
        } else {
          kept.add(row, chunk.scanOffsets());
        }
      }
    }
    if (kept.size() > 0) {
      queue.prependRows(kept);
    } else {
      queued[edge] = EMPTY;
    }
    inFlight[edge] = taken;
    return new Taken(leadingTakenCount, isTruncated);
  }

  /** Forgets all rows of the edge. */
  public void discardRows(int edge) {
    queued[edge].forEach(chunk -> chunk.rows().forEach(queuedRows::clear));
    visitRows(edge, table::releaseRow);
    queued[edge] = EMPTY;
    inFlight[edge] = EMPTY;
  }

  void confirmInFlightRows(int edge) {
    for (RowQueue.Chunk chunk : inFlight[edge]) {
      for (int index = 0; index < chunk.rows().size(); index++) {
        table.releaseRow(fetchRow(chunk.rows(), index));
      }
    }
    inFlight[edge] = EMPTY;
  }

  /**
   * Queues the rows in flight again. One that has changed since has a version that was never sent.
   */
  void requeueInFlightRows(int edge) {
    RowQueue unchanged = new RowQueue();
    for (RowQueue.Chunk chunk : inFlight[edge]) {
      for (int index = 0; index < chunk.rows().size(); index++) {
        int row = chunk.rows().getInt(index);
        if (isQueued(row)) {
          table.releaseRow(row);
        } else {
          queuedRows.set(row);
          unchanged.add(row, chunk.scanOffsets());
        }
      }
    }
    if (queued[edge].size() == 0) {
      queued[edge] = unchanged;
    } else {
      queued[edge].prependRows(unchanged);
    }
    inFlight[edge] = EMPTY;
  }

  /** Returns the row at {@code index} in a pass over {@code rows}, and prefetches the next ones. */
  private int fetchRow(IntArrayList rows, int index) {
    if (index % PREFETCHED_ROW_COUNT == 0) {
      table.prefetchRows(
          rows.elements(), index, Math.min(rows.size(), index + PREFETCHED_ROW_COUNT));
    }
    return rows.getInt(index);
  }

  private long[] getOffsetsOfNewRows(int edge) {
    return spilledEdges.get(edge) ? spillOffsets[edge] : confirmedOffsets[edge];
  }
}
