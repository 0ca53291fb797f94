package dev.braid.connectors.kafka.fetch;

import static java.util.concurrent.TimeUnit.SECONDS;

import org.apache.kafka.common.metrics.MetricConfig;
import org.apache.kafka.common.metrics.stats.Rate;

/**
 * Keeps backlogs below a broker's {@code consumer_byte_rate}. The broker averages over 11 s, so an
 * unpaced backlog takes the whole window's bytes at once, and live readers get nothing for 10 s.
 *
 * <p>A client cannot read its quota without a cluster permission. So the pace is unlimited until
 * the first throttle, then 80% of the rate that was throttled, and it rises again with use.
 */
final class QuotaPacer {
  private static final int WINDOW_SECONDS = 11;
  private static final long WINDOW_MILLIS = SECONDS.toMillis(WINDOW_SECONDS);
  private static final MetricConfig WINDOW =
      new MetricConfig().samples(WINDOW_SECONDS).timeWindow(1, SECONDS);
  private static final double REDUCTION_FACTOR = 0.8;

  /** The least pace, and its growth in each second, which evens out workers that share a quota. */
  private static final double STEP_BYTES_PER_SECOND = 16 << 10;

  /**
   * The pace doubles after this time and then ever faster, since the quota may have been lifted.
   */
  private static final double DOUBLING_SECONDS = 20;

  /** The measured rate of evenly paced fetches varies by a tenth as its samples expire. */
  private static final double RATE_TOLERANCE = 1.1;

  private static final int REQUESTS_PER_SECOND = 10;

  private final Rate receivedBytes = new Rate();
  private double baseBytesPerSecond = Double.POSITIVE_INFINITY;
  private double pacedSeconds;
  private long nextReductionMillis = Long.MIN_VALUE;
  private double nextRequestMillis = Double.NEGATIVE_INFINITY;

  /** Counts the response to a fetch of any class that was sent at {@code requestMillis}. */
  void recordResponse(long sizeBytes, long requestMillis, long nowMillis) {
    receivedBytes.record(WINDOW, (double) sizeBytes, nowMillis);
    double costSeconds = Math.min(sizeBytes / computePace(), WINDOW_SECONDS);
    pacedSeconds += costSeconds;
    nextRequestMillis =
        Math.min(
            Math.max(nextRequestMillis, (double) requestMillis) + 1000 * costSeconds,
            (double) (nowMillis + WINDOW_MILLIS));
  }

  void recordThrottle(long nowMillis) {
    if (nowMillis >= nextReductionMillis) {
      nextReductionMillis = nowMillis + WINDOW_MILLIS;
      baseBytesPerSecond = REDUCTION_FACTOR * measureBytesPerSecond(nowMillis);
      pacedSeconds = 0;
    }
  }

  /** Returns the rate of received records, averaged over the window. */
  double measureBytesPerSecond(long nowMillis) {
    return receivedBytes.measure(WINDOW, nowMillis);
  }

  /** Returns how long the next backlog fetch must at least wait, or 0. */
  long computeDelayMillis(long nowMillis) {
    if (measureBytesPerSecond(nowMillis) > RATE_TOLERANCE * computePace()) {
      return 1000 / REQUESTS_PER_SECOND;
    }
    return (long) Math.max(0, nextRequestMillis - nowMillis);
  }

  /**
   * Lowers {@code maxBytes}, because a broker withholds a whole response that exceeds the quota.
   */
  int limitRequestBytes(long maxBytes) {
    return FetchBudget.clampBytes(
        Math.min(maxBytes, (long) (computePace() / REQUESTS_PER_SECOND)),
        FetchBudget.MIN_REQUEST_BYTES,
        Integer.MAX_VALUE);
  }

  /** Returns the permitted rate in bytes per second. */
  private double computePace() {
    return (baseBytesPerSecond + STEP_BYTES_PER_SECOND * (1 + pacedSeconds))
        * Math.pow(2, Math.pow(pacedSeconds / DOUBLING_SECONDS, 2));
  }
}
