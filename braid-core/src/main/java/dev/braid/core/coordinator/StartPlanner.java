package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.origin.InputInspector;
import dev.braid.core.origin.StartPreparation;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.state.object.ObjectStore;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Stores the outcome of each {@link StartPreparation}. One write fixes a job's gaps and starts its
 * tasks.
 */
final class StartPlanner {

  /**
   * Epoch 1 assumes that nothing was sent before it, and the direct successor of a checkpoint's
   * epoch trusts its limits (R7). Stamps and object names must also exceed those of every base.
   */
  private static final int EPOCH_INCREMENT = 2;

  private final ObjectStore store;
  private final Clock clock;
  private final Map<Integer, StartPreparation> preparationsByJobId = new TreeMap<>();
  private @Nullable InputInspector inspector;

  StartPlanner(ObjectStore store, Clock clock) {
    this.store = store;
    this.clock = clock;
  }

  void setInspector(InputInspector inspector) {
    this.inspector = inspector;
  }

  /** Refuses {@code action} on {@code original} while another job copies its objects. */
  static void checkNotBeingCopied(ClusterState state, JobTopology original, String action) {
    for (JobState job : state.getJobs()) {
      JobOrigin origin = job.getTopology().origin();
      if (origin != null
          && origin.kind() == JobOrigin.Kind.JOB
          && origin.state() == JobOrigin.State.COPYING
          && origin.uniqueName().equals(original.uniqueName())
          && job.getDefinition().phase() != JobDefinition.Phase.DELETING) {
        throw new OperationException(
            OperationException.Reason.CONFLICT,
            "job %s cannot be %s until job %s has copied its state or is deleted"
                .formatted(original.name(), action, job.getTopology().name()));
      }
    }
  }

  /** Only the coordinator that {@code isFirstWriter} reads the base checkpoints. */
  void editDraft(StateDraft draft, boolean isFirstWriter) {
    Map<Integer, StartPreparation> previous = new TreeMap<>(preparationsByJobId);
    preparationsByJobId.clear();
    for (JobState job : draft.getState().getJobs()) {
      if (inspector == null
          || !isFirstWriter
          || !job.isReadingInput()
          || !job.getTopology().awaitsStart()) {
        continue;
      }
      StartPreparation preparation = previous.get(job.getId());
      if (preparation != null && preparation.isFor(job.getTopology())) {
        previous.remove(job.getId());
      } else {
        preparation =
            new StartPreparation(
                job.getTopology(),
                collectFrozenRecords(draft.getState(), job.getTopology()),
                store,
                inspector,
                clock);
      }
      preparationsByJobId.put(job.getId(), preparation);
      StartPreparation.Plan plan = preparation.pollPlan();
      if (plan != null) {
        applyPlan(draft, job, plan);
      }
    }
    previous.values().forEach(StartPreparation::close);
  }

  /**
   * A rescale divides the counts of expired events at the owners' recorded horizons (R16), so a job
   * that takes one over needs the records of the original.
   */
  private static Map<TaskId, CheckpointRecord> collectFrozenRecords(
      ClusterState state, JobTopology job) {
    if (job.parallelism().rescale() == null) {
      return Map.of();
    }
    String originalName = Objects.requireNonNull(job.origin()).uniqueName();
    return state.getJobs().stream()
        .filter(original -> original.getTopology().uniqueName().equals(originalName))
        .flatMap(original -> original.listPlacements().stream())
        .filter(
            owner -> job.sealsWindows(owner.task()) && !job.parallelism().awaitsSplit(owner.task()))
        .collect(Collectors.toMap(TaskPlacement::task, TaskPlacement::checkpoints));
  }

  /** An epoch that has only copied has published nothing, so its successor needs no fence (R6). */
  private static void applyPlan(StateDraft draft, JobState job, StartPreparation.Plan plan) {
    if (plan.job().awaitsStart()) {
      draft.putJob(JobDefinition.of(plan.job(), JobDefinition.Phase.CANCELLED));
      return;
    }
    draft.putJob(JobDefinition.of(plan.job(), JobDefinition.Phase.RUNNING));
    for (TaskPlacement placement : job.listPlacements()) {
      draft.putTask(
          placement
              .withEpoch(Math.max(placement.epoch(), plan.highestEpoch()) + EPOCH_INCREMENT)
              .withCheckpoints(
                  plan.frozenRecords().getOrDefault(placement.task(), placement.checkpoints())));
    }
  }
}
