package dev.braid.core.read;

import dev.braid.core.job.TaskId;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A read of the rows of one aggregate task that follow a hash.
 *
 * @param fromHash {@link dev.braid.state.RowPage#START}, or the end of the previous page
 * @param isEvicted ends the read before its timeout, within one retry interval
 * @param selection null for all rows
 */
public record PageRequest(
    int jobId,
    TaskId owner,
    long fromHash,
    int maxRowCount,
    long timeoutNanos,
    BooleanSupplier isEvicted,
    @Nullable RowSelection selection) {
  public PageRequest(int jobId, TaskId owner, long fromHash, int maxRowCount, long timeoutNanos) {
    this(jobId, owner, fromHash, maxRowCount, timeoutNanos, () -> false, null);
  }
}
