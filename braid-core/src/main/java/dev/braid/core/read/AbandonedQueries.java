package dev.braid.core.read;

import dev.braid.core.job.Endpoint;
import java.util.HashMap;
import java.util.Map;

/**
 * The remote endpoints whose link may still hold a query or reply of a read that has timed out. See
 * {@link PendingQueries}.
 */
final class AbandonedQueries {
  /** Bounds the entries of workers that never answer again. */
  private static final int MAX_ENDPOINT_COUNT = 4096;

  private final Map<Endpoint, Long> lastSendNanosByEndpoint = new HashMap<>();

  void addQuery(Endpoint endpoint, long sendNanos) {
    if (lastSendNanosByEndpoint.size() == MAX_ENDPOINT_COUNT) {
      lastSendNanosByEndpoint.clear();
    }
    lastSendNanosByEndpoint.merge(endpoint, sendNanos, Math::max);
  }

  boolean containsEndpoint(Endpoint endpoint) {
    return lastSendNanosByEndpoint.containsKey(endpoint);
  }

  /** Forgets the queries to {@code origin} if {@code probe} was sent after all of them. */
  void handleProbeReply(Endpoint origin, ReadProbe probe) {
    if (probe.sendNanos() > lastSendNanosByEndpoint.getOrDefault(origin, Long.MAX_VALUE)) {
      lastSendNanosByEndpoint.remove(origin);
    }
  }
}
