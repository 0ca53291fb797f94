package dev.braid.core.host;

import dev.braid.core.job.TaskId;

/**
 * A task that runs on another worker, and whose next epoch may run on this one.
 *
 * @param isStandby whether that happens only after a failure, so that refreshes are rare
 */
public record PreloadAssignment(int jobId, TaskId task, boolean isStandby) {}
