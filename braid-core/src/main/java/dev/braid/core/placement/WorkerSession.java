package dev.braid.core.placement;

/**
 * One membership of a worker. A revoked session stays in the state until it is fenced.
 *
 * @param id assigned by the state and never reused, so a delayed join request cannot revive a
 *     session
 */
public record WorkerSession(int id, WorkerRegistration registration, boolean isRevoked) {
  /** The session id of a task that has no worker. */
  public static final int NONE = 0;

  public NodeInfo getNode() {
    return registration.node();
  }
}
