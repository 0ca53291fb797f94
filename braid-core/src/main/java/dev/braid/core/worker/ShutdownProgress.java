package dev.braid.core.worker;

/**
 * How far one worker is with the final checkpoints before the whole cluster stops.
 *
 * @param completedTaskCount the worker's tasks that have completed theirs
 * @param clusterTaskCount the tasks with state on all workers
 */
public record ShutdownProgress(int completedTaskCount, int clusterTaskCount) {}
