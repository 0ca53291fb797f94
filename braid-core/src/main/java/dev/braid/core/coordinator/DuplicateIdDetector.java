package dev.braid.core.coordinator;

import dev.braid.core.placement.NodeInfo;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Tells a second worker with a live worker's id from one that has restarted at another address. */
final class DuplicateIdDetector {
  /**
   * A restarted worker waits less for its predecessor's revocation. It also spaces the warnings.
   */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long nextWarningNanos = Long.MIN_VALUE;

  /**
   * {@code joining} has asked since {@code firstRequestNanos} for the id that {@code holder} has.
   */
  Optional<String> pollWarning(
      NodeInfo joining, NodeInfo holder, long firstRequestNanos, long nowNanos) {
    if (joining.address().equals(holder.address())
        || nowNanos - firstRequestNanos < TIMEOUT_NANOS
        || nowNanos < nextWarningNanos) {
      return Optional.empty();
    }
    nextWarningNanos = nowNanos + TIMEOUT_NANOS;
    return Optional.of(
        "The worker at %s cannot join, because the worker at %s has its id %s. Give each worker its own --id"
            .formatted(joining.address(), holder.address(), joining.id()));
  }
}
