package dev.braid.core.source;

import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.job.TaskStatistics.RejectedRecord;
import dev.braid.core.metadata.StoredRejections;
import dev.braid.core.record.RecordEvaluator;
import dev.braid.core.record.RejectionCounts;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The counts of a partition's rejected and unmatched records, and its last rejections. */
final class RejectionHistory {
  private static final int RECENT_REJECTION_COUNT = 20;

  private final int partition;
  private final RejectionCounts counts;

  /** The records among {@link #counts} that a source of earlier views may count too. */
  private final RejectionCounts sharedCounts;

  /** The records among {@link #sharedCounts} of which that is not known. */
  private final RejectionCounts uncertainCounts = new RejectionCounts(0, 0);

  private final ArrayDeque<RejectedRecord> recentRejections = new ArrayDeque<>();

  RejectionHistory(int partition, int viewCount) {
    this.partition = partition;
    this.counts = new RejectionCounts(viewCount, 0);
    this.sharedCounts = new RejectionCounts(0, 0);
  }

  RejectionHistory(int partition, StoredRejections stored) {
    this(partition, stored.counts().getViewCount());
    counts.addCounts(stored.counts());
    sharedCounts.addCounts(stored.sharedCounts());
    uncertainCounts.addCounts(stored.uncertainCounts());
    stored.recentRejections().forEach(this::addRecentRejection);
  }

  StoredRejections captureState() {
    RejectionHistory copy = createEmptyCopy();
    copy.appendHistory(this);
    return new StoredRejections(
        copy.counts, copy.sharedCounts, copy.uncertainCounts, List.copyOf(recentRejections));
  }

  RejectionHistory createEmptyCopy() {
    return new RejectionHistory(partition, counts.getViewCount());
  }

  /** Adds the record at {@code offset}, for which {@code evaluator} has returned {@code reason}. */
  void addOutcome(
      long offset,
      @Nullable String reason,
      RecordEvaluator evaluator,
      EarlierGroups.Overlap overlap) {
    if (reason != null) {
      counts.addRejection(evaluator.getRejectingViews());
      addRecentRejection(new RejectedRecord(partition, offset, reason));
      if (overlap.possible().isRejected()) {
        sharedCounts.addRejection(/* rejectingViews= */ 0);
      }
      if (overlap.possible().isRejected() && !overlap.certain().isRejected()) {
        uncertainCounts.addRejection(/* rejectingViews= */ 0);
      }
    }
    if (evaluator.isUnmatched()) {
      counts.addUnmatchedRecord();
      if (overlap.possible().isUnmatched()) {
        sharedCounts.addUnmatchedRecord();
      }
      if (overlap.possible().isUnmatched() && !overlap.certain().isUnmatched()) {
        uncertainCounts.addUnmatchedRecord();
      }
    }
  }

  /** Adds the history of the offsets that directly follow these. */
  void appendHistory(RejectionHistory next) {
    counts.addCounts(next.counts);
    sharedCounts.addCounts(next.sharedCounts);
    uncertainCounts.addCounts(next.uncertainCounts);
    next.recentRejections.forEach(this::addRecentRejection);
  }

  /** {@code firstView} is the job's index of the source's first view. */
  void collectStatistics(TaskStatistics statistics, int firstView) {
    statistics.values().put(TaskMetric.REJECTED_RECORDS, counts.getRejectedCount());
    statistics.values().put(TaskMetric.UNMATCHED_RECORDS, counts.getUnmatchedCount());
    if (firstView > 0) {
      Map<TaskMetric, Long> values = statistics.values();
      values.put(TaskMetric.SHARED_REJECTED_RECORDS, sharedCounts.getRejectedCount());
      values.put(TaskMetric.SHARED_UNMATCHED_RECORDS, sharedCounts.getUnmatchedCount());
      values.put(TaskMetric.UNCERTAIN_REJECTED_RECORDS, uncertainCounts.getRejectedCount());
      values.put(TaskMetric.UNCERTAIN_UNMATCHED_RECORDS, uncertainCounts.getUnmatchedCount());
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
