package dev.braid.cli.load;

import dev.braid.cli.CommandException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;

/**
 * Writes events 0, 1, 2 and so on, on one thread for each writer. Threads claim ranges of indexes
 * and always finish them, so a stopped load has written exactly a prefix of the events.
 *
 * <p>A fixed rate is an open loop: event {@code index} is due {@code index / eventsPerSecond}
 * seconds after the start, however late the earlier ones were.
 */
public final class LoadRunner {
  /** The {@code eventsPerSecond} of a load that runs as fast as its writers accept events. */
  public static final int UNLIMITED_RATE = 0;

  private static final int MAX_RANGE_SIZE = 512;
  private static final double NANOS_PER_SECOND = 1e9;

  private final LongFunction<Event> events;
  private final int eventsPerSecond;
  private final long eventLimit;
  private final int rangeSize;
  private final long startNanos = System.nanoTime();
  private final AtomicLong nextIndex = new AtomicLong();
  private final LongAccumulator maxLagNanos = new LongAccumulator(Math::max, 0);
  private final List<CompletableFuture<Void>> completions = new ArrayList<>();
  private volatile boolean isStopping;

  private LoadRunner(
      LongFunction<Event> events, int eventsPerSecond, long eventLimit, int rangeSize) {
    this.events = events;
    this.eventsPerSecond = eventsPerSecond;
    this.eventLimit = eventLimit;
    this.rangeSize = rangeSize;
  }

  /** Starts writing at most {@code eventLimit} events. The threads close their writers. */
  public static LoadRunner startLoad(
      LongFunction<Event> events,
      int eventsPerSecond,
      long eventLimit,
      List<? extends EventWriter> writers) {
    int rangeSize =
        eventsPerSecond == UNLIMITED_RATE
            ? MAX_RANGE_SIZE
            : Math.max(1, Math.min(MAX_RANGE_SIZE, eventsPerSecond / 1_000));
    return startLoad(events, eventsPerSecond, eventLimit, rangeSize, writers);
  }

  /** Starts a load whose writers get {@code rangeSize} events in each call. */
  public static LoadRunner startLoad(
      LongFunction<Event> events,
      int eventsPerSecond,
      long eventLimit,
      int rangeSize,
      List<? extends EventWriter> writers) {
    LoadRunner runner = new LoadRunner(events, eventsPerSecond, eventLimit, rangeSize);
    writers.forEach(runner::startThread);
    return runner;
  }

  /** Returns the number of events that the threads have claimed so far. */
  public long getEventCount() {
    return Math.min(eventLimit, nextIndex.get());
  }

  /**
   * Returns the longest time from an event's due time until its writer had accepted it, since the
   * previous call.
   */
  public long takeMaxLagNanos() {
    return maxLagNanos.getThenReset();
  }

  public boolean hasEnded() {
    return completions.stream().allMatch(CompletableFuture::isDone);
  }

  /** Makes the threads end after their current ranges. */
  public void requestStop() {
    isStopping = true;
  }

  /** Waits until the threads have ended, and returns the number of events, all of them durable. */
  public long awaitCompletion() throws InterruptedException {
    try {
      CompletableFuture.allOf(completions.toArray(CompletableFuture<?>[]::new)).get();
    } catch (ExecutionException exception) {
      Throwable cause = exception.getCause() == null ? exception : exception.getCause();
      throw new CommandException("The load failed: " + cause.getMessage(), cause);
    }
    return getEventCount();
  }

  private void startThread(EventWriter writer) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    Runnable body =
        () -> {
          try (writer) {
            writeRanges(writer);
          } catch (Throwable failure) {
            requestStop();
            completion.completeExceptionally(failure);
          }
          completion.complete(null);
        };
    Thread thread = new Thread(body, "load-" + completions.size());
    completions.add(completion);
    thread.setDaemon(true);
    thread.start();
  }

  private void writeRanges(EventWriter writer) throws IOException {
    List<Event> range = new ArrayList<>(rangeSize);
    while (!isStopping) {
      long firstIndex = nextIndex.getAndAdd(rangeSize);
      if (firstIndex >= eventLimit) {
        return;
      }
      range.clear();
      for (long index = firstIndex; index < Math.min(eventLimit, firstIndex + rangeSize); index++) {
        range.add(events.apply(index));
      }
      if (eventsPerSecond == UNLIMITED_RATE) {
        writer.writeEvents(firstIndex, range);
      } else {
        long dueNanos = startNanos + (long) (firstIndex * NANOS_PER_SECOND / eventsPerSecond);
        while (System.nanoTime() - dueNanos < 0) {
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        writer.writeEvents(firstIndex, range);
        maxLagNanos.accumulate(System.nanoTime() - dueNanos);
      }
    }
  }
}
