package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.Violation;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.BackupManifest;
import dev.braid.state.format.Manifest;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Does what {@code braid backup} does, and reads the backup manifests. */
public final class BackupOperator {
  private static final long POLL_INTERVAL_NANOS = 100 * MILLISECOND;
  private static final long TIMEOUT_NANOS = 120 * SECOND;

  private final Simulation simulation;

  public BackupOperator(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Runs until every stateful task that has not failed has a backup of its current state. */
  public void backUpJob() {
    long requestId = simulation.getContext().getNanos();
    Set<TaskId> pending = new HashSet<>(simulation.getTopology().listTasks());
    while (!pending.isEmpty()) {
      if (simulation.getContext().getNanos() - requestId > TIMEOUT_NANOS) {
        throw new Violation(BackupOperator.class, pending.size() + " tasks write no backup");
      }
      for (WorkerProcess worker : simulation.getCluster().listWorkers()) {
        for (WorkerLoop loop : worker.getLoops()) {
          loop.callHost(
              host ->
                  host.pollBackups(simulation.getTopology().id(), requestId)
                      .forEach(pending::remove));
        }
      }
      simulation.runFor(POLL_INTERVAL_NANOS);
      pending.removeIf(
          task ->
              task.kind() == TaskKind.SINK
                  || simulation.getTasks().getInstance(task).state() == TaskState.FAILED);
    }
  }

  /**
   * Leaves backups that need no input. A source's trim offset follows the receivers' checkpoints.
   */
  public void backUpIdleJob() {
    backUpJob();
    simulation.runFor(SECOND);
    backUpJob();
  }

  public String getManifestName(TaskId task) {
    return simulation.getTopology().getBackupPrefix(task) + BackupManifest.OBJECT_NAME;
  }

  /** Returns the checkpoint in the backup of {@code task}, whose manifest must not be corrupt. */
  public Optional<CheckpointId> findBackup(TaskId task) {
    return simulation
        .getBucket()
        .findObject(getManifestName(task))
        .map(object -> BackupManifest.decode(object.content()).checkpoint())
        .map(Manifest::id);
  }
}
