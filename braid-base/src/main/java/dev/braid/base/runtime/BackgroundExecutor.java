package dev.braid.base.runtime;

import java.util.concurrent.Callable;

/** Runs long computations and blocking local I/O off the event loop. */
public interface BackgroundExecutor {
  /** Runs {@code work} on another thread. It must not touch state that the event loop mutates. */
  <T> void submit(Callable<T> work, Callback<T> callback);

  /**
   * Like {@link #submit}, for work that events wait for. It does not queue behind the job's other
   * work, and shares the job's threads equally with that.
   */
  default <T> void submitUrgent(Callable<T> work, Callback<T> callback) {
    submit(work, callback);
  }

  /**
   * Returns an executor whose work counts toward the job's share of the threads, if they are
   * shared.
   */
  default BackgroundExecutor selectJob(int jobId) {
    return this;
  }

  /** Runs {@code work} and returns the notification of its outcome. */
  static <T> Runnable runWork(Callable<T> work, Callback<T> callback) {
    try {
      T result = work.call();
      return () -> callback.handleSuccess(result);
    } catch (Exception failure) {
      return () -> callback.handleFailure(failure);
    }
  }
}
