package dev.braid.core.host;

import dev.braid.core.job.TaskStatistics;

/**
 * Lets a worker know whose code a thread runs, so that it can name the task that ends its process.
 */
public interface TaskExecutors {
  TaskExecutors UNTRACKED = task -> Runnable::run;

  /** Runs each action of one epoch at once, on the calling thread. */
  interface TaskExecutor {
    void execute(Runnable action);

    /**
     * Adds the time that the epoch's actions have taken to {@code statistics}, if it is measured.
     */
    default void collectStatistics(TaskStatistics statistics) {}
  }

  TaskExecutor createExecutor(TaskAssignment task);
}
