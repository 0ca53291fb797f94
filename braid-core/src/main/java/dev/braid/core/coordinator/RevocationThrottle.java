package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.NodeInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A token bucket that keeps overload from cascading into revocations. It holds two racks' worth,
 * but never the last rack (or half of the only one), and at least two. Every coordinator charges it
 * for every revocation that it sees stored, so the limit holds whoever writes.
 */
final class RevocationThrottle {
  private static final int MIN_CAPACITY = 2;
  private static final double REFILL_SECONDS = 10;
  private static final double MIN_TOKENS_PER_SECOND = 1;

  private final Clock clock;
  private int capacity = MIN_CAPACITY;
  private double usedTokens;
  private long lastRefillNanos;

  RevocationThrottle(Clock clock) {
    this.clock = clock;
  }

  void handleStateChange(ClusterState previous, ClusterState current) {
    refillTokens();
    long revokedCount =
        previous.listActiveSessions().stream()
            .filter(session -> !current.isSessionActive(session.id()))
            .count();
    List<NodeInfo> workers = current.listWorkerNodes();
    if (usedTokens == 0 && revokedCount == 0) {
      capacity = computeCapacity(workers);
    } else {
      // The workers of a failure in progress still count toward the size of the racks.
      capacity = Math.max(capacity, computeCapacity(workers));
    }
    usedTokens = Math.min(capacity, usedTokens + revokedCount);
  }

  int getCapacity() {
    return capacity;
  }

  int countAvailableTokens() {
    refillTokens();
    return (int) (capacity - usedTokens);
  }

  private static int computeCapacity(List<NodeInfo> workers) {
    Map<String, Integer> rackSizes = new HashMap<>();
    workers.forEach(worker -> rackSizes.merge(worker.rack(), 1, Integer::sum));
    int largestRackSize = rackSizes.values().stream().reduce(0, Math::max);
    int smallestRackSize = rackSizes.values().stream().reduce(largestRackSize, Math::min);
    int limit = Math.max(workers.size() / 2, workers.size() - smallestRackSize);
    return Math.max(MIN_CAPACITY, Math.min(2 * largestRackSize, limit));
  }

  private void refillTokens() {
    long now = clock.getNanos();
    double elapsedSeconds = (double) (now - lastRefillNanos) / TimeUnit.SECONDS.toNanos(1);
    double tokensPerSecond = Math.max(MIN_TOKENS_PER_SECOND, capacity / REFILL_SECONDS);
    usedTokens = Math.max(0, usedTokens - elapsedSeconds * tokensPerSecond);
    lastRefillNanos = now;
  }
}
