package dev.braid.simulation.fault;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.BackupOperator;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.storage.SimulatedBucket;
import dev.braid.state.object.ObjectStore;
import java.util.List;
import java.util.stream.IntStream;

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
   * Destroys the checkpoints of {@code task} and restarts it, if it can return without a repair.
   */
  static void maybeForceRestore(Simulation simulation, TaskId task, boolean deletesObjects) {
    // Damage may have hit the backup or the input.
    if (task.kind() == TaskKind.SINK
        || simulation.getCheckers().getTaskFailure().expectsRepairs()) {
      return;
    }
    boolean hasBackup = new BackupOperator(simulation).findBackup(task).isPresent();
    if (!hasBackup && !canReplayAllInput(simulation, task)) {
      return;
    }
    simulation
        .getFaults()
        .recordFault("destroy the checkpoints of " + simulation.getTopology().getTaskName(task), 0);
    simulation
        .getContext()
        .coverage()
        .countPath(
            hasBackup
                ? "checkpoints destroyed after a backup"
                : "checkpoints destroyed before a backup");
    destroyCheckpoints(simulation, task, deletesObjects);
    simulation.getFaults().restartTask(task, 0);
  }

  private static boolean canReplayAllInput(Simulation simulation, TaskId task) {
    JobTopology job = simulation.getTopology();
    List<Long> startOffsets = job.input().startOffsets();
    List<InputLog> logs = simulation.getKafka().getInputLogs();
    return !job.sealsWindows(task)
        && IntStream.range(0, startOffsets.size())
            .allMatch(
                partition -> logs.get(partition).getStartOffset() <= startOffsets.get(partition));
  }
}
