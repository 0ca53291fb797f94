package dev.braid.state.store;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;

/** An event loop with a virtual clock, on which background work runs after a random delay. */
final class TestLoop implements Clock, BackgroundExecutor {
  static final long MILLISECOND = 1_000_000;
  static final long SECOND = 1_000 * MILLISECOND;
  private static final long TIMEOUT_NANOS = 600 * SECOND;

  /** A store keeps a loaded row only for a caller who polls within 500 ms. */
  private static final long MAX_POLL_NANOS = 250 * MILLISECOND;

  final SplittableRandom random;
  long maxBackgroundNanos = MILLISECOND;
  int backgroundJobCount;

  /** The running background job adds the actions that precede its callback. */
  final List<Runnable> completionActions = new ArrayList<>();

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::nanos).thenComparingLong(Event::number));
  private long nowNanos;
  private long eventCount;

  private record Event(long nanos, long number, Runnable action) {}

  TestLoop(long seed) {
    random = new SplittableRandom(seed);
  }

  @Override
  public long getNanos() {
    return nowNanos;
  }

  @Override
  public long getWallMillis() {
    return getNanos() / MILLISECOND;
  }

  @Override
  public <T> void submit(Callable<T> work, Callback<T> callback) {
    backgroundJobCount++;
    scheduleAction(
        random.nextLong(maxBackgroundNanos),
        () -> {
          Runnable completion = runWork(work, callback);
          List<Runnable> actions = new ArrayList<>(completionActions);
          completionActions.clear();
          actions.add(completion);
          scheduleAction(random.nextLong(maxBackgroundNanos), () -> actions.forEach(Runnable::run));
        });
  }

  void scheduleAction(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, action));
  }

  void runFor(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (!events.isEmpty() && events.peek().nanos() <= endNanos) {
      Event event = events.remove();
      nowNanos = event.nanos();
      event.action().run();
    }
    nowNanos = endNanos;
  }

  /** Polls {@code condition} every millisecond at first, and less often as the wait grows. */
  void runUntil(String description, BooleanSupplier condition) {
    long startNanos = nowNanos;
    while (!condition.getAsBoolean()) {
      if (nowNanos - startNanos > TIMEOUT_NANOS) {
        throw new AssertionError("timeout while waiting until " + description);
      }
      runFor(Math.min(MAX_POLL_NANOS, MILLISECOND + (nowNanos - startNanos) / 20));
    }
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  private static <T> Runnable runWork(Callable<T> work, Callback<T> callback) {
    try {
      T result = work.call();
      return () -> callback.handleSuccess(result);
    } catch (Exception failure) {
      return () -> callback.handleFailure(failure);
    }
  }
}
