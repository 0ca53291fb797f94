package dev.braid.base.runtime;

import java.util.concurrent.Callable;

/** Runs long computations and blocking local I/O off the event loop. */
public interface BackgroundExecutor {
  /** Runs {@code work} on another thread. It must not touch state that the event loop mutates. */
  <T> void submit(Callable<T> work, Callback<T> callback);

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
