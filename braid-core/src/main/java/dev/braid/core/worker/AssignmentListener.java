package dev.braid.core.worker;

import dev.braid.core.host.HostAssignment;

/** Receives the assignments of a worker's event loops, on the heartbeat thread. */
public interface AssignmentListener {
  /** Must pass every assignment to the loop's task host, in order. */
  void applyAssignment(int loop, HostAssignment assignment);
}
