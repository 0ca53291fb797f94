package dev.braid.state.store;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongToDoubleFunction;

/**
 * Limits a worker's bulk downloads to the CPU time that its tasks leave. Most of a download's cost
 * is in the kernel, where no thread priority applies, so this adapts their byte rate to the
 * measured CPU pressure. Thread-safe. See journal/download-pacing.md.
 */
public final class DownloadPacer {
  static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A sample of a longer interval says little about the present, so the rate starts again. */
  private static final long MAX_SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Exceeds {@link FetchSlots#POLL_NANOS}, so that polling does not lower the rate. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A sample multiplies the rate by this at a pressure of 0, and divides it at 2 or more. */
  private static final double MAX_RATE_FACTOR = 1.6;

  /** The initial rate is this multiple of the minimum. */
  private static final int INITIAL_RATE_FACTOR = 2;

  /** Only a rate that is in use is known to be harmless, so it is at most this multiple of that. */
  private static final int MAX_USED_RATE_FACTOR = 2;

  /** The weight of a sample in the moving average of the used rate. */
  private static final double SAMPLE_WEIGHT = 0.3;

  private final long minBytesPerSecond;
  private final LongToDoubleFunction pressureMeter;
  private final RateLimiter limiter;
  private final AtomicLong startedBytes = new AtomicLong();

  /** Null while a thread takes a sample. */
  private final AtomicReference<Sample> lastSample =
      new AtomicReference<>(new Sample(Long.MIN_VALUE / 2, 0, 0));

  private volatile long pauseEndNanos = Long.MIN_VALUE;

  private record Sample(long nanos, double bytesPerSecond, double usedBytesPerSecond) {}

  /**
   * @param minBytesPerSecond the rate at any pressure, so that every download ends
   * @param pressureMeter takes the time, and returns the CPU pressure since its previous call. The
   *     rate falls above 1 and rises below. One thread at a time calls it.
   */
  public DownloadPacer(long minBytesPerSecond, LongToDoubleFunction pressureMeter) {
    StoreSettings.checkMinimum("minBytesPerSecond", minBytesPerSecond, 1);
    this.minBytesPerSecond = minBytesPerSecond;
    this.pressureMeter = pressureMeter;
    limiter = new RateLimiter(minBytesPerSecond);
  }

  /** Starts no bulk download before {@code endNanos}, which replaces that of an earlier call. */
  public void pauseUntil(long endNanos) {
    pauseEndNanos = endNanos;
  }

  boolean canStartDownload(long nowNanos) {
    Sample previous = lastSample.get();
    if (previous != null
        && nowNanos - previous.nanos() >= SAMPLE_INTERVAL_NANOS
        && lastSample.compareAndSet(previous, null)) {
      lastSample.set(adjustRate(previous, nowNanos));
    }
    return !isPaused(nowNanos) && limiter.tryAcquireUnits(nowNanos, 0, BURST_NANOS);
  }

  boolean isPaused(long nowNanos) {
    return nowNanos < pauseEndNanos;
  }

  void recordStart(long nowNanos, int byteCount) {
    limiter.chargeUnits(nowNanos, byteCount);
    startedBytes.addAndGet(byteCount);
  }

  private Sample adjustRate(Sample previous, long nowNanos) {
    long elapsedNanos = nowNanos - previous.nanos();
    double pressure = pressureMeter.applyAsDouble(nowNanos);
    double sampledRate = startedBytes.getAndSet(0) * 1e9 / (double) elapsedNanos;
    double rate = (double) (INITIAL_RATE_FACTOR * minBytesPerSecond);
    double usedRate = 0;
    if (elapsedNanos <= MAX_SAMPLE_NANOS) {
      usedRate = SAMPLE_WEIGHT * sampledRate + (1 - SAMPLE_WEIGHT) * previous.usedBytesPerSecond();
      double maxRate = Math.max(rate, MAX_USED_RATE_FACTOR * usedRate);
      double factor = Math.pow(MAX_RATE_FACTOR, 1 - Math.min(2, pressure));
      rate =
          Math.max(
              (double) minBytesPerSecond, Math.min(maxRate, factor * previous.bytesPerSecond()));
    }
    limiter.setRate((long) rate);
    return new Sample(nowNanos, rate, usedRate);
  }
}
