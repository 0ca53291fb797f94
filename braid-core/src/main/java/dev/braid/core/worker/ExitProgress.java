package dev.braid.core.worker;

import dev.braid.core.control.StopOutcome;
import org.jspecify.annotations.Nullable;

/**
 * How far a worker is with its exit.
 *
 * @param taskCount the number of tasks that it still runs
 * @param isFinished whether waiting longer gains nothing
 * @param outcome that of the cluster's shutdown if it exits now, or null if the cluster continues
 */
public record ExitProgress(int taskCount, boolean isFinished, @Nullable StopOutcome outcome) {}
