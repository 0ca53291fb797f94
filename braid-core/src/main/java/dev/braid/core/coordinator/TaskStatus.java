package dev.braid.core.coordinator;

import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.NodeInfo;
import org.jspecify.annotations.Nullable;

/**
 * The current epoch of a task.
 *
 * @param state null while the task has no worker, or its worker looks dead; an epoch that has not
 *     reported yet is restoring
 * @param cause the last cause that any epoch of the task has reported
 * @param successor the target of a planned move if {@code isMoving}, and otherwise the standby
 */
public record TaskStatus(
    TaskId task,
    @Nullable NodeInfo worker,
    int loop,
    int epoch,
    @Nullable TaskState state,
    @Nullable String cause,
    long restoredBytes,
    @Nullable NodeInfo successor,
    boolean isMoving,
    boolean isPreloaded) {}
