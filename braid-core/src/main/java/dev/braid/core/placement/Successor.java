package dev.braid.core.placement;

/**
 * Where a task's next epoch is meant to run. That worker preloads the task. It is only a hint: the
 * next epoch still starts only after the current one has ended (R6).
 */
public record Successor(int session, int loop, Phase phase) {
  /** How close the next epoch is. The order is part of the stored format. */
  public enum Phase {
    /** It starts only if the task's worker is lost. */
    STANDBY,
    /** The task is to move once it is preloaded. */
    PRELOAD,
    /** The current epoch is asked to checkpoint and stop. */
    HANDOVER,
    /** The handover has taken too long, so the current epoch stops without that checkpoint. */
    FORCED_STOP
  }

  public boolean isStandby() {
    return phase == Phase.STANDBY;
  }

  public Successor withPhase(Phase newPhase) {
    return new Successor(session, loop, newPhase);
  }
}
