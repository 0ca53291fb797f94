package dev.braid.simulation.runtime;

/**
 * A CPU core that its runnable threads share equally. Each action takes time on it, so a thread
 * that gets more actions than it can compute builds a queue, and slows the other threads.
 */
public final class SharedProcessor {
  private final SimulationContext context;
  private final long endNanos;
  private int runnableCount;

  /** Creates a core that limits its threads for the next {@code durationNanos}. */
  public SharedProcessor(SimulationContext context, long durationNanos) {
    this.context = context;
    this.endNanos = context.getNanos() + durationNanos;
  }

  boolean isActive() {
    return context.getNanos() < endNanos;
  }

  /** Runs {@code onCompletion} once a thread has had a CPU time of {@code meanNanos} on average. */
  void startComputation(long meanNanos, Runnable onCompletion) {
    runnableCount++;
    long elapsedNanos =
        context.random().drawBetween(meanNanos / 2, 3 * meanNanos / 2) * runnableCount;
    context
        .scheduler()
        .schedule(
            Math.min(elapsedNanos, endNanos - context.getNanos()),
            () -> {
              runnableCount--;
              onCompletion.run();
            });
  }
}
