package dev.braid.core.coordinator;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the reliefs that no fault has caused. A worker that is slow from its own load is normal
 * once it has no tasks, and those then slow their next workers. A lossy or starved one stays slow.
 */
final class ReliefBudget {
  private static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(10);

  /**
   * A worker that is slow for this long without tasks has a fault. Its samples are up to 8 s old.
   */
  private static final long FAULT_PROOF_NANOS = TimeUnit.SECONDS.toNanos(9);

  private static final int MIN_RELIEF_COUNT = 3;
  private static final int WORKERS_PER_RELIEF = 200;

  private static final class Charge {
    final int sessionId;
    long emptySinceNanos = Long.MAX_VALUE;

    Charge(int sessionId) {
      this.sessionId = sessionId;
    }
  }

  /** By the start of the relief. */
  private final Map<Long, Charge> charges = new HashMap<>();

  /** Without headroom, one relief at a time finds out whether a slow worker has a fault. */
  boolean permitsRelief(int workerCount, boolean hasHeadroom, long nowNanos) {
    charges.keySet().removeIf(startNanos -> nowNanos - startNanos >= WINDOW_NANOS);
    return charges.size()
        < (hasHeadroom ? Math.max(MIN_RELIEF_COUNT, workerCount / WORKERS_PER_RELIEF) : 1);
  }

  void recordRelief(int sessionId, long nowNanos) {
    charges.put(nowNanos, new Charge(sessionId));
  }

  /**
   * Records that a relieved worker has no tasks, and has been slow since {@code slowSinceNanos}.
   */
  void recordSlowEmptyWorker(int sessionId, long slowSinceNanos, long nowNanos) {
    for (Charge charge : charges.values()) {
      if (charge.sessionId == sessionId) {
        charge.emptySinceNanos = Math.min(charge.emptySinceNanos, nowNanos);
      }
    }
    charges
        .values()
        .removeIf(
            charge ->
                charge.sessionId == sessionId
                    && nowNanos - Math.max(charge.emptySinceNanos, slowSinceNanos)
                        >= FAULT_PROOF_NANOS);
  }

  /** A worker that is lost, or revoked for not handing over, had a fault. */
  void recordRevocation(int sessionId) {
    charges.values().removeIf(charge -> charge.sessionId == sessionId);
  }
}
