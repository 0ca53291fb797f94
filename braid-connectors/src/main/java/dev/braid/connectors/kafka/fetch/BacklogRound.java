package dev.braid.connectors.kafka.fetch;

import dev.braid.connectors.kafka.client.RequestClass;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Distributes the free connections and memory among the readers that are behind. Jobs take turns,
 * and within a job the reader that has gone longest without records comes first. The order spans
 * all brokers, because they compete for the same memory.
 */
final class BacklogRound {
  /** Most new readers are near the end, so many of them can share their first request. */
  private static final int MIN_CATCH_UP_BYTES = 64 << 10;

  /** A backlog request carries one partition for each such period in the round trip time. */
  private static final int ROUND_TRIP_MILLIS_PER_PARTITION = 5;

  private record Candidate(PendingFetch fetch, BrokerRequests requests) {}

  private record RankedCandidate(int rankInJob, long lastTurnOfJob, Candidate candidate) {}

  private final RequestClass fetchClass;
  private final FetchBudget budget;
  private final Runnable onRelease;
  private final List<BrokerRequests> brokers = new ArrayList<>();
  private final List<Candidate> candidates = new ArrayList<>();

  BacklogRound(RequestClass fetchClass, FetchBudget budget, Runnable onRelease) {
    this.fetchClass = fetchClass;
    this.budget = budget;
    this.onRelease = onRelease;
  }

  void addBroker(BrokerFetcher broker) {
    List<PendingFetch> pending = broker.getPendingFetches(fetchClass);
    if (!pending.isEmpty() && broker.countFreeConnections(fetchClass) > 0) {
      BrokerRequests requests = new BrokerRequests(broker, pending.size());
      brokers.add(requests);
      pending.forEach(fetch -> candidates.add(new Candidate(fetch, requests)));
      pending.clear();
    }
  }

  /** Sends what fits, and leaves the other fetches pending. */
  void sendRequests(long nowNanos) {
    candidates.sort(
        Comparator.comparingLong(
            candidate -> candidate.fetch().reader().getLastServedNanos() - nowNanos));
    Map<Integer, Integer> countsByJob = new HashMap<>();
    List<RankedCandidate> ranking = new ArrayList<>();
    for (Candidate candidate : candidates) {
      FetchBudget.Share share = candidate.fetch().reader().getShare();
      int rankInJob = countsByJob.merge(share.getJobId(), 1, Integer::sum);
      ranking.add(new RankedCandidate(rankInJob, share.getLastTurnOfJob(), candidate));
    }
    // A round mostly has one free connection, so the order among the jobs' first readers decides.
    ranking.sort(
        Comparator.comparingInt(RankedCandidate::rankInJob)
            .thenComparingLong(RankedCandidate::lastTurnOfJob));
    ranking.forEach(ranked -> ranked.candidate().requests().offerFetch(ranked.candidate().fetch()));
    brokers.forEach(BrokerRequests::sendRequests);
  }

  /**
   * Partitions that share a response must be copied out of it, which nearly doubles the client
   * thread's work. So full fetches share a request only if the connections would otherwise idle.
   */
  private long computeUsefulBytes(BrokerFetcher broker) {
    return fetchClass == RequestClass.CATCH_UP_FETCH
        ? Long.MAX_VALUE
        : PartitionFetcher.MAX_FETCH_BYTES
            * Math.max(1, broker.getMinRoundTripMillis() / ROUND_TRIP_MILLIS_PER_PARTITION);
  }

  /** This round's requests to one broker. */
  private final class BrokerRequests {
    private final BrokerFetcher broker;
    private final int maxRequestBytes;
    private final int partitionBytes;
    private final List<BrokerFetch> requests = new ArrayList<>();

    BrokerRequests(BrokerFetcher broker, int pendingCount) {
      this.broker = broker;
      this.maxRequestBytes =
          broker.limitRequestBytes(
              Math.min(
                  budget.limitRequestBytes(FetchBudget.MAX_REQUEST_BYTES),
                  computeUsefulBytes(broker)));
      int maxPartitionBytes = Math.min(maxRequestBytes, PartitionFetcher.MAX_FETCH_BYTES);
      this.partitionBytes =
          fetchClass == RequestClass.CATCH_UP_FETCH
              ? FetchBudget.clampBytes(
                  maxRequestBytes / pendingCount, MIN_CATCH_UP_BYTES, maxPartitionBytes)
              : maxPartitionBytes;
    }

    /** Prefers a free connection, since a response for one partition needs no copy. */
    void offerFetch(PendingFetch fetch) {
      boolean isNewRequest = requests.size() < broker.countFreeConnections(fetchClass);
      FetchSize size = fetch.reader().getFetchSize();
      int maxBytes =
          isNewRequest && size.isEnlarged()
              ? broker.limitRequestBytes(budget.limitRequestBytes(size.getMaxBytes()))
              : partitionBytes;
      BrokerFetch request =
          isNewRequest ? new BrokerFetch(fetch.broker()) : findRequest(fetch.position());
      if (request == null || !fetch.tryReserve(maxBytes, onRelease)) {
        broker.getPendingFetches(fetchClass).add(fetch);
        return;
      }
      fetch.joinRequest(request, maxBytes);
      fetch.reader().getShare().recordTurnOfJob();
      if (isNewRequest) {
        requests.add(request);
      }
    }

    void sendRequests() {
      for (BrokerFetch request : requests) {
        broker.sendRequest(
            request, fetchClass, selectMaxWaitMillis(), (int) request.getRequestedBytes());
      }
    }

    /**
     * A new reader may be at the end, and must not occupy the connection. A backlog has no records
     * only while the broker throttles its tiered storage, and must not be polled in a busy loop.
     */
    private int selectMaxWaitMillis() {
      return fetchClass == RequestClass.CATCH_UP_FETCH ? 0 : PartitionFetcher.SHORT_POLL_MILLIS;
    }

    private @Nullable BrokerFetch findRequest(FetchPosition position) {
      for (BrokerFetch request : requests) {
        if (request.getRequestedBytes() + partitionBytes <= maxRequestBytes
            && request.canAdd(position)) {
          return request;
        }
      }
      return null;
    }
  }
}
