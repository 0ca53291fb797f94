package dev.braid.core.placement;

/**
 * One membership of a worker. A revoked session stays in the state until it is fenced.
 *
 * @param id assigned by the state and never reused, so a delayed join request cannot revive a
 *     session
 */
public record WorkerSession(int id, WorkerRegistration registration, boolean isRevoked, Mode mode) {
  /** The session id of a task that has no worker. */
  public static final int NONE = 0;

  /** How placement treats the session. The order is part of the stored format. */
  public enum Mode {
    NORMAL,
    /** It joined while a job ran or gave up its sources, and has not got its share since. */
    NEEDS_SHARE,
    /** Its tasks move away, and it gets no others. */
    DRAINING
  }

  public boolean isDraining() {
    return mode == Mode.DRAINING;
  }

  public NodeInfo getNode() {
    return registration.node();
  }
}
