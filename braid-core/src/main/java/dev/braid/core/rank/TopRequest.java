package dev.braid.core.rank;

import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.read.ReadEviction;

/**
 * A read of a ranking.
 *
 * @param windowStartMillis {@link #NO_WINDOW} if the ranked view has no windows
 * @param rowCount at most the ranking's limit
 * @param eviction ends the read before its timeout, and has the reservation for its keys
 */
public record TopRequest(
    JobTopology job,
    RankingPlan ranking,
    long windowStartMillis,
    int rowCount,
    long timeoutNanos,
    ReadEviction eviction) {
  public static final long NO_WINDOW = 0;
}
