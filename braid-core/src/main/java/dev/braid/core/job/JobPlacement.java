package dev.braid.core.job;

import dev.braid.core.placement.TopicClaim;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** An immutable snapshot of where a job's tasks run. Lookups take constant time. */
public interface JobPlacement {
  JobTopology getTopology();

  /** Returns the number of the cluster's workers, with or without a task of this job. */
  int countWorkers();

  /** Returns the task's current epoch. The first is 1, and 0 means that it was never placed. */
  int getEpoch(TaskId task);

  /** Returns where the task's current epoch runs, or null while it has no worker. */
  @Nullable Endpoint getEndpoint(TaskId task);

  /** Returns the rack of the task's worker, or null while it has no worker. */
  default @Nullable String getRack(TaskId task) {
    return null;
  }

  /** Returns the number of workers in {@code rack}. It takes time in proportion to all workers. */
  default int countWorkers(String rack) {
    return countWorkers();
  }

  /** Returns a number that rises with each new epoch of a sink task of {@code view}. */
  default long sumSinkEpochs(int view) {
    JobTopology topology = getTopology();
    long epochSum = 0;
    for (int sink : topology.plan().listActiveSinks()) {
      if (topology.plan().sinks().get(sink).view() == view) {
        for (int index = 0; index < topology.results().get(sink).taskCount(); index++) {
          epochSum += getEpoch(new TaskId(TaskKind.SINK, sink, index));
        }
      }
    }
    return epochSum;
  }

  /** Returns true only if no task of the stage of {@code task} differs in {@code other}. */
  default boolean sharesStageWith(JobPlacement other, TaskId task) {
    return false;
  }

  default TopicClaim getClaim(int sinkIndex) {
    return TopicClaim.INITIAL;
  }

  /** Returns the losses that the job's tasks have found, and that no repair has accepted. */
  default List<InputLoss> listInputLosses() {
    return List.of();
  }

  default Optional<InputLoss> findInputLoss(TaskId task) {
    return listInputLosses().stream().filter(loss -> loss.task().equals(task)).findFirst();
  }

  default CheckpointRecord getCheckpointRecord(TaskId task) {
    return CheckpointRecord.NONE;
  }
}
