package dev.braid.core.coordinator.liveness;

import dev.braid.core.control.ControlSettings;
import java.util.HashMap;
import java.util.Map;

/**
 * Measures for how long a worker has sent heartbeats without a lease while other workers had one.
 * Their leases show that a majority of the coordinators grants, so the fault is that worker's.
 */
final class LeaseLapseTracker {
  private final long leaseNanos;
  private final Map<Integer, Lapse> lapses = new HashMap<>();

  /** The first and the last report of a lease in the current period without a gap between them. */
  private long firstLeaseReportNanos;

  private long lastLeaseReportNanos;

  /** The first and the last of a session's consecutive heartbeats without a lease. */
  private record Lapse(long startNanos, long endNanos) {}

  LeaseLapseTracker(ControlSettings settings) {
    leaseNanos = settings.leaseNanos();
  }

  void recordGrantedHeartbeat(int sessionId, boolean hadLease, long now) {
    if (!hadLease) {
      Lapse previous = lapses.get(sessionId);
      lapses.put(sessionId, new Lapse(previous == null ? now : previous.startNanos(), now));
      return;
    }
    resetLapse(sessionId);
    if (now - lastLeaseReportNanos > leaseNanos) {
      firstLeaseReportNanos = now;
    }
    lastLeaseReportNanos = now;
  }

  void resetLapse(int sessionId) {
    lapses.remove(sessionId);
  }

  long measureLapseNanos(int sessionId) {
    Lapse lapse = lapses.get(sessionId);
    return lapse == null
        ? 0
        : Math.max(
            0,
            Math.min(lapse.endNanos(), lastLeaseReportNanos)
                - Math.max(lapse.startNanos(), firstLeaseReportNanos));
  }
}
