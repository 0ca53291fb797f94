package dev.braid.simulation.runtime;

import static dev.braid.simulation.runtime.Scheduler.MICROSECOND;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Callback;
import java.util.concurrent.Callable;

/** Runs an event loop's background work after a random delay, so that jobs finish in any order. */
public final class SimulatedExecutor implements BackgroundExecutor {
  private final SimulationContext context;
  private final SimulatedThread backgroundThread;
  private final SimulatedThread loopThread;

  public SimulatedExecutor(
      SimulationContext context, SimulatedThread backgroundThread, SimulatedThread loopThread) {
    this.context = context;
    this.backgroundThread = backgroundThread;
    this.loopThread = loopThread;
  }

  @Override
  public <T> void submit(Callable<T> work, Callback<T> callback) {
    backgroundThread.postAfter(drawDelayNanos(), () -> runWork(work, callback));
  }

  private <T> void runWork(Callable<T> work, Callback<T> callback) {
    try {
      T result = work.call();
      loopThread.postAfter(drawDelayNanos(), () -> callback.handleSuccess(result));
    } catch (Exception failure) {
      loopThread.postAfter(drawDelayNanos(), () -> callback.handleFailure(failure));
    }
  }

  private long drawDelayNanos() {
    return context.random().drawLogUniform(10 * MICROSECOND, 10 * MILLISECOND);
  }
}
