package dev.braid.core.coordinator;

import dev.braid.core.coordinator.peer.PeerTracker;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.plan.JobPlan;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds and drops views and sinks of a running job, and stores new Kafka addresses and {@link
 * OutputChanges}. It succeeds without a write if the job has them already.
 */
final class UpdateOperation implements Operation<JobTopology> {
  private static final long NOT_STORED = -1;

  private final JobUpdate update;
  private final PeerTracker peers;
  private final ReportTable reports;
  private long storedVersion = NOT_STORED;
  private boolean hasEdited;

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
    if (job == null || (!job.isReadingInput() && !hasEdited && storedVersion == NOT_STORED)) {
      throw createCancellationError();
    }
    // Once the update is stored, no later update or cancellation may turn it into a refusal.
    if (storedVersion == NOT_STORED) {
      if (draftUpdate(job, state, draft)) {
        return null;
      }
      storedVersion = state.getVersion();
    }
    // A worker answers 404 for a view that a majority of the coordinators does not know.
    return peers.isKnownToMajority(storedVersion, state) && areAddedSinksKnown(job)
        ? job.getTopology()
        : null;
  }

  /** Returns false if {@code job} has the update already. */
  private boolean draftUpdate(JobState job, ClusterState state, StateDraft draft) {
    JobTopology extended = OutputChanges.adoptOutputs(job.getTopology(), update.plan());
    PlanChange change = PlanChange.comparePlans(extended, update.plan(), update.allowsDrop());
    JobTopology moved =
        KafkaAddresses.adoptAddresses(extended, update.plan()).withRankingsOf(update.plan());
    if (change.isEmpty()
        && KafkaAddresses.haveSameAddresses(moved, job.getTopology())
        && OutputChanges.haveSameOutputs(extended.plan(), job.getTopology().plan())
        && moved.plan().rankings().equals(job.getTopology().plan().rankings())
        && !replacesFile(job.getTopology())) {
      return false;
    }
    if (!job.isReadingInput()) {
      throw createCancellationError();
    }
    if (!change.isEmpty()) {
      RescaleOperation.checkNoRescale(
          moved, change.hasDrops() ? "drop views or sinks" : "gain views or sinks");
      moved = moved.withRecordedBaseExtent();
    }
    JobOrigin origin = moved.origin();
    if (moved.awaitsStart() && origin != null && origin.kind() != JobOrigin.Kind.JOB) {
      // The client builds the bases for the job as it was submitted.
      throw new OperationException(
          OperationException.Reason.CONFLICT,
          "job '" + moved.name() + "' cannot be updated until its state is uploaded");
    }
    JobTopology updated =
        change.applyTo(update.file() == null ? moved : moved.withFile(update.file()), update);
    if (change.hasDrops()) {
      checkDrops(job, change, updated);
    }
    try {
      JobSubmission.checkTaskCount(updated.name(), updated.countTasks());
    } catch (IllegalArgumentException excess) {
      throw new OperationException(
          OperationException.Reason.CONFLICT, String.valueOf(excess.getMessage()));
    }
    SubmitOperation.checkResultTopics(state, updated);
    draft.putJob(SubmitOperation.createDefinition(state, updated));
    hasEdited = true;
    return true;
  }

  private void checkDrops(JobState job, PlanChange change, JobTopology updated) {
    JobPlan knownPlan = update.job().plan();
    if (change.droppedViews().stream().anyMatch(view -> view >= knownPlan.views().size())
        || change.droppedSinks().stream().anyMatch(sink -> sink >= knownPlan.sinks().size())) {
      throw createDropRefusal("another update has added one of them since the request");
    }
    if (updated.awaitsStart()) {
      throw createDropRefusal("it has not started yet");
    }
    for (InputLoss loss : job.listInputLosses()) {
      if (loss.diagnosis().isTruncation()
          && updated.isDropped(loss.task())
          && !job.getTopology().isDropped(loss.task())) {
        throw createDropRefusal(
            "%s has found that Kafka lost published events, which may also concern the other views; see `braid repair`"
                .formatted(updated.getTaskName(loss.task())));
      }
    }
  }

  private OperationException createDropRefusal(String cause) {
    return new OperationException(
        OperationException.Reason.CONFLICT,
        "job '%s' cannot drop the missing views or sinks: %s"
            .formatted(update.job().name(), cause));
  }

  /** A file with an equal plan does not replace one that was stored after the request. */
  private boolean replacesFile(JobTopology stored) {
    return update.file() != null
        && !update.file().equals(stored.file())
        && Objects.equals(stored.file(), update.job().file());
  }

  private OperationException createCancellationError() {
    return new OperationException(
        OperationException.Reason.CONFLICT,
        "job '" + update.job().name() + "' is cancelled, and only a running job can be updated");
  }

  /**
   * An owner that does not know of an added sink expires windows without writing them to it (R13).
   * So the update succeeds only once no such owner can run.
   */
  private boolean areAddedSinksKnown(JobState job) {
    JobPlan plan = job.getTopology().plan();
    for (int sink : plan.listActiveSinks()) {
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
