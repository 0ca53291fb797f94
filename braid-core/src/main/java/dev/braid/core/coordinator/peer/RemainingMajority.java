package dev.braid.core.coordinator.peer;

/** Whether a majority of the coordinators keeps granting leases after one of them has exited. */
public enum RemainingMajority {
  CONFIRMED,

  /** Enough peers run, but some have not answered since the exit was announced. */
  UNCONFIRMED,

  ABSENT
}
