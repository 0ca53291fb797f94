package dev.braid.core.source;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.job.TaskStatistics.RejectedRecord;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.record.RejectionCounts;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The counts of a partition's rejected and unmatched records, and its last rejections. */
final class RejectionHistory {
  private static final int RECENT_REJECTION_COUNT = 20;

  /** Earlier checkpoint metadata has one count, of records that all views have rejected. */
  private static final int VIEW_COUNTS_VERSION = 3;

  private static final int SHARED_COUNTS_VERSION = 4;

  private final int partition;
  private final RejectionCounts counts;

  /** The records among {@link #counts} that a source of earlier views counts too. */
  private final RejectionCounts sharedCounts;

  private final ArrayDeque<RejectedRecord> recentRejections = new ArrayDeque<>();

  RejectionHistory(int partition, int viewCount) {
    this(partition, new RejectionCounts(viewCount, 0), new RejectionCounts(0, 0));
  }

  private RejectionHistory(int partition, RejectionCounts counts, RejectionCounts sharedCounts) {
    this.partition = partition;
    this.counts = counts;
    this.sharedCounts = sharedCounts;
  }

  static RejectionHistory readFrom(
      ByteReader reader, int metadataVersion, int partition, int viewCount) {
    RejectionCounts counts =
        metadataVersion >= VIEW_COUNTS_VERSION
            ? RejectionCounts.readFrom(reader, viewCount)
            : new RejectionCounts(viewCount, reader.readVarLong());
    // Where the overlap is unknown, taking all records as shared counts none of them twice.
    RejectionCounts sharedCounts =
        metadataVersion >= SHARED_COUNTS_VERSION
            ? RejectionCounts.readFrom(reader, 0)
            : counts.copyTotals();
    RejectionHistory history = new RejectionHistory(partition, counts, sharedCounts);
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      history.addRecentRejection(
          new RejectedRecord(partition, reader.readVarLong(), reader.readString()));
    }
    return history;
  }

  void writeTo(ByteWriter metadata) {
    counts.writeTo(metadata);
    sharedCounts.writeTo(metadata);
    metadata.writeVarLong(recentRejections.size());
    for (RejectedRecord rejection : recentRejections) {
      metadata.writeVarLong(rejection.offset());
      metadata.writeString(rejection.reason());
    }
  }

  RejectionHistory createEmptyCopy() {
    return new RejectionHistory(partition, counts.getViewCount());
  }

  /** Adds the record at {@code offset}, for which {@code evaluator} has returned {@code reason}. */
  void addOutcome(
      long offset,
      @Nullable String reason,
      RecordEvaluator evaluator,
      EarlierGroups.Outcome earlierOutcome) {
    if (reason != null) {
      counts.addRejection(evaluator.getRejectingViews());
      addRecentRejection(new RejectedRecord(partition, offset, reason));
      if (earlierOutcome.isRejected()) {
        sharedCounts.addRejection(/* rejectingViews= */ 0);
      }
    }
    if (evaluator.isUnmatched()) {
      counts.addUnmatchedRecord();
      if (earlierOutcome.isUnmatched()) {
        sharedCounts.addUnmatchedRecord();
      }
    }
  }

  /** Adds the history of the offsets that directly follow these. */
  void appendHistory(RejectionHistory next) {
    counts.addCounts(next.counts);
    sharedCounts.addCounts(next.sharedCounts);
    next.recentRejections.forEach(this::addRecentRejection);
  }

  /** {@code firstView} is the job's index of the source's first view. */
  void collectStatistics(TaskStatistics statistics, int firstView) {
    statistics.values().put(TaskMetric.REJECTED_RECORDS, counts.getRejectedCount());
    statistics.values().put(TaskMetric.UNMATCHED_RECORDS, counts.getUnmatchedCount());
    if (firstView > 0) {
      statistics.values().put(TaskMetric.SHARED_REJECTED_RECORDS, sharedCounts.getRejectedCount());
      statistics
          .values()
          .put(TaskMetric.SHARED_UNMATCHED_RECORDS, sharedCounts.getUnmatchedCount());
    }
    for (int view = 0; view < counts.getViewCount(); view++) {
      statistics.rejectedCountsByView().put(firstView + view, counts.getRejectedCount(view));
    }
    statistics.recentRejections().addAll(recentRejections);
  }

  private void addRecentRejection(RejectedRecord rejection) {
    if (recentRejections.size() == RECENT_REJECTION_COUNT) {
      recentRejections.removeFirst();
    }
    recentRejections.add(rejection);
  }
}
