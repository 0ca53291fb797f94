package dev.braid.core.rank;

import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.RankingPlan;
import java.util.function.BooleanSupplier;

/**
 * A read of a ranking.
 *
 * @param windowStartMillis {@link #NO_WINDOW} if the ranked view has no windows
 * @param rowCount at most the ranking's limit
 * @param isEvicted ends the read before its timeout, within one retry interval
 */
public record TopRequest(
    JobTopology job,
    RankingPlan ranking,
    long windowStartMillis,
    int rowCount,
    long timeoutNanos,
    BooleanSupplier isEvicted) {
  public static final long NO_WINDOW = 0;
}
