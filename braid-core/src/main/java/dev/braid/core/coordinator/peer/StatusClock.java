package dev.braid.core.coordinator.peer;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlMessage.PeerStatus;

/**
 * Bounds the age of a peer's message by the stamp of this process that the message echoes. A stamp
 * is the monotonic time plus a random number, so that of an earlier process is not accepted.
 */
public final class StatusClock {
  private final Clock clock;
  private final long lifetimeNanos;
  private final long offset;

  public StatusClock(ControlEnvironment environment) {
    clock = environment.clock();
    lifetimeNanos = environment.settings().getStatusLifetimeNanos();
    offset = environment.random().nextLong();
  }

  long createStamp() {
    return clock.getNanos() + offset;
  }

  /** Returns whether this process has created {@code stamp} in the last {@code maxAgeNanos}. */
  boolean isRecent(long stamp, long maxAgeNanos) {
    long ageNanos = createStamp() - stamp;
    return ageNanos >= 0 && ageNanos < maxAgeNanos;
  }

  /**
   * Returns whether {@code status} still counts toward a majority. Later its sender may have
   * restarted with a {@link StateCopier copy} that lacks what the status says (R12).
   */
  boolean isValid(PeerStatus status, int ownSlot) {
    return ownSlot < status.stamps().size()
        && isRecent(status.stamps().get(ownSlot), lifetimeNanos);
  }
}
