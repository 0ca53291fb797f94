package dev.braid.simulation.checker;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.WorkerSession;
import dev.braid.simulation.runtime.PacketPaths;
import dev.braid.simulation.runtime.Scheduler;
import dev.braid.simulation.runtime.Violation;
import java.util.HashMap;
import java.util.Map;

/** No healthy worker is revoked, and none for a fault that has ended. */
public final class RevocationChecker {
  /**
   * Nobody can know that a cut has healed before the next retransmission. The rest is for one
   * heartbeat, and for a write of the cluster state that had begun.
   */
  static final long HEALING_NANOS = PacketPaths.MAX_RETRANSMISSION_NANOS + 400 * MILLISECOND;

  private final Scheduler scheduler;
  private final Map<String, Long> faultEndNanos = new HashMap<>();
  private ClusterState newestState = ClusterState.EMPTY;

  RevocationChecker(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Permits the revocation of {@code machine} for the next {@code durationNanos}. */
  public void recordFault(String machine, long durationNanos) {
    faultEndNanos.merge(machine, scheduler.getNanos() + durationNanos, Math::max);
  }

  /** Checks the sessions that have ended since the newest earlier {@code state}. */
  public void checkState(ClusterState state) {
    if (state.getVersion() <= newestState.getVersion()) {
      return;
    }
    for (WorkerSession session : newestState.listActiveSessions()) {
      if (!state.isSessionActive(session.id())) {
        checkRevocation(session.getNode().id());
      }
    }
    newestState = state;
  }

  private void checkRevocation(String machine) {
    Long endNanos = faultEndNanos.get(machine);
    if (endNanos == null) {
      throw new Violation(
          RevocationChecker.class, machine + " is revoked, but no fault has hit it");
    }
    long healthyNanos = scheduler.getNanos() - endNanos;
    if (healthyNanos > HEALING_NANOS) {
      throw new Violation(
          RevocationChecker.class,
          "%s is revoked %d ms after its fault has ended"
              .formatted(machine, healthyNanos / MILLISECOND));
    }
  }
}
