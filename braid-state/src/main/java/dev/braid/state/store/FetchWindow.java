package dev.braid.state.store;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Limits the GETs that a worker's stores run at once, and adapts the limit to the latency of small
 * ones. That latency ends on the event loop, so it rises whether the object store, the link or this
 * worker's CPU is overloaded. Thread-safe: racing threads can each exceed the limit by one GET.
 */
final class FetchWindow {
  static final int MIN_LIMIT = 8;
  static final int MAX_LIMIT = 128;
  private static final int INITIAL_LIMIT = 16;

  /** With these steps the limit settles where a third of the GETs are slow. */
  private static final double INCREASE_PER_FAST_GET = 0.5;

  private static final double DECREASE_PER_SLOW_GET = 1;

  /** A GET is slow if it takes this much more than twice the lowest recent latency. */
  private static final long TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The lowest latency is that of the current and the previous period of this length. */
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** GETs that are counted together. Each lane has a limit of its own. */
  enum Lane {
    /** Segments, which count once for each eighth of the full size. */
    DOWNLOAD(1),

    /**
     * The same for recent runs. Every active key waits for them, so delaying them gains nothing.
     */
    RECENT_DOWNLOAD(4),
    /** The same for the copies of a backup that is requested during the store's download. */
    URGENT_COPY(1),
    READER_LOOKUP(8),
    LOOKUP(4),
    /** See {@link LookupPriority#UNPUBLISHED}. */
    UNPUBLISHED_LOOKUP(4),
    /** Lookups that only anticipate a download, and that no reader or active key waits for. */
    OPTIONAL_LOOKUP(1.0 / 16);

    private final double limitFactor;

    Lane(double limitFactor) {
      this.limitFactor = limitFactor;
    }
  }

  private record Estimate(
      double limit, long periodEndNanos, long lowestNanos, long previousLowestNanos) {
    static final Estimate INITIAL =
        new Estimate(INITIAL_LIMIT, Long.MIN_VALUE, Long.MAX_VALUE, Long.MAX_VALUE);

    /** A whole period without a GET discards what was learned. */
    Estimate advanceTo(long nowNanos) {
      if (nowNanos < periodEndNanos) {
        return this;
      }
      return nowNanos < periodEndNanos + PERIOD_NANOS && lowestNanos != Long.MAX_VALUE
          ? new Estimate(limit, nowNanos + PERIOD_NANOS, Long.MAX_VALUE, lowestNanos)
          : new Estimate(INITIAL_LIMIT, nowNanos + PERIOD_NANOS, Long.MAX_VALUE, Long.MAX_VALUE);
    }

    Estimate addSample(long latencyNanos, int usedUnits) {
      long lowest = Math.min(lowestNanos, latencyNanos);
      double next = limit;
      if (latencyNanos > 2 * Math.min(lowest, previousLowestNanos) + TOLERANCE_NANOS) {
        next = Math.max(MIN_LIMIT, limit - DECREASE_PER_SLOW_GET);
      } else if (usedUnits >= limit / 2) {
        // Only a limit that is in use is known to be harmless.
        next = Math.min(MAX_LIMIT, limit + INCREASE_PER_FAST_GET);
      }
      return new Estimate(next, periodEndNanos, lowest, previousLowestNanos);
    }
  }

  private final Map<Lane, AtomicInteger> runningUnits = new EnumMap<>(Lane.class);
  private final AtomicReference<Estimate> estimate = new AtomicReference<>(Estimate.INITIAL);

  FetchWindow() {
    for (Lane lane : Lane.values()) {
      runningUnits.put(lane, new AtomicInteger());
    }
  }

  int getLimit(long nowNanos) {
    return (int) estimate.updateAndGet(previous -> previous.advanceTo(nowNanos)).limit();
  }

  boolean hasRoom(Lane lane, long nowNanos) {
    return getCounter(lane).get() < Math.max(1, (int) (getLimit(nowNanos) * lane.limitFactor));
  }

  boolean isIdle(Lane lane) {
    return getCounter(lane).get() == 0;
  }

  /** Counts {@code units} as running, or as finished if the number is negative. */
  void addUnits(Lane lane, int units) {
    getCounter(lane).addAndGet(units);
  }

  /** Records a GET that was small enough for its size not to matter. */
  void recordLatency(long nowNanos, long latencyNanos) {
    int units = runningUnits.values().stream().mapToInt(AtomicInteger::get).sum();
    estimate.updateAndGet(previous -> previous.advanceTo(nowNanos).addSample(latencyNanos, units));
  }

  private AtomicInteger getCounter(Lane lane) {
    return Objects.requireNonNull(runningUnits.get(lane));
  }
}
