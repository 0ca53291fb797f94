package dev.braid.connectors.kafka.client;

import java.util.OptionalLong;

/**
 * Measures for how long a broker that tasks need has answered nothing. A fetch or a write can be
 * slow for other causes, so only the time in which probes stay unanswered too counts.
 */
final class BrokerSilence {
  /** It exceeds a long poll, so a broker that answers needs no probe. */
  private static final long PROBE_DELAY_MILLIS = 750;

  /** Covers the delay between the attempts of a task. */
  private static final long DEMAND_MILLIS = 5000;

  private static final long NEVER = Long.MAX_VALUE;

  private int pendingCount;
  private long demandEndMillis = Long.MIN_VALUE;

  /** A first connection can wait for a broker's rate limit, which is no cut. */
  private long probeDueMillis = NEVER;

  private long firstProbeMillis = NEVER;

  /** Records a request that only this broker can answer. */
  void recordRequestStart() {
    pendingCount++;
  }

  void recordRequestEnd(boolean hasFailed, long nowMillis) {
    pendingCount--;
    if (hasFailed) {
      demandEndMillis = nowMillis + DEMAND_MILLIS;
    }
  }

  /**
   * Records the failure of a lookup. A task repeats one with its leader before it fetches again,
   * but any broker can be asked for metadata. So this only extends the demand of a failed request.
   */
  void recordLookupFailure(long nowMillis) {
    if (nowMillis < demandEndMillis) {
      demandEndMillis = nowMillis + DEMAND_MILLIS;
    }
  }

  /** Records any response, after which the broker may suspend the client for its throttle. */
  void recordResponse(int throttleMillis, long nowMillis) {
    long dueMillis = nowMillis + throttleMillis + PROBE_DELAY_MILLIS;
    probeDueMillis = probeDueMillis == NEVER ? dueMillis : Math.max(probeDueMillis, dueMillis);
    firstProbeMillis = NEVER;
  }

  /**
   * Returns 0 if the broker has just answered, and nothing if it never has or no task needs it.
   * Otherwise it runs {@code sendProbe}.
   */
  OptionalLong pollSilenceMillis(long nowMillis, Runnable sendProbe) {
    if (probeDueMillis == NEVER) {
      return OptionalLong.empty();
    }
    if (nowMillis < probeDueMillis) {
      return OptionalLong.of(0);
    }
    if (pendingCount == 0 && nowMillis >= demandEndMillis) {
      firstProbeMillis = NEVER;
      return OptionalLong.empty();
    }
    firstProbeMillis = Math.min(firstProbeMillis, nowMillis);
    sendProbe.run();
    return OptionalLong.of(nowMillis - firstProbeMillis + PROBE_DELAY_MILLIS);
  }
}
