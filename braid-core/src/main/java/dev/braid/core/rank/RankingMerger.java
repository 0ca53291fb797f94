package dev.braid.core.rank;

import dev.braid.core.record.RankedKey;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges the owners' last reports for one window of one ranking. Each owner is asked for few more
 * keys than it has among the first ones, so a round's size is about the limit plus two keys for
 * each owner.
 */
final class RankingMerger {
  private final int limit;
  private final @Nullable KeyRanking[] reports;
  private final int[] keyCounts;
  private long reportBytes;

  RankingMerger(int limit, int ownerCount) {
    this.limit = limit;
    reports = new KeyRanking[ownerCount];
    keyCounts = new int[ownerCount];
    Arrays.fill(keyCounts, computeInitialKeyCount(limit, ownerCount));
  }

  static int computeInitialKeyCount(int limit, int ownerCount) {
    return Math.min(limit, 2 * limit / ownerCount + 4);
  }

  int getOwnerCount() {
    return reports.length;
  }

  /** Returns how many keys the owner's next report should have. */
  int getKeyCount(int ownerIndex) {
    return keyCounts[ownerIndex];
  }

  void recordReport(int ownerIndex, KeyRanking report) {
    KeyRanking previous = reports[ownerIndex];
    reportBytes +=
        report.estimateMemoryBytes() - (previous == null ? 0 : previous.estimateMemoryBytes());
    reports[ownerIndex] = report;
  }

  long getReportBytes() {
    return reportBytes;
  }

  @Nullable KeyRanking mergeReports() {
    return mergeReports(ownerIndex -> false);
  }

  /**
   * Returns null unless the reports determine the first keys. They do not while an owner has no
   * report, or while an unreported key could follow an owner's last one within the limit.
   *
   * @param mayOmitOwner if it matches an owner without a report, the result lacks that owner's
   *     keys, and its time is unknown
   */
  @Nullable KeyRanking mergeReports(IntPredicate mayOmitOwner) {
    CandidateSet candidates = new CandidateSet(limit);
    long rankedThroughMillis = Long.MAX_VALUE;
    boolean isComplete = true;
    for (int ownerIndex = 0; ownerIndex < reports.length; ownerIndex++) {
      KeyRanking report = reports[ownerIndex];
      if (report == null) {
        isComplete &= mayOmitOwner.test(ownerIndex);
        rankedThroughMillis = 0;
      } else if (report.status() != TopResult.Status.OK) {
        return report;
      } else {
        report.keys().forEach(candidates::offerKey);
        rankedThroughMillis = Math.min(rankedThroughMillis, report.rankedThroughMillis());
      }
    }
    if (!isComplete) {
      return null;
    }
    List<RankedKey> bestKeys = candidates.listBestKeys(limit);
    RankedKey lastKey = bestKeys.size() == limit ? bestKeys.get(limit - 1) : null;
    for (int ownerIndex = 0; ownerIndex < reports.length; ownerIndex++) {
      isComplete &= reports[ownerIndex] == null || checkReport(ownerIndex, lastKey);
    }
    return isComplete ? KeyRanking.ofKeys(bestKeys, false, rankedThroughMillis) : null;
  }

  /** Adjusts the owner's key count, and returns whether its report reaches {@code lastKey}. */
  private boolean checkReport(int ownerIndex, @Nullable RankedKey lastKey) {
    KeyRanking report = Objects.requireNonNull(reports[ownerIndex]);
    int betterCount =
        (int)
            report.keys().stream()
                .filter(entry -> lastKey == null || entry.compareTo(lastKey) < 0)
                .count();
    boolean isSufficient = !report.hasMoreKeys() || betterCount < report.keys().size();
    keyCounts[ownerIndex] =
        Math.min(limit, (isSufficient ? betterCount + betterCount / 2 : 4 * betterCount) + 2);
    return isSufficient;
  }
}
