package dev.braid.core.edge;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.ExpiryReport;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.channel.RowStatus;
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

    /** Returns whether a partial task has changed rows for the edge that it has yet to queue. */
    default boolean hasUnqueuedRows(int edge) {
      return false;
    }

    /** Returns whether some of those rows belong to the subscription's snapshot. */
    default boolean hasUnqueuedSnapshotRows(int edge) {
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

    /** Learns a receiver's result offsets before they take effect. */
    default void handleResultOffsets(int edge, long[] offsets) {}

    /** Announces that the rows {@code rows[from]} to {@code rows[to - 1]} are used next. */
    default void prefetchRows(int[] rows, int from, int to) {}
  }

  /**
   * The outcome of {@link #takeRows}.
   *
   * @param leadingTakenCount how many of the queue's first {@code leadingCount} rows were taken
   * @param isTruncated whether the size limit left rows in the queue
   */
  record Taken(int leadingTakenCount, boolean isTruncated) {}

  private static final RowQueue EMPTY = new RowQueue();
  private static final int PREFETCHED_ROW_COUNT = 32;

  private final Table table;
  private final BitSet queuedRows = new BitSet();
  private final RowQueue[] queued;
  private final RowQueue[] inFlight;
  private final long[][] confirmedOffsets;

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
    this.spillOffsets = new long[edgeCount][];
    Arrays.fill(queued, EMPTY);
    Arrays.fill(inFlight, EMPTY);
    Arrays.fill(confirmedOffsets, new long[0]);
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

  /** Raises the result offsets that rows carry if they change from now on. */
  public void raiseConfirmedOffsets(int edge, long[] offsets) {
    long[] raised = offsets.clone();
    for (int index = 0; index < confirmedOffsets[edge].length; index++) {
      raised[index] = Math.max(raised[index], confirmedOffsets[edge][index]);
    }
    confirmedOffsets[edge] = raised;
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
      for (int index = 0; index < queue.size(); index++) {
        visitor.accept(fetchRow(queue, index));
      }
    }
  }

  int countQueuedRows(int edge) {
    return queued[edge].size();
  }

  /**
   * Writes queued rows to {@code entries}, up to about {@code maxBytes}, and puts them in flight.
   * Rows that are not loaded keep their order at the front of the queue.
   */
  Taken takeRows(int edge, int leadingCount, int maxBytes, ByteWriter entries) {
    RowQueue queue = queued[edge];
    RowQueue taken = new RowQueue();
    RowQueue remaining = new RowQueue();
    int leadingTakenCount = 0;
    int firstUncopiedIndex = 0;
    int index = 0;
    for (; index < queue.size() && entries.size() < maxBytes; index++) {
      int row = fetchRow(queue, index);
      if (table.writeRow(edge, row, entries)) {
        queuedRows.clear(row);
        leadingTakenCount += index < leadingCount ? 1 : 0;
      } else {
        taken.addRange(queue, firstUncopiedIndex, index);
        remaining.addRange(queue, index, index + 1);
        firstUncopiedIndex = index + 1;
      }
    }
    taken.addRange(queue, firstUncopiedIndex, index);
    remaining.addRange(queue, index, queue.size());
    queued[edge] = remaining.size() == 0 ? EMPTY : remaining;
    inFlight[edge] = taken;
    return new Taken(leadingTakenCount, index < queue.size());
  }

  /** Replaces each row by {@code newNumbers[row]}, or forgets it if that is negative. */
  void renumberRows(int[] newNumbers) {
    queuedRows.clear();
    for (int edge = 0; edge < queued.length; edge++) {
      queued[edge] = queued[edge].renumberRows(newNumbers);
      inFlight[edge] = inFlight[edge].renumberRows(newNumbers);
      Arrays.stream(queued[edge].getRows(), 0, queued[edge].size()).forEach(queuedRows::set);
    }
  }

  void confirmInFlightRows(int edge) {
    for (int index = 0; index < inFlight[edge].size(); index++) {
      table.releaseRow(inFlight[edge].getRows()[index]);
    }
    inFlight[edge] = EMPTY;
  }

  /**
   * Queues the rows in flight again. One that has changed since has a version that was never sent.
   */
  void requeueInFlightRows(int edge) {
    RowQueue merged = new RowQueue();
    for (int index = 0; index < inFlight[edge].size(); index++) {
      int row = inFlight[edge].getRows()[index];
      if (isQueued(row)) {
        table.releaseRow(row);
      } else {
        queuedRows.set(row);
        merged.addRange(inFlight[edge], index, index + 1);
      }
    }
    merged.addRange(queued[edge], 0, queued[edge].size());
    queued[edge] = merged;
    inFlight[edge] = EMPTY;
  }

  /**
   * Returns the row at {@code index} in a pass over {@code queue}, and prefetches those that
   * follow.
   */
  private int fetchRow(RowQueue queue, int index) {
    if (index % PREFETCHED_ROW_COUNT == 0) {
      table.prefetchRows(
          queue.getRows(), index, Math.min(queue.size(), index + PREFETCHED_ROW_COUNT));
    }
    return queue.getRows()[index];
  }

  private long[] getOffsetsOfNewRows(int edge) {
    return spilledEdges.get(edge) ? spillOffsets[edge] : confirmedOffsets[edge];
  }
}
