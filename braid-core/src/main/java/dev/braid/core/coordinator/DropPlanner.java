package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.plan.DropPhase;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.state.object.ObjectStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Takes each drop through its {@link DropPhase}s. Workers stop a dropped task by themselves, and
 * {@link TaskPlanner} unassigns it. Any coordinator can continue from the stored state.
 */
final class DropPlanner {
  /** An evaluation visits every dropped task. */
  private static final long EVALUATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The deletion of the objects of the views in {@code viewNames}. */
  private record Deletion(List<String> viewNames, PrefixDeletion prefixes) {}

  private final Clock clock;
  private final ObjectStore store;
  private final Map<Integer, Deletion> deletionsByJobId = new HashMap<>();
  private long nextEvaluationNanos = Long.MIN_VALUE;

  DropPlanner(Clock clock, ObjectStore store) {
    this.clock = clock;
    this.store = store;
  }

  /** Only the first writer advances a drop. */
  void editDraft(StateDraft draft, boolean isFirstWriter) {
    if (!isFirstWriter) {
      deletionsByJobId.clear();
      return;
    }
    if (!draft.isEmpty() || clock.getNanos() < nextEvaluationNanos) {
      return;
    }
    List<JobState> jobs =
        draft.getState().getJobs().stream().filter(DropPlanner::isDropping).toList();
    deletionsByJobId.keySet().retainAll(jobs.stream().map(JobState::getId).toList());
    jobs.forEach(job -> advanceDrops(draft, job));
    // A round may discard its draft, so only an evaluation without a result is followed by a pause.
    if (draft.isEmpty()) {
      nextEvaluationNanos = clock.getNanos() + EVALUATION_INTERVAL_NANOS;
    }
  }

  /** A changed topology would restart a cluster's stop, or the preparation of a job's start. */
  private static boolean isDropping(JobState job) {
    return job.getTopology().plan().hasIncompleteDrop()
        && job.getDefinition().stop() == null
        && job.getDefinition().phase() != JobDefinition.Phase.DELETING
        && !job.getTopology().awaitsStart();
  }

  /** No stage enters {@link DropPhase#DELETING} while another is in it. */
  private void advanceDrops(StateDraft draft, JobState job) {
    List<TaskPlacement> stoppingTasks = job.listDroppedPlacements(DropPhase.STOPPING);
    stoppingTasks.stream()
        .filter(task -> task.successor() != null)
        .forEach(task -> draft.putTask(task.withSuccessor(null)));
    JobPlan plan = job.getTopology().plan();
    if (plan.hasDrop(DropPhase.DELETING)) {
      if (pollDeletion(job.getTopology())) {
        storePlan(draft, job, plan.withAdvancedDrops(DropPhase.DELETING, DropPhase.DROPPED));
      }
    } else if (stoppingTasks.stream().allMatch(task -> !task.isAssigned() && task.isFenced())) {
      storePlan(draft, job, plan.withAdvancedDrops(DropPhase.STOPPING, DropPhase.DELETING));
    }
  }

  private boolean pollDeletion(JobTopology job) {
    List<String> viewNames =
        job.plan().views().stream()
            .filter(view -> view.drop() == DropPhase.DELETING)
            .map(ViewPlan::name)
            .toList();
    Deletion deletion = deletionsByJobId.get(job.id());
    if (deletion == null || !deletion.viewNames().equals(viewNames)) {
      deletion = new Deletion(viewNames, new PrefixDeletion(store, clock, listPrefixes(job)));
      deletionsByJobId.put(job.id(), deletion);
    }
    return deletion.prefixes().pollCompletion();
  }

  private static List<String> listPrefixes(JobTopology job) {
    return job.listTasks(DropPhase.DELETING).stream()
        .filter(task -> task.kind() != TaskKind.SINK)
        .flatMap(task -> Stream.of(job.getStoragePrefix(task), job.getBackupPrefix(task)))
        .toList();
  }

  private static void storePlan(StateDraft draft, JobState job, JobPlan plan) {
    draft.putJob(JobDefinition.of(job.getTopology().withPlan(plan), job.getDefinition().phase()));
  }
}
