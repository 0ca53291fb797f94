package dev.braid.server.runtime;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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

  /** At least one region of the heap, since the collector frees nothing smaller. */
  private static final int RESERVE_BYTES =
      (int) Math.min(32 << 20, Math.max(1_000_000, Runtime.getRuntime().maxMemory() / 1024));

  /**
   * Each attempt of a failed thread releases one, so that a full heap has room for the log line and
   * the report. A thread that is still allocating may take the first.
   */
  private static final AtomicReferenceArray<byte @Nullable []> HEAP_RESERVES =
      new AtomicReferenceArray<>(5);

  private static final int MAX_REPORT_ATTEMPTS = 3;

  private static final long FAILURE_DELAY_MILLIS = 300;
  private static final long REPORT_TIMEOUT_MILLIS = 10_000;
  private static final AtomicInteger FAILED_THREAD_COUNT = new AtomicInteger();

  private static volatile Consumer<Throwable> haltListener = failure -> {};

  /** Starts with the class, since a full heap would have no room for a new thread. */
  private static final Thread HALT_TIMER = startHaltTimer();

  private FatalErrors() {}

  /** Makes {@code listener} run on each thread that fails, before the process ends. */
  public static void setHaltListener(Consumer<Throwable> listener) {
    for (int index = 0; index < HEAP_RESERVES.length(); index++) {
      HEAP_RESERVES.set(index, new byte[RESERVE_BYTES]);
    }
    haltListener = listener;
  }

  /**
   * Never returns if a thread has failed, or fails within a moment. The JVM sends itself SIGTERM
   * just before it throws an {@link OutOfMemoryError}, and an orderly shutdown must not overtake
   * that.
   */
  public static void waitForPendingHalt() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(FAILURE_DELAY_MILLIS));
    if (FAILED_THREAD_COUNT.get() > 0) {
      haltAfterDelay(REPORT_TIMEOUT_MILLIS);
    }
  }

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

  /** Logs {@code failure} and ends the process, once no other failed thread is still reporting. */
  public static void haltProcess(Throwable failure) {
    FAILED_THREAD_COUNT.incrementAndGet();
    releaseHeapReserve();
    LockSupport.unpark(HALT_TIMER);
    try {
      for (int attempt = 0;
          attempt < MAX_REPORT_ATTEMPTS && !tryReportFailure(failure);
          attempt++) {
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(FAILURE_DELAY_MILLIS));
        releaseHeapReserve();
      }
    } finally {
      haltAfterDelay(FAILED_THREAD_COUNT.decrementAndGet() > 0 ? REPORT_TIMEOUT_MILLIS : 0);
    }
  }

  private static void releaseHeapReserve() {
    for (int index = 0; index < HEAP_RESERVES.length(); index++) {
      if (HEAP_RESERVES.getAndSet(index, null) != null) {
        return;
      }
    }
  }

  /** Returns false if the heap had no room for the log line or the report. */
  private static boolean tryReportFailure(Throwable failure) {
    try {
      LOG.error("Thread {} failed, so the process ends", Thread.currentThread().getName(), failure);
      haltListener.accept(failure);
      return true;
    } catch (OutOfMemoryError fullHeap) {
      return false;
    }
  }

  /** Bounds the time for logging and reporting, which a full heap can stretch without limit. */
  private static Thread startHaltTimer() {
    Thread timer =
        new Thread(
            () -> {
              while (FAILED_THREAD_COUNT.get() == 0) {
                LockSupport.park();
              }
              haltAfterDelay(REPORT_TIMEOUT_MILLIS);
            },
            "braid-halt-timer");
    timer.setDaemon(true);
    timer.start();
    return timer;
  }

  private static void haltAfterDelay(long delayMillis) {
    try {
      Thread.sleep(delayMillis);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
    } finally {
      // Shutdown hooks would wait for the failed thread.
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }
}
