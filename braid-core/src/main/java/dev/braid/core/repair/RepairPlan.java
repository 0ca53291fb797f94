package dev.braid.core.repair;

import dev.braid.core.host.TaskReport;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.TopicClaim;
import java.util.List;
import java.util.Map;

/**
 * The change that lets a job's failed tasks run again.
 *
 * @param job the topology that the plan was made for
 * @param repairedJob the topology that the next epochs of the failed tasks get
 * @param claimsBySink the claims that a takeover replaces. They are stored with the rest, so a
 *     refused repair changes none.
 */
public record RepairPlan(
    JobTopology job,
    JobTopology repairedJob,
    List<TaskReport> failures,
    Map<Integer, TopicClaim> claimsBySink) {
  public RepairPlan(JobTopology job, JobTopology repairedJob, List<TaskReport> failures) {
    this(job, repairedJob, failures, Map.of());
  }

  /** What a repair does to a failed task. */
  public enum Action {
    RESTART,
    SKIP_GAP,
    REBUILD
  }

  /** Returns the gaps that the operator has to accept. */
  public List<AcceptedGap> listNewGaps() {
    List<AcceptedGap> gaps = repairedJob.repairs().gaps();
    return gaps.subList(job.repairs().gaps().size(), gaps.size());
  }

  public Action getAction(TaskId task) {
    if (repairedJob.repairs().countRebuilds(task) > job.repairs().countRebuilds(task)) {
      return Action.REBUILD;
    }
    boolean hasGap =
        listNewGaps().stream()
            .anyMatch(
                gap ->
                    gap.tasks().isEmpty() ? gap.source().equals(task) : gap.tasks().contains(task));
    return hasGap ? Action.SKIP_GAP : Action.RESTART;
  }
}
