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
  /**
   * Trades up to this much freshness for fewer and larger fetches. Each fetch also causes a batch,
   * its packets and their wake-ups. See journal/live-input-cost.md.
   */
  private static final long INTERVAL_NANOS = Duration.ofMillis(40).toNanos();

  /** Above this rate, a reader's share of an interval approaches the size limit of a fetch. */
  private static final double HEAVY_BYTES_PER_SECOND = 20_000_000;

  /** The interval of heavy input, and the longest of sparse input. */
  private static final long SHORT_INTERVAL_NANOS = INTERVAL_NANOS / 2;

  /** Below this rate, a reader mostly gets no record or one in an interval. */
  private static final double SPARSE_BYTES_PER_SECOND = 8 << 10;

  /** The broker reads every partition of a request, so this bounds its work in an interval. */
  private static final int MAX_PARTITION_READ_COUNT = 256;

  private static final int MAX_ROUNDS_PER_INTERVAL = 4;
  static final int LONG_POLL_MILLIS = 500;

  private final BrokerFetcher broker;
  private final Runnable onRelease;
  private long roundStartNanos = System.nanoTime();
  private long nextRoundNanos = roundStartNanos;
  private boolean permitsLongPolls;

  LiveDispatcher(BrokerFetcher broker, Runnable onRelease) {
    this.broker = broker;
    this.onRelease = onRelease;
  }

  /**
   * Returns the delay until the next round, or {@code Long.MAX_VALUE} if no reader waits for it.
   * Rounds are at least {@code minIntervalNanos} apart.
   */
  long dispatchFetches(long nowNanos, long minIntervalNanos) {
    List<PendingFetch> pending = broker.getPendingFetches(LIVE_FETCH);
    if (!pending.isEmpty() && nowNanos - nextRoundNanos >= 0) {
      // All rounds start at the same multiples of the interval, so that threads wake once for all.
      long intervalNanos =
          Math.max(
              minIntervalNanos,
              selectIntervalNanos(broker.measureBytesPerSecond(), pending.size()));
      nextRoundNanos = (Math.floorDiv(nowNanos, intervalNanos) + 1) * intervalNanos;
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
    return pending.isEmpty() ? Long.MAX_VALUE : nextRoundNanos - nowNanos;
  }

  /**
   * A record of one partition ends the long poll of all. With sparse input, waiting would save no
   * work, so the others resume sooner, but with no more requests than one for each reader.
   */
  static long selectIntervalNanos(double bytesPerSecond, int readerCount) {
    if (bytesPerSecond > readerCount * HEAVY_BYTES_PER_SECOND) {
      return SHORT_INTERVAL_NANOS;
    }
    if (bytesPerSecond > readerCount * SPARSE_BYTES_PER_SECOND) {
      return INTERVAL_NANOS;
    }
    int roundCount = Math.min(readerCount, MAX_PARTITION_READ_COUNT / readerCount);
    return SHORT_INTERVAL_NANOS / Math.max(1, Math.min(roundCount, MAX_ROUNDS_PER_INTERVAL));
  }

  private boolean maybeSendRequest(List<PendingFetch> pending) {
    BrokerFetch request = new BrokerFetch(pending.get(0).broker());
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
        request,
        LIVE_FETCH,
        isLongPoll ? LONG_POLL_MILLIS : 0,
        broker.limitRequestBytes(Math.min(maxBytes, FetchBudget.MAX_REQUEST_BYTES)));
    return true;
  }
}
