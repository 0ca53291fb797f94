package dev.braid.server.runtime;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Callback;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A fixed number of threads for work that must not delay an event loop. Callers bound the work that
 * they have outstanding. Work that is submitted after {@link #close} is discarded.
 */
public final class BackgroundPool implements Executor, AutoCloseable {
  private static final long IDLE_THREAD_TIMEOUT_SECONDS = 60;

  private static final int NO_JOB = -1;

  private final ThreadPoolExecutor threads;
  private final FairQueue queue = new FairQueue();

  public BackgroundPool(String name, int threadCount) {
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            IDLE_THREAD_TIMEOUT_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            FatalErrors.createThreadFactory(name),
            new ThreadPoolExecutor.DiscardPolicy());
    threads.allowCoreThreadTimeOut(true);
  }

  /** Returns a view of the pool whose callbacks run on {@code loop}. */
  public BackgroundExecutor bindToLoop(Executor loop) {
    return bindToJob(loop, NO_JOB);
  }

  @Override
  public void execute(Runnable work) {
    executeForJob(NO_JOB, /* isUrgent= */ false, work);
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  private BackgroundExecutor bindToJob(Executor loop, int jobId) {
    return new BackgroundExecutor() {
      @Override
      public <T> void submit(Callable<T> work, Callback<T> callback) {
        executeForJob(jobId, /* isUrgent= */ false, bindCallback(work, callback));
      }

      @Override
      public <T> void submitUrgent(Callable<T> work, Callback<T> callback) {
        executeForJob(jobId, /* isUrgent= */ true, bindCallback(work, callback));
      }

      private <T> Runnable bindCallback(Callable<T> work, Callback<T> callback) {
        return () -> loop.execute(BackgroundExecutor.runWork(work, callback));
      }

      @Override
      public BackgroundExecutor selectJob(int selectedJobId) {
        return bindToJob(loop, selectedJobId);
      }
    };
  }

  private void executeForJob(int jobId, boolean isUrgent, Runnable work) {
    if (!threads.isShutdown()) {
      queue.addWork(jobId, isUrgent, work);
      threads.execute(queue::runNextWork);
    }
  }
}
