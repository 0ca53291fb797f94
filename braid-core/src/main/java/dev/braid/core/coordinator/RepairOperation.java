package dev.braid.core.coordinator;

import dev.braid.core.host.TaskReport;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.repair.RepairPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores a repaired topology together with the next epoch of each failed task. */
final class RepairOperation implements Operation<JobTopology> {
  private final RepairPlan plan;
  private final String expectedJson;
  private final JobDefinition repaired;
  private final boolean permitsCancellingJob;
  private boolean hasEdited;

  RepairOperation(RepairPlan plan, boolean permitsCancellingJob) {
    this.plan = plan;
    this.permitsCancellingJob = permitsCancellingJob;
    this.expectedJson = JobDefinition.of(plan.job(), JobDefinition.Phase.RUNNING).topologyJson();
    this.repaired = JobDefinition.of(plan.repairedJob(), JobDefinition.Phase.RUNNING);
  }

  @Override
  public String getDescription() {
    return "repairing job " + plan.job().name();
  }

  @Override
  public @Nullable JobTopology evaluateState(ClusterState state, StateDraft draft) {
    JobState job = state.findJob(plan.job().id());
    if (job == null || !(permitsCancellingJob ? job.isRunning() : job.isReadingInput())) {
      // Once the repair is stored, no later cancellation may turn it into a refusal.
      if (job != null
          && hasEdited
          && !plan.repairedJob().repairs().equals(plan.job().repairs())
          && plan.repairedJob().repairs().equals(job.getTopology().repairs())) {
        return job.getTopology();
      }
      throw createConflict("is not running");
    }
    long stoppedCount =
        plan.failures().stream()
            .filter(
                failure ->
                    job.getEpoch(failure.task()) == failure.epoch()
                        && job.getPlacement(failure.task()).isAssigned())
            .count();
    if (hasEdited
        && stoppedCount == 0
        && job.getTopology().repairs().equals(plan.repairedJob().repairs())) {
      return job.getTopology();
    }
    // A later epoch may have sent offsets that the plan takes for unsent.
    if (stoppedCount < plan.failures().size()
        || !JobDefinition.of(job.getTopology(), JobDefinition.Phase.RUNNING)
            .topologyJson()
            .equals(expectedJson)) {
      throw createConflict("has changed during the repair; try again");
    }
    if (!listResultTopicIds(plan.job()).equals(listResultTopicIds(plan.repairedJob()))) {
      SubmitOperation.checkResultTopics(state, plan.repairedJob());
    }
    hasEdited = true;
    draft.putJob(repaired.withPhase(job.getDefinition().phase()));
    plan.claimsBySink().forEach((sinkIndex, claim) -> draft.putClaim(job, sinkIndex, claim));
    boolean isInputReplaced =
        !plan.repairedJob().input().topicId().equals(plan.job().input().topicId());
    if (isInputReplaced) {
      // No source will ever read the partitions that only the deleted topic had.
      int sourceCount = plan.job().countSources();
      for (int sinkIndex = 0; sinkIndex < plan.job().results().size(); sinkIndex++) {
        var claim = job.getDefinition().getClaim(sinkIndex);
        if (claim.requiredOffsets().size() > sourceCount
            && !plan.claimsBySink().containsKey(sinkIndex)) {
          draft.putClaim(
              job,
              sinkIndex,
              claim.withRequiredOffsets(claim.requiredOffsets().subList(0, sourceCount)));
        }
      }
    }
    for (TaskReport failure : plan.failures()) {
      if (isInputReplaced || InputLoss.isInputLoss(failure.task(), failure.diagnosis())) {
        draft.putInputLoss(job, failure.task(), null);
      }
      TaskPlacement placement = job.getPlacement(failure.task());
      draft.putTask(
          placement
              .permitAttempt()
              .withCheckpoints(repairRecord(placement.checkpoints(), failure))
              .withSuccessor(null)
              .startNextEpoch(placement.session(), placement.loop()));
    }
    return null;
  }

  private static CheckpointRecord repairRecord(CheckpointRecord record, TaskReport failure) {
    return switch (failure.diagnosis().kind()) {
      case STATE_LOST -> record.withoutCheckpoints();
      case EXPIRY_UNKNOWN -> record.mergeRecord(CheckpointRecord.NO_EXPIRED_WINDOWS);
      default -> record;
    };
  }

  private static List<String> listResultTopicIds(JobTopology job) {
    return job.results().stream().map(ResultTopic::topicId).toList();
  }

  private OperationException createConflict(String problem) {
    return new OperationException(
        OperationException.Reason.CONFLICT, "job " + plan.job().name() + " " + problem);
  }
}
