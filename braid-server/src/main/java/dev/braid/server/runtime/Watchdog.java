package dev.braid.server.runtime;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Reports an event loop that has stopped running its inbox. Heartbeats have their own thread, so a
 * worker with a hung loop would otherwise keep its lease and its tasks forever. It counts its own
 * checks and not time, so a pause of the whole process is no failure.
 */
public final class Watchdog implements AutoCloseable {
  private final ScheduledExecutorService scheduler;
  private final Duration checkInterval;
  private final int maxMissedChecks;
  private final Consumer<Throwable> onHang;

  /** {@code onHang} gets an exception with the stack trace of the hung thread. */
  public Watchdog(
      String name, Duration checkInterval, int maxMissedChecks, Consumer<Throwable> onHang) {
    this.scheduler =
        Executors.newSingleThreadScheduledExecutor(FatalErrors.createThreadFactory(name));
    this.checkInterval = checkInterval;
    this.maxMissedChecks = maxMissedChecks;
    this.onHang = onHang;
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  public void watchLoop(EventLoop loop) {
    AtomicInteger missedChecks = new AtomicInteger();
    long intervalNanos = checkInterval.toNanos();
    scheduler.scheduleWithFixedDelay(
        () -> checkLoop(loop, missedChecks), intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }

  private void checkLoop(EventLoop loop, AtomicInteger missedChecks) {
    int missedCount = loop.isClosed() ? 0 : missedChecks.getAndIncrement();
    if (missedCount == 0) {
      loop.execute(() -> missedChecks.set(0));
    } else if (missedCount == maxMissedChecks) {
      onHang.accept(
          new HungLoopException(loop.getThread(), checkInterval.toMillis() * missedCount));
    }
  }
}
