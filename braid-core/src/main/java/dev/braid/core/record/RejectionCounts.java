package dev.braid.core.record;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;

/** Counts the records that a {@link RecordEvaluator} has rejected or found unmatched. */
public final class RejectionCounts {
  private final long[] countsByView;
  private long rejectedCount;
  private long unmatchedCount;

  /** Starts with {@code rejectedCount} records that all views have rejected. */
  public RejectionCounts(int viewCount, long rejectedCount) {
    this.rejectedCount = rejectedCount;
    countsByView = new long[viewCount];
    Arrays.fill(countsByView, rejectedCount);
  }

  public static RejectionCounts readFrom(ByteReader reader, int viewCount) {
    RejectionCounts counts = new RejectionCounts(viewCount, reader.readVarLong());
    counts.unmatchedCount = reader.readVarLong();
    for (int view = 0; view < viewCount; view++) {
      counts.countsByView[view] = reader.readVarLong();
    }
    return counts;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(rejectedCount);
    writer.writeVarLong(unmatchedCount);
    for (long count : countsByView) {
      writer.writeVarLong(count);
    }
  }

  /** Counts one record, with the result of {@link RecordEvaluator#getRejectingViews}. */
  public void addRejection(long rejectingViews) {
    rejectedCount++;
    for (int view = 0; view < countsByView.length; view++) {
      countsByView[view] += (rejectingViews >>> view) & 1;
    }
  }

  public void addUnmatchedRecord() {
    unmatchedCount++;
  }

  public void addCounts(RejectionCounts other) {
    rejectedCount += other.rejectedCount;
    unmatchedCount += other.unmatchedCount;
    Arrays.setAll(countsByView, view -> countsByView[view] + other.countsByView[view]);
  }

  /** Returns these counts without those of single views. */
  public RejectionCounts copyTotals() {
    RejectionCounts totals = new RejectionCounts(0, 0);
    totals.addCounts(this);
    return totals;
  }

  public int getViewCount() {
    return countsByView.length;
  }

  /** Returns the number of records that at least one view has rejected. */
  public long getRejectedCount() {
    return rejectedCount;
  }

  public long getRejectedCount(int view) {
    return countsByView[view];
  }

  /** Returns the number of records for which {@link RecordEvaluator#isUnmatched} was true. */
  public long getUnmatchedCount() {
    return unmatchedCount;
  }

  /** Returns whether all views have rejected the same records. */
  public boolean isUniform() {
    return Arrays.stream(countsByView).allMatch(count -> count == rejectedCount);
  }
}
