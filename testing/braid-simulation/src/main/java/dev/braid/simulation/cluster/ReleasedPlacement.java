package dev.braid.simulation.cluster;

import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.RuleSwitches;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A job as a worker of the last release runs it: with the first input rules, and no switch. */
record ReleasedPlacement(JobPlacement job, JobTopology topology) implements JobPlacement {
  private static final long UNREACHED_OFFSET = PartitionRules.PENDING_OFFSET - 1;

  static JobPlacement of(JobPlacement job) {
    JobTopology topology = job.getTopology();
    Map<Integer, Long> offsets =
        topology.listTasks().stream()
            .filter(task -> task.kind() == TaskKind.SOURCE)
            .collect(Collectors.toMap(TaskId::pack, source -> UNREACHED_OFFSET));
    return new ReleasedPlacement(job, topology.withRuleSwitches(new RuleSwitches(offsets)));
  }

  @Override
  public JobTopology getTopology() {
    return topology;
  }

  @Override
  public CheckpointRecord getCheckpointRecord(TaskId task) {
    return job.getCheckpointRecord(task);
  }

  @Override
  public List<InputLoss> listInputLosses() {
    return job.listInputLosses();
  }

  @Override
  public int countWorkers() {
    return job.countWorkers();
  }

  @Override
  public int getEpoch(TaskId task) {
    return job.getEpoch(task);
  }

  @Override
  public @Nullable Endpoint getEndpoint(TaskId task) {
    return job.getEndpoint(task);
  }
}
