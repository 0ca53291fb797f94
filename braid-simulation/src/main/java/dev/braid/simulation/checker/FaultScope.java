package dev.braid.simulation.checker;

import dev.braid.core.job.TaskId;
import java.util.HashSet;
import java.util.Set;

/**
 * The tasks and workers that the faults of a run have hit. P3 and P4 are promises about all others.
 * The scope is unbounded once a fault was injected whose reach is not known beforehand, such as a
 * lossy network.
 */
public final class FaultScope {
  private final Set<TaskId> tasks = new HashSet<>();
  private final Set<String> machines = new HashSet<>();
  private final Set<String> drainedMachines = new HashSet<>();
  private boolean isBounded = true;
  private Runnable onClusterFault = () -> {};

  /** Removes this job's bound once a fault of {@code other} reaches beyond that job's tasks. */
  public void shareClusterWith(FaultScope other) {
    other.onClusterFault = this::removeBound;
  }

  public void addTask(TaskId task) {
    tasks.add(task);
  }

  public void addMachine(String machine) {
    machines.add(machine);
    onClusterFault.run();
  }

  public void addDrainedMachine(String machine) {
    drainedMachines.add(machine);
    onClusterFault.run();
  }

  public void removeBound() {
    isBounded = false;
    onClusterFault.run();
  }

  public boolean isBounded() {
    return isBounded;
  }

  boolean includesTask(TaskId task) {
    return !isBounded || tasks.contains(task);
  }

  /** Returns whether {@code machine} is drained, or a worker may have rejoined for its share. */
  boolean permitsMoveFrom(String machine) {
    return !isBounded || drainedMachines.contains(machine) || !machines.isEmpty();
  }

  boolean includesMachine(String machine) {
    return !isBounded || machines.contains(machine);
  }
}
