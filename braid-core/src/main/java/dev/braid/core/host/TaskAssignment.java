package dev.braid.core.host;

import dev.braid.core.job.TaskId;

/**
 * One epoch of a task that an event loop is to run.
 *
 * @param isFenced whether every earlier epoch is fenced (R6); until then the task only loads and
 *     replays
 */
public record TaskAssignment(int jobId, TaskId task, int epoch, boolean isFenced) {}
