package dev.braid.core.read;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A read of the rows of one aggregate task that follow a hash.
 *
 * @param fromHash {@link dev.braid.state.RowPage#START}, or the end of the previous page
 * @param isEvicted ends the read before its timeout, within one retry interval
 * @param selection null for all rows
 * @param parallelism that of the job from which the caller has chosen {@code owner}. During a
 *     rescale that can be a child whose keys its parent still has.
 */
public record PageRequest(
    int jobId,
    Parallelism parallelism,
    TaskId owner,
    long fromHash,
    int maxRowCount,
    long timeoutNanos,
    BooleanSupplier isEvicted,
    @Nullable RowSelection selection) {
  public PageRequest(
      JobTopology job, TaskId owner, long fromHash, int maxRowCount, long timeoutNanos) {
    this(
        job.id(), job.parallelism(), owner, fromHash, maxRowCount, timeoutNanos, () -> false, null);
  }
}
