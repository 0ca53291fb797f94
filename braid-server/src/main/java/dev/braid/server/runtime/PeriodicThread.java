package dev.braid.server.runtime;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that repeats actions until it is closed. An action that throws is repeated too. */
public final class PeriodicThread implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicThread.class);

  private final ScheduledExecutorService scheduler;

  public PeriodicThread(String name) {
    scheduler = Executors.newSingleThreadScheduledExecutor(FatalErrors.createThreadFactory(name));
  }

  /** Runs {@code action} after {@code interval}, and again that long after each of its runs. */
  public void repeatAction(Duration interval, Runnable action) {
    var unused =
        scheduler.scheduleWithFixedDelay(
            () -> runAction(action), interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Runs {@code action} once, as soon as the thread is idle, unless it has been closed. */
  public void submitAction(Runnable action) {
    try {
      scheduler.execute(() -> runAction(action));
    } catch (RejectedExecutionException closed) {
      LOG.debug("An action was submitted after the thread was closed", closed);
    }
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }

  /** The scheduler would hide any failure, and never run the action again. */
  private void runAction(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error failure) {
      FatalErrors.haltOnError(failure);
      if (!scheduler.isShutdown()) {
        LOG.warn("A periodic action has failed, and will run again", failure);
      }
    }
  }
}
