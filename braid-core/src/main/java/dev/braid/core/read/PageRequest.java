package dev.braid.core.read;

import dev.braid.core.job.TaskId;
import java.util.function.BooleanSupplier;

/**
 * A read of the rows of one aggregate task that follow a hash.
 *
 * @param fromHash {@link dev.braid.state.RowPage#START}, or the end of the previous page
 * @param isEvicted ends the read before its timeout, within one retry interval
 */
public record PageRequest(
    int jobId,
    TaskId owner,
    long fromHash,
    int maxRowCount,
    long timeoutNanos,
    BooleanSupplier isEvicted) {
  public PageRequest(int jobId, TaskId owner, long fromHash, int maxRowCount, long timeoutNanos) {
    this(jobId, owner, fromHash, maxRowCount, timeoutNanos, () -> false);
  }
}
