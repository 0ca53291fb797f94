package dev.braid.core.host;

import dev.braid.core.job.TaskId;
import org.jspecify.annotations.Nullable;

/**
 * A task's state after a transition.
 *
 * @param cause why the task ended, or null
 */
public record TaskReport(
    int jobId,
    TaskId task,
    int epoch,
    TaskState state,
    long restoredBytes,
    @Nullable String cause) {}
