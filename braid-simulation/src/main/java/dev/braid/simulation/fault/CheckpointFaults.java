package dev.braid.simulation.fault;

import dev.braid.core.job.TaskId;
import dev.braid.simulation.BackupOperator;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.storage.SimulatedBucket;
import dev.braid.state.object.ObjectStore;

/** Damage after which a task must restore itself exactly, without failing (R15). */
public final class CheckpointFaults {
  private CheckpointFaults() {}

  /** Corrupts or deletes every object under the storage prefix of {@code task}. */
  public static void destroyCheckpoints(
      Simulation simulation, TaskId task, boolean deletesObjects) {
    SimulatedBucket bucket = simulation.getBucket();
    for (ObjectStore.ObjectSummary object :
        bucket.listObjects(simulation.getTopology().getStoragePrefix(task))) {
      simulation.getCheckers().getTaskFailure().recordDestroyedObject(object.name());
      if (deletesObjects) {
        bucket.deleteObject(object.name());
      } else {
        bucket.corruptObject(object.name());
      }
    }
  }

  /**
   * Destroys the checkpoints of {@code task} and restarts it, if it has a backup that no {@link
   * Damage} has hit.
   */
  static void maybeForceRestore(Simulation simulation, TaskId task, boolean deletesObjects) {

    if (!simulation.getCheckers().getTaskFailure().expectsRepairs()
        && new BackupOperator(simulation).findBackup(task).isPresent()) {
      simulation
          .getFaults()
          .recordFault(
              "destroy the checkpoints of " + simulation.getTopology().getTaskName(task), 0);
      simulation.getContext().coverage().countPath("checkpoints destroyed after a backup");
      destroyCheckpoints(simulation, task, deletesObjects);
      simulation.getFaults().restartTask(task, 0);
    }
  }
}
