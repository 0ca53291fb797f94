package dev.braid.connectors.kafka.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.client.RequestClass;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;

/** The fetches that are pending and in flight for one broker. For the client thread only. */
final class BrokerFetcher {
  private static final long MAX_UNUSED_MILLIS = Duration.ofMinutes(5).toMillis();

  private final ClientThread thread;
  private final Runnable onCompletion;
  private final QuotaPacer pacer = new QuotaPacer();
  private final Map<RequestClass, List<PendingFetch>> pendingFetches =
      new EnumMap<>(RequestClass.class);
  private final Map<RequestClass, Integer> inFlightCounts = new EnumMap<>(RequestClass.class);
  private long lastRequestMillis = getNowMillis();
  private long minRoundTripMillis = Integer.MAX_VALUE;

  BrokerFetcher(ClientThread thread, Runnable onCompletion) {
    this.thread = thread;
    this.onCompletion = onCompletion;
  }

  /** Returns the modifiable list of the fetches that are in no request yet. */
  List<PendingFetch> getPendingFetches(RequestClass fetchClass) {
    return pendingFetches.computeIfAbsent(fetchClass, unused -> new ArrayList<>());
  }

  void removeClosedReaders() {
    pendingFetches.values().forEach(list -> list.removeIf(fetch -> fetch.reader().isClosed()));
  }

  boolean hasPendingFetches() {
    return pendingFetches.values().stream().anyMatch(list -> !list.isEmpty());
  }

  boolean isUnused() {
    return getNowMillis() - lastRequestMillis > MAX_UNUSED_MILLIS && !hasPendingFetches();
  }

  int countFreeConnections(RequestClass fetchClass) {
    return fetchClass.getMaxConnectionCount() - inFlightCounts.getOrDefault(fetchClass, 0);
  }

  long computeBacklogDelayNanos() {
    return MILLISECONDS.toNanos(pacer.computeDelayMillis(getNowMillis()));
  }

  int limitRequestBytes(long maxBytes) {
    return pacer.limitRequestBytes(maxBytes);
  }

  long getMinRoundTripMillis() {
    return minRoundTripMillis;
  }

  double measureBytesPerSecond() {
    return pacer.measureBytesPerSecond(getNowMillis());
  }

  void sendRequest(BrokerFetch request, RequestClass fetchClass, int maxWaitMillis, int maxBytes) {
    long requestMillis = getNowMillis();
    lastRequestMillis = requestMillis;
    inFlightCounts.merge(fetchClass, 1, Integer::sum);
    Futures.handleOutcome(
        request
            .sendRequest(thread, fetchClass, maxWaitMillis, maxBytes)
            .whenComplete(
                (sizeBytes, failure) -> {
                  inFlightCounts.merge(fetchClass, -1, Integer::sum);
                  onCompletion.run();
                }),
        sizeBytes -> handleResponse(sizeBytes, requestMillis),
        failure -> handleFailure(fetchClass, failure));
  }

  private void handleResponse(long sizeBytes, long requestMillis) {
    long nowMillis = getNowMillis();
    minRoundTripMillis = Math.min(minRoundTripMillis, nowMillis - requestMillis);
    pacer.recordResponse(sizeBytes, requestMillis, nowMillis);
  }

  private void handleFailure(RequestClass fetchClass, Exception failure) {
    if (failure instanceof ThrottlingQuotaExceededException) {
      pacer.recordThrottle(getNowMillis());
      return;
    }
    // The waiting readers look up their leaders again, instead of timing out here one after
    // another.
    List<PendingFetch> waiting = List.copyOf(getPendingFetches(fetchClass));
    getPendingFetches(fetchClass).clear();
    waiting.forEach(fetch -> fetch.response().completeExceptionally(failure));
  }

  private static long getNowMillis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
