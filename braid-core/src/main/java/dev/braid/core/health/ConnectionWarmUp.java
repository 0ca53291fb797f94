package dev.braid.core.health;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Connects to the peers of a task before it moves here. Otherwise its events would wait for the TLS
 * handshakes: thousands for a source, and one with each source worker for an owner.
 */
final class ConnectionWarmUp {
  /** That takes under half a core, and about 10 s for 2,000 workers. */
  private static final long NANOS_PER_CONNECTION = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int MAX_CONNECTIONS_PER_ROUND = 64;

  /** A worker that has not answered this long after the last probe delays the move no further. */
  private static final long ANSWER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final HealthProber prober;
  private final Queue<String> unprobedAddresses = new ArrayDeque<>();
  private int unansweredCount;
  private long lastProbeNanos;

  ConnectionWarmUp(HealthProber prober, Collection<String> addresses, long nowNanos) {
    this.prober = prober;
    lastProbeNanos = nowNanos;
    unprobedAddresses.addAll(addresses);
  }

  void runRound(long nowNanos) {
    long dueCount =
        Math.min(MAX_CONNECTIONS_PER_ROUND, (nowNanos - lastProbeNanos) / NANOS_PER_CONNECTION);
    for (; dueCount > 0 && !unprobedAddresses.isEmpty(); dueCount--) {
      lastProbeNanos = nowNanos;
      unansweredCount++;
      prober.probePeer(unprobedAddresses.remove(), () -> unansweredCount--);
    }
  }

  boolean hasAllAnswers() {
    return unprobedAddresses.isEmpty() && unansweredCount == 0;
  }

  boolean isFinished(long nowNanos) {
    return unprobedAddresses.isEmpty()
        && (unansweredCount == 0 || nowNanos - lastProbeNanos >= ANSWER_TIMEOUT_NANOS);
  }
}
