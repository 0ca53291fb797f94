package dev.braid.core.control;

/** One worker's part of the cluster's restore budget. Both rates are positive. */
public record RestoreShare(long bytesPerSecond, long requestsPerSecond) {
  /** Leaves a worker with its own limits alone. */
  public static final RestoreShare UNLIMITED = new RestoreShare(Long.MAX_VALUE, Long.MAX_VALUE);

  public RestoreShare {
    bytesPerSecond = Math.max(1, bytesPerSecond);
    requestsPerSecond = Math.max(1, requestsPerSecond);
  }
}
