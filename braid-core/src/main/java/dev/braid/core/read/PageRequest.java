package dev.braid.core.read;

import dev.braid.core.job.TaskId;

/**
 * A read of the rows of one aggregate task that follow a hash.
 *
 * @param fromHash {@link dev.braid.state.RowPage#START}, or the end of the previous page
 */
public record PageRequest(
    int jobId, TaskId owner, long fromHash, int maxRowCount, long timeoutNanos) {}
