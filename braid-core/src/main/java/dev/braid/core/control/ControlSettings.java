package dev.braid.core.control;

import java.util.concurrent.TimeUnit;

/**
 * The periods of the control plane. The defaults are explained in {@code docs/coordination.md}.
 *
 * @param suspicionTimeoutNanos the silence after which a coordinator suspects a worker
 * @param joinSettleNanos how long after the last join the tasks of a restarted cluster wait for
 *     missing workers
 * @param takeoverDelayNanos how long the replacements of a majority of the coordinators give their
 *     predecessors to read the store
 */
public record ControlSettings(
    long heartbeatIntervalNanos,
    long leaseNanos,
    long suspicionTimeoutNanos,
    long joinSettleNanos,
    long takeoverDelayNanos) {
  public static final ControlSettings DEFAULT =
      new ControlSettings(
          TimeUnit.MILLISECONDS.toNanos(150),
          TimeUnit.MILLISECONDS.toNanos(900),
          TimeUnit.MILLISECONDS.toNanos(1800),
          TimeUnit.SECONDS.toNanos(5),
          TimeUnit.SECONDS.toNanos(3));

  public ControlSettings {
    if (heartbeatIntervalNanos <= 0
        || leaseNanos < 2 * heartbeatIntervalNanos
        || suspicionTimeoutNanos < leaseNanos
        || takeoverDelayNanos < leaseNanos) {
      throw new IllegalArgumentException(
          ("leaseNanos (%d) must be at least twice a positive heartbeatIntervalNanos (%d), and at"
                  + " most suspicionTimeoutNanos (%d) and takeoverDelayNanos (%d)")
              .formatted(
                  leaseNanos, heartbeatIntervalNanos, suspicionTimeoutNanos, takeoverDelayNanos));
    }
  }

  /** Returns how often a coordinator checks the stored state's version. */
  public long getStorePollIntervalNanos() {
    return takeoverDelayNanos / 3;
  }

  /** Returns the pause after which a coordinator reads the store before it grants again. */
  public long getPauseThresholdNanos() {
    return takeoverDelayNanos / 3;
  }
}
