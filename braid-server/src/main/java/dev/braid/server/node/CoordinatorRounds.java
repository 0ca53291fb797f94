package dev.braid.server.node;

import dev.braid.core.placement.ClusterState;
import java.util.concurrent.locks.LockSupport;

/**
 * Spaces the iterations of one of a coordinator's loops, because a wake-up costs more than the
 * heartbeat that causes it. An iteration that takes longer than the spacing is followed at once.
 */
final class CoordinatorRounds {
  private static final long SPACING_PER_WORKER_NANOS = 20_000;

  /** It is reached with 250 workers. With 2,000, 33 heartbeats arrive in this time. */
  private static final long MAX_SPACING_NANOS = 5_000_000;

  /** Below this, too few heartbeats would share an iteration. */
  private static final long MIN_SPACING_NANOS = 1_000_000;

  private long startNanos = System.nanoTime();

  /** Blocks the calling loop until its next iteration may start. */
  void waitForNextRound(ClusterState state) {
    long spacingNanos =
        Math.min(MAX_SPACING_NANOS, state.getSessions().size() * SPACING_PER_WORKER_NANOS);
    if (spacingNanos >= MIN_SPACING_NANOS) {
      LockSupport.parkNanos(startNanos + spacingNanos - System.nanoTime());
      startNanos = System.nanoTime();
    }
  }
}
