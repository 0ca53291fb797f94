package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.ExpiryReport;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.record.WindowKey;
import dev.braid.state.Horizon;
import dev.braid.state.KeyTime;
import dev.braid.state.ResidentTable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Optional;

/** A partial task's copy of each owner's horizon, and the number of its events below it (R13). */
final class PartialExpiry {
  private final KeyTime windowEnd;

  /** By edge: what the owner has reported, and up to where the task has removed its rows. */
  private final long[] reportedHorizons;

  private final long[] appliedHorizons;
  private final long[] discardedCounts;
  private long highestAppliedHorizon;

  /** How many of the two retained checkpoints hold rows that have been removed since. */
  private int outdatedCheckpointCount;

  PartialExpiry(WindowPlan window, int edgeCount, Optional<ByteReader> metadata) {
    long[] noHorizons = new long[edgeCount];
    Arrays.fill(noHorizons, Horizon.NO_TIME);
    windowEnd = WindowKey.createEndParser(window);
    appliedHorizons = metadata.map(ByteReader::readSizedWords).orElse(noHorizons);
    discardedCounts = metadata.map(ByteReader::readSizedWords).orElse(new long[edgeCount]);
    reportedHorizons = appliedHorizons.clone();
    highestAppliedHorizon = Arrays.stream(appliedHorizons).reduce(Horizon.NO_TIME, Math::max);
  }

  void captureMetadata(ByteWriter metadata) {
    metadata.writeSizedWords(appliedHorizons);
    metadata.writeSizedWords(discardedCounts);
    outdatedCheckpointCount = Math.max(0, outdatedCheckpointCount - 1);
  }

  boolean hasExpiredObjects() {
    return outdatedCheckpointCount > 0;
  }

  void recordHorizon(int edge, long horizonMillis) {
    reportedHorizons[edge] = Math.max(reportedHorizons[edge], horizonMillis);
  }

  boolean hasNewHorizons() {
    return !Arrays.equals(reportedHorizons, appliedHorizons);
  }

  /** Applies the reported horizons, and returns the result of {@link ResidentTable#removeRows}. */
  int[] removeExpiredRows(ResidentTable table, IntList rowEdges, long[] rowBuffer) {
    System.arraycopy(reportedHorizons, 0, appliedHorizons, 0, appliedHorizons.length);
    highestAppliedHorizon = Arrays.stream(appliedHorizons).reduce(Horizon.NO_TIME, Math::max);
    ByteWriter key = new ByteWriter();
    int[] newNumbers =
        table.removeRows(
            row -> {
              key.clear();
              table.copyKey(row, key);
              table.readRow(row, rowBuffer);
              return discardIfExpired(
                  rowEdges.getInt(row),
                  key.getArray(),
                  0,
                  key.size(),
                  rowBuffer[RowLayout.VERSION]);
            });
    if (table.getRowCount() < newNumbers.length) {
      outdatedCheckpointCount = 2;
    }
    return newNumbers;
  }

  /** Returns false for most live keys, without a search for their owner. */
  boolean mayBeExpired(byte[] key, int offset, int length) {
    return windowEnd.getTime(key, offset, length) <= highestAppliedHorizon;
  }

  /**
   * Returns whether the key has expired at the owner on {@code edge}, and if so counts its events.
   */
  boolean discardIfExpired(int edge, byte[] key, int offset, int length, long eventCount) {
    boolean isExpired = windowEnd.getTime(key, offset, length) <= appliedHorizons[edge];
    discardedCounts[edge] += isExpired ? eventCount : 0;
    return isExpired;
  }

  ExpiryReport createReport(int edge, long progressMillis) {
    return new ExpiryReport(progressMillis, appliedHorizons[edge], discardedCounts[edge]);
  }
}
