package dev.braid.server.api;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.job.TaskStatistics.RejectedRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The highest count of rejected records that this coordinator has seen for each partition. A
 * recovering source reports no count, and the job's total must not fall meanwhile.
 */
final class RejectionLedger {
  /**
   * The shared counts are those of the records that an earlier group may count too. For the
   * uncertain ones among them, that is not known.
   */
  record PartitionRejections(
      int group,
      int partition,
      long count,
      Map<Integer, Long> countsByView,
      long unmatchedCount,
      long sharedCount,
      long sharedUnmatchedCount,
      long uncertainCount,
      long uncertainUnmatchedCount,
      List<RejectedRecord> recentRecords) {
    /** Returns this entry with the given shared counts, all of which are uncertain. */
    PartitionRejections withUncertainCounts(long newCount, long newUnmatchedCount) {
      return new PartitionRejections(
          group,
          partition,
          count,
          countsByView,
          unmatchedCount,
          newCount,
          newUnmatchedCount,
          newCount,
          newUnmatchedCount,
          recentRecords);
    }
  }

  private final Map<Integer, Map<Integer, PartitionRejections>> partitionsByJob = new HashMap<>();

  /** Returns the entries of those {@code sources} that report a count. */
  static List<PartitionRejections> extractEntries(List<TaskStatistics> sources) {
    return sources.stream()
        .filter(source -> source.values().containsKey(TaskMetric.REJECTED_RECORDS))
        .map(
            source ->
                new PartitionRejections(
                    source.task().stage(),
                    source.task().index(),
                    source.values().getOrDefault(TaskMetric.REJECTED_RECORDS, 0L),
                    source.rejectedCountsByView(),
                    source.values().getOrDefault(TaskMetric.UNMATCHED_RECORDS, 0L),
                    source.values().getOrDefault(TaskMetric.SHARED_REJECTED_RECORDS, 0L),
                    source.values().getOrDefault(TaskMetric.SHARED_UNMATCHED_RECORDS, 0L),
                    source.values().getOrDefault(TaskMetric.UNCERTAIN_REJECTED_RECORDS, 0L),
                    source.values().getOrDefault(TaskMetric.UNCERTAIN_UNMATCHED_RECORDS, 0L),
                    source.recentRejections()))
        .toList();
  }

  /**
   * Omits the entries of dropped groups. The shared records of the primary group then count as its
   * own. Those of a group after another dropped one may be shared with that group alone.
   */
  static List<PartitionRejections> selectActiveEntries(
      JobTopology job, List<PartitionRejections> entries) {
    List<Integer> groups = job.listActiveGroups();
    List<PartitionRejections> selected = new ArrayList<>();
    for (PartitionRejections entry : entries) {
      int position = groups.indexOf(entry.group());
      if (position == entry.group()) {
        selected.add(entry);
      } else if (position == 0) {
        selected.add(entry.withUncertainCounts(0, 0));
      } else if (position > 0) {
        selected.add(entry.withUncertainCounts(entry.sharedCount(), entry.sharedUnmatchedCount()));
      }
    }
    return selected;
  }

  /** A number of distinct records. */
  record DistinctCount(long lowerBound, boolean isExact) {
    @Nullable Long findExactCount() {
      return isExact ? lowerBound : null;
    }
  }

  static DistinctCount countRejectedRecords(List<PartitionRejections> entries) {
    return countDistinctRecords(
        entries, entry -> entry.count() - entry.sharedCount(), PartitionRejections::uncertainCount);
  }

  static DistinctCount countUnmatchedRecords(List<PartitionRejections> entries) {
    return countDistinctRecords(
        entries,
        entry -> entry.unmatchedCount() - entry.sharedUnmatchedCount(),
        PartitionRejections::uncertainUnmatchedCount);
  }

  /**
   * The uncertain records can exceed the earlier groups' count. Adding that excess would keep those
   * groups' new records from raising the bound.
   */
  private static DistinctCount countDistinctRecords(
      List<PartitionRejections> entries,
      ToLongFunction<PartitionRejections> exclusiveCount,
      ToLongFunction<PartitionRejections> uncertainCount) {
    return new DistinctCount(
        entries.stream().mapToLong(exclusiveCount).sum(),
        entries.stream().mapToLong(uncertainCount).sum() == 0);
  }

  synchronized void mergeEntries(int jobId, List<PartitionRejections> entries) {
    for (PartitionRejections entry : entries) {
      partitionsByJob
          .computeIfAbsent(jobId, id -> new TreeMap<>())
          .merge(
              TaskId.ofSource(entry.group(), entry.partition()).pack(),
              entry,
              (known, reported) ->
                  reported.count() >= known.count()
                          && reported.unmatchedCount() >= known.unmatchedCount()
                      ? reported
                      : known);
    }
  }

  /** Returns the job's entries in the order of their partitions. */
  synchronized List<PartitionRejections> listEntries(int jobId) {
    return List.copyOf(partitionsByJob.getOrDefault(jobId, Map.of()).values());
  }

  synchronized void retainJobs(Set<Integer> jobIds) {
    partitionsByJob.keySet().retainAll(jobIds);
  }
}
