package dev.braid.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the process when one of its threads dies. Heartbeats have their own thread, so a worker with
 * a dead event loop would otherwise keep its lease and its tasks forever.
 */
public final class FatalErrors {
  /** {@code EX_SOFTWARE} of {@code sysexits.h}. */
  public static final int EXIT_CODE = 70;

  private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);

  private FatalErrors() {}

  /** Returns a factory of daemon threads whose uncaught exceptions end the process. */
  public static ThreadFactory createThreadFactory(String namePrefix) {
    ThreadFactory delegate = new DefaultThreadFactory(namePrefix, true);
    return runnable -> {
      Thread thread = delegate.newThread(runnable);
      thread.setUncaughtExceptionHandler((failedThread, failure) -> haltProcess(failure));
      return thread;
    };
  }

  /** Covers the threads that libraries and connectors start, unless a default handler is set. */
  public static void installDefaultHandler() {
    if (Thread.getDefaultUncaughtExceptionHandler() == null) {
      Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> haltProcess(failure));
    }
  }

  /** Ends the process if a library has caught an {@link Error} and passed it on as a value. */
  public static void haltOnError(Throwable failure) {
    if (failure instanceof Error || failure.getCause() instanceof Error) {
      haltProcess(failure);
    }
  }

  /** Ends the process for an expected cause, which a stack trace would only hide. */
  public static void haltWithMessage(String cause) {
    LOG.error("The process ends: {}", cause);
    Runtime.getRuntime().halt(EXIT_CODE);
  }

  /** Logs {@code failure} and ends the process. */
  public static void haltProcess(Throwable failure) {
    try {
      LOG.error("Thread {} failed, so the process ends", Thread.currentThread().getName(), failure);
    } finally {
      // Shutdown hooks would wait for the failed thread.
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
