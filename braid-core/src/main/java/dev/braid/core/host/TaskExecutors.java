package dev.braid.core.host;

/**
 * Lets a worker know whose code a thread runs, so that it can name the task that ends its process.
 */
public interface TaskExecutors {
  TaskExecutors UNTRACKED = task -> Runnable::run;

  /** Runs each action of one epoch at once, on the calling thread. */
  interface TaskExecutor {
    void execute(Runnable action);
  }

  TaskExecutor createExecutor(TaskAssignment task);
}
