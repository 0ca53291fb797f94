package dev.braid.benchmarks.state;

import dev.braid.cli.client.TaskInfo;
import java.util.List;

/**
 * The loss of some workers, and the recovery from it. Times are those of {@link System#nanoTime}.
 *
 * @param startNanos just before the first signal
 * @param killedNanos when the first group's processes were gone
 * @param restoredNanos when all state was seen to be local
 * @param lostTasks the tasks that the workers had when they were killed, each once
 * @param stateBytes the size of the runs in those tasks' last checkpoints before the first failure
 */
record Outage(
    long startNanos,
    long killedNanos,
    long restoredNanos,
    List<TaskInfo> lostTasks,
    long stateBytes) {}
