package dev.braid.blackbox.fault;

import java.util.Locale;

/** The faults of a random run. {@link RandomFaults} chooses their targets and durations. */
public enum FaultKind {
  RESTART_TASK,
  HOLD_TASK,
  CANCEL_JOB,
  KILL_WORKER,
  PAUSE_WORKER,
  ERASE_WORKER,
  DRAIN_WORKER,
  TERMINATE_WORKER,
  KILL_COORDINATOR,
  PAUSE_COORDINATOR,
  ERASE_COORDINATOR,
  LOSE_MAJORITY,
  ISOLATE_WORKER,
  ISOLATE_COORDINATOR,
  ONE_WAY_CUT,
  PARTIAL_CUT,
  GROUP_CUT,
  SPLIT_CLUSTER,
  RESET_CONNECTIONS,
  KILL_ALL,
  STORAGE_OUTAGE,
  KILL_KAFKA_LEADER,
  PAUSE_KAFKA_LEADER;

  public boolean needsThreeBrokers() {
    return this == KILL_KAFKA_LEADER || this == PAUSE_KAFKA_LEADER;
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
