package dev.braid.connectors.kafka.fetch;

import static dev.braid.connectors.kafka.client.RequestClass.LIVE_FETCH;

import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/**
 * Sends one broker a fetch for all readers that have reached the end of their partition, in at most
 * one round for each interval. A long poll cannot be extended, so readers that become ready while
 * one is in flight are fetched without waiting at the broker, until they can join the next one.
 */
final class LiveDispatcher {
  /** Trades up to this much freshness for fewer and larger fetches. */
  private static final long INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  private static final int LONG_POLL_MILLIS = 500;

  private final BrokerFetcher broker;
  private final Runnable onRelease;
  private long lastRoundIndex = Long.MIN_VALUE;
  private long roundStartNanos;
  private boolean permitsLongPolls;

  LiveDispatcher(BrokerFetcher broker, Runnable onRelease) {
    this.broker = broker;
    this.onRelease = onRelease;
  }

  /**
   * Returns the delay until the next round, or {@code Long.MAX_VALUE} if no reader waits for it.
   */
  long dispatchFetches(long nowNanos) {
    List<PendingFetch> pending = broker.getPendingFetches(LIVE_FETCH);
    // All rounds start at the same multiples of the interval, so that threads wake once for all.
    long roundIndex = Math.floorDiv(nowNanos, INTERVAL_NANOS);
    if (!pending.isEmpty() && roundIndex != lastRoundIndex) {
      lastRoundIndex = roundIndex;
      roundStartNanos = nowNanos;
      permitsLongPolls =
          broker.countFreeConnections(LIVE_FETCH) == LIVE_FETCH.getMaxConnectionCount();
      pending.sort(
          Comparator.comparingLong(fetch -> fetch.reader().getLastServedNanos() - nowNanos));
    }
    // A round needs several requests only if readers are at different offsets of one partition.
    boolean hasSentRequest = true;
    while (hasSentRequest && !pending.isEmpty() && broker.countFreeConnections(LIVE_FETCH) > 0) {
      hasSentRequest = maybeSendRequest(pending);
    }
    return pending.isEmpty() ? Long.MAX_VALUE : (roundIndex + 1) * INTERVAL_NANOS - nowNanos;
  }

  private boolean maybeSendRequest(List<PendingFetch> pending) {
    BrokerFetch request = new BrokerFetch(pending.get(0).position().leader());
    long maxBytes = 0;
    for (Iterator<PendingFetch> fetches = pending.iterator(); fetches.hasNext(); ) {
      PendingFetch fetch = fetches.next();
      if (fetch.creationNanos() - roundStartNanos <= 0
          && request.canAdd(fetch.position())
          && fetch.tryReserve(0, onRelease)) {
        fetches.remove();
        fetch.joinRequest(request, PartitionFetcher.MAX_FETCH_BYTES);
        maxBytes += fetch.reader().getShare().computeLiveFetchBytes();
      }
    }
    if (request.getRequestedBytes() == 0) {
      return false;
    }
    boolean isLongPoll = permitsLongPolls && broker.countFreeConnections(LIVE_FETCH) > 1;
    broker.sendRequest(
        request, LIVE_FETCH, isLongPoll ? LONG_POLL_MILLIS : 0, broker.limitRequestBytes(maxBytes));
    return true;
  }
}
