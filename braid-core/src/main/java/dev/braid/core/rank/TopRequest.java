package dev.braid.core.rank;

import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.read.ReadEviction;

/**
 * A read of a ranking.
 *
 * @param windowStartMillis {@link #NO_WINDOW} if the ranked view has no windows
 * @param isDefaultWindow whether the reader follows the present, and has named no window
 * @param rowCount at most the ranking's limit
 * @param eviction ends the read before its timeout, and has the reservation for its keys
 */
public record TopRequest(
    JobTopology job,
    RankingPlan ranking,
    long windowStartMillis,
    boolean isDefaultWindow,
    int rowCount,
    long timeoutNanos,
    ReadEviction eviction) {
  public static final long NO_WINDOW = 0;
}
