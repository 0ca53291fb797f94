package dev.braid.core.coordinator;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.plan.JobPlan;
import org.jspecify.annotations.Nullable;

/**
 * Adds views and sinks to a running job, and stores new Kafka addresses. It succeeds without a
 * write if the job has them already.
 */
final class UpdateOperation implements Operation<JobTopology> {
  private final JobUpdate update;
  private final PeerTracker peers;
  private final ReportTable reports;
  private long storedVersion = Long.MAX_VALUE;

  UpdateOperation(JobUpdate update, PeerTracker peers, ReportTable reports) {
    this.reports = reports;
    this.peers = peers;
    this.update = update;
  }

  @Override
  public String getDescription() {
    return "updating job " + update.job().name();
  }

  @Override
  public @Nullable JobTopology evaluateState(ClusterState state, StateDraft draft) {
    JobState job = state.findJob(update.job().id());
    if (job == null || !job.isReadingInput()) {
      throw new OperationException(
          OperationException.Reason.CONFLICT,
          "job '" + update.job().name() + "' is cancelled, and only a running job can be updated");
    }
    PlanChange change = PlanChange.comparePlans(job.getTopology(), update.plan());
    JobTopology moved = KafkaAddresses.adoptAddresses(job.getTopology(), update.plan());
    if (change.isEmpty() && KafkaAddresses.haveSameAddresses(moved, job.getTopology())) {
      // A worker answers 404 for a view that a majority of the coordinators does not know.
      storedVersion = Math.min(storedVersion, state.getVersion());
      return peers.isKnownToMajority(storedVersion, state) && areAddedSinksKnown(job)
          ? job.getTopology()
          : null;
    }
    JobTopology updated = change.applyTo(moved, update);
    try {
      JobSubmission.checkTaskCount(updated.name(), updated.countTasks());
    } catch (IllegalArgumentException excess) {
      throw new OperationException(
          OperationException.Reason.CONFLICT, String.valueOf(excess.getMessage()));
    }
    SubmitOperation.checkResultTopics(state, updated);
    draft.putJob(SubmitOperation.createDefinition(state, updated));
    return null;
  }

  /**
   * An owner that does not know of an added sink expires windows without writing them to it (R13).
   * So the update succeeds only once no such owner can run.
   */
  private boolean areAddedSinksKnown(JobState job) {
    JobPlan plan = job.getTopology().plan();
    for (int sink = 0; sink < plan.sinks().size(); sink++) {
      int view = plan.sinks().get(sink).view();
      if (!plan.sinks().get(sink).addedLater()
          || plan.views().get(view).findExpiringWindow().isEmpty()) {
        continue;
      }
      for (int index = 0; index < job.getTopology().parallelism().aggregateCount(); index++) {
        TaskId owner = new TaskId(TaskKind.AGGREGATE, view, index);
        if (reports.mayRunWithoutSink(job.getPlacement(owner), sink)) {
          return false;
        }
      }
    }
    return true;
  }
}
