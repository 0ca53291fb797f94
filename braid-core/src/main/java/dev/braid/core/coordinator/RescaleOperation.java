package dev.braid.core.coordinator;

import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.state.Horizon;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stores the start of a rescale (R16), which {@link RescalePlanner} carries out while the job runs.
 * It succeeds without a write if the job has the requested count already.
 */
final class RescaleOperation implements Operation<JobTopology> {
  private final JobTopology target;
  private final int aggregateCount;

  RescaleOperation(JobTopology target, int aggregateCount) {
    this.target = target;
    this.aggregateCount = aggregateCount;
  }

  /** Refuses {@code action} while {@code job} is being rescaled. */
  static void checkNoRescale(JobTopology job, String action) {
    if (job.parallelism().rescale() != null) {
      throw new OperationException(
          Reason.CONFLICT,
          "job '%s' cannot %s until its rescale to %d tasks is complete"
              .formatted(job.name(), action, job.parallelism().aggregateCount()));
    }
  }

  @Override
  public String getDescription() {
    return "rescaling job " + target.name();
  }

  @Override
  public @Nullable JobTopology evaluateState(ClusterState state, StateDraft draft) {
    JobState job = state.findJob(target.id());
    if (job == null || job.getDefinition().phase() == JobDefinition.Phase.DELETING) {
      throw createConflict("its state has been deleted");
    }
    JobTopology topology = job.getTopology();
    Parallelism parallelism = topology.parallelism();
    if (parallelism.aggregateCount() == aggregateCount) {
      return topology;
    }
    checkNoRescale(topology, "be rescaled again");
    checkJob(state, job);
    Map<Integer, Integer> firstEpochs = new TreeMap<>();
    for (TaskPlacement task : job.listPlacements()) {
      if (task.task().kind() == TaskKind.SOURCE || task.task().kind() == TaskKind.PARTIAL) {
        firstEpochs.put(task.task().pack(), task.epoch() + 1);
      }
    }
    Rescale rescale =
        new Rescale(
            parallelism.aggregateCount(),
            firstEpochs,
            Map.of(),
            /* areChildrenIndependent= */ false);
    JobTopology rescaled =
        topology.withParallelism(parallelism.withRescale(aggregateCount, rescale));
    try {
      JobSubmission.checkTaskCount(rescaled.name(), rescaled.countTasks());
    } catch (IllegalArgumentException excess) {
      throw new OperationException(Reason.CONFLICT, String.valueOf(excess.getMessage()));
    }
    draft.putJob(JobDefinition.of(rescaled, job.getDefinition().phase()));
    return null;
  }

  private void checkJob(ClusterState state, JobState job) {
    JobTopology topology = job.getTopology();
    int currentCount = topology.parallelism().aggregateCount();
    if (aggregateCount < currentCount || aggregateCount % currentCount != 0) {
      throw createConflict(
          "parallelism must be a multiple of its current %d, such as %d, but is %d"
              .formatted(currentCount, 2 * currentCount, aggregateCount));
    }
    if (topology.awaitsStart()) {
      throw createConflict("it has not started yet");
    }
    if (!topology.listIncompleteSwitches().isEmpty()) {
      throw createConflict("its appended aggregates have not started yet");
    }
    if (topology.plan().hasIncompleteDrop()) {
      throw createConflict("the drop of a view or sink is not complete yet");
    }
    if (job.needsFinalCheckpoint()) {
      throw createConflict("it is being cancelled");
    }
    StartPlanner.checkNotBeingCopied(state, topology, "rescaled");
    if (topology.plan().deduplicates()) {
      throw createConflict(
          "job '%s' has DISTINCT ON, whose ids cannot be divided among more tasks"
              .formatted(topology.name()));
    }
    for (TaskPlacement task : job.listPlacements()) {
      if (topology.sealsWindows(task.task()) && !isHorizonRecorded(topology, task)) {
        throw createConflict(
            "%s has yet to record how far its windows have expired; try again once the job has run, or else once that task has expired another window"
                .formatted(topology.getTaskName(task.task())));
      }
    }
    // The children of a task that such a gap names would not know of it.
    if (topology.origin() == null
        && topology.repairs().gaps().stream()
            .flatMap(gap -> gap.tasks().stream())
            .anyMatch(task -> task.kind() == TaskKind.AGGREGATE)) {
      throw createConflict(
          "a release before 0.5.0 has accepted a loss for one of its aggregate tasks; start a new job from its state with `braid submit --from`, and rescale that");
    }
  }

  /**
   * The horizon of an upgraded owner, or of one that has started from another job's state, can be
   * above its record.
   */
  private static boolean isHorizonRecorded(JobTopology job, TaskPlacement owner) {
    return owner.checkpoints().horizonMillis() != Horizon.NO_TIME
        && (job.origin() == null
            || job.origin().findLostHorizon(owner.task())
                <= owner.checkpoints().getRecordedHorizonMillis());
  }

  private OperationException createConflict(String cause) {
    return new OperationException(
        Reason.CONFLICT, "job '%s' cannot be rescaled: %s".formatted(target.name(), cause));
  }
}
