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

  private final int partition;
  private final RejectionCounts counts;
  private final ArrayDeque<RejectedRecord> recentRejections = new ArrayDeque<>();

  RejectionHistory(int partition, int viewCount) {
    this(partition, new RejectionCounts(viewCount, 0));
  }

  private RejectionHistory(int partition, RejectionCounts counts) {
    this.partition = partition;
    this.counts = counts;
  }

  static RejectionHistory readFrom(
      ByteReader reader, int metadataVersion, int partition, int viewCount) {
    RejectionHistory history =
        new RejectionHistory(
            partition,
            metadataVersion >= VIEW_COUNTS_VERSION
                ? RejectionCounts.readFrom(reader, viewCount)
                : new RejectionCounts(viewCount, reader.readVarLong()));
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      history.addRecentRejection(
          new RejectedRecord(partition, reader.readVarLong(), reader.readString()));
    }
    return history;
  }

  void writeTo(ByteWriter metadata) {
    counts.writeTo(metadata);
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
  void addOutcome(long offset, @Nullable String reason, RecordEvaluator evaluator) {
    if (reason != null) {
      counts.addRejection(evaluator.getRejectingViews());
      addRecentRejection(new RejectedRecord(partition, offset, reason));
    }
    if (evaluator.isUnmatched()) {
      counts.addUnmatchedRecord();
    }
  }

  /** Adds the history of the offsets that directly follow these. */
  void appendHistory(RejectionHistory next) {
    counts.addCounts(next.counts);
    next.recentRejections.forEach(this::addRecentRejection);
  }

  /** {@code firstView} is the job's index of the source's first view. */
  void collectStatistics(TaskStatistics statistics, int firstView) {
    statistics.values().put(TaskMetric.REJECTED_RECORDS, counts.getRejectedCount());
    statistics.values().put(TaskMetric.UNMATCHED_RECORDS, counts.getUnmatchedCount());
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
