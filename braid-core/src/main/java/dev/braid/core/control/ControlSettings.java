package dev.braid.core.control;

import dev.braid.core.placement.ClusterState;
import java.util.concurrent.TimeUnit;

/**
 * The periods of the control plane. The defaults are explained in {@code docs/coordination.md}.
 *
 * @param heartbeatIntervalNanos the interval of a coordinator's ticks, and of the heartbeats in a
 *     cluster that is within their budget
 * @param suspicionTimeoutNanos the silence after which a coordinator suspects a worker that has
 *     just joined or got tasks. For other workers it adapts to their heartbeats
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

  /** The budget of 6,667 heartbeats a second for each coordinator. Each takes three packets. */
  private static final long HEARTBEAT_SPACING_NANOS = 150_000;

  /** A lease outlasts the loss of one heartbeat. */
  private static final int MIN_HEARTBEATS_PER_LEASE = 3;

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

  /** Returns the time between a worker's heartbeats: 300 ms by default with 2,000 workers. */
  public long computeHeartbeatIntervalNanos(ClusterState state) {
    int workerCount = Math.max(state.getSessions().size(), state.getHeader().expectedWorkerCount());
    long budgetNanos = workerCount * HEARTBEAT_SPACING_NANOS;
    return Math.max(
        heartbeatIntervalNanos, Math.min(budgetNanos, leaseNanos / MIN_HEARTBEATS_PER_LEASE));
  }

  /**
   * Returns the timeout for a worker with regular heartbeats. By then the leases of all workers
   * that failed at the same moment have ended, so none of those gets its tasks.
   */
  public long getMinSuspicionTimeoutNanos() {
    return Math.min(suspicionTimeoutNanos, leaseNanos + heartbeatIntervalNanos);
  }

  /** Returns the timeout for a worker that is starved of CPU, or has had long stalls. */
  public long getMaxSuspicionTimeoutNanos() {
    return 2 * suspicionTimeoutNanos;
  }

  /**
   * Returns how long before a worker is suspected its successors start to load. With the shortest
   * timeout, that is after three missed heartbeats.
   */
  public long getEarlySuccessorLeadNanos() {
    return getMinSuspicionTimeoutNanos() - 3 * heartbeatIntervalNanos;
  }

  /** Returns after how long an early successor gives up, unless the worker has been revoked. */
  public long getEarlySuccessorLifetimeNanos() {
    return getEarlySuccessorLeadNanos() + leaseNanos;
  }

  /** Returns how often a coordinator checks the stored state's version. */
  public long getStorePollIntervalNanos() {
    return takeoverDelayNanos / 3;
  }

  /** Returns how long the store's client may need to reconnect after a network partition. */
  public long getStoreReconnectTimeoutNanos() {
    return 4 * takeoverDelayNanos;
  }

  /** Returns for how long the confirmations of a status count toward a majority. */
  public long getStatusLifetimeNanos() {
    return takeoverDelayNanos;
  }

  /**
   * Returns for how long after its start a read of the state excludes a completed takeover. The
   * margin is for the drift of clocks.
   */
  public long getReadValidityNanos() {
    return takeoverDelayNanos - takeoverDelayNanos / 20;
  }

  /** Returns the pause after which a coordinator reads the store before it grants again. */
  public long getPauseThresholdNanos() {
    return takeoverDelayNanos / 3;
  }
}
