package dev.braid.core.coordinator;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.peer.PauseGuard;
import dev.braid.core.coordinator.peer.PeerTracker;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.coordinator.store.StateReplica;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobDefinition.Phase;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.placement.TopicRetention;
import dev.braid.core.repair.RepairPlan;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * The operations that clients ask of a coordinator. Call them on its thread, and then {@link
 * Coordinator#step}. A callback runs in a later step, and its failure is an {@link
 * OperationException}.
 */
public final class Commands {
  private final Clock clock;
  private final RandomGenerator random;
  private final StateReplica replica;
  private final OperationQueue operations;
  private final RoundSchedule rounds;
  private final PeerTracker peers;
  private final FailureDetector detector;
  private final ReportTable reports;
  private final DeletionChecks deletionChecks;
  private final PauseGuard pauseGuard;
  private final BooleanSupplier isReady;

  Commands(
      Clock clock,
      RandomGenerator random,
      StateReplica replica,
      OperationQueue operations,
      RoundSchedule rounds,
      PeerTracker peers,
      FailureDetector detector,
      ReportTable reports,
      DeletionChecks deletionChecks,
      PauseGuard pauseGuard,
      BooleanSupplier isReady) {
    this.clock = clock;
    this.random = random;
    this.replica = replica;
    this.operations = operations;
    this.rounds = rounds;
    this.peers = peers;
    this.detector = detector;
    this.reports = reports;
    this.deletionChecks = deletionChecks;
    this.pauseGuard = pauseGuard;
    this.isReady = isReady;
  }

  /** Stores a new job, or resumes a cancelled one that has the same name and plan. */
  public void submitJob(JobSubmission submission, Callback<JobTopology> callback) {
    addOperation(new SubmitOperation(submission, random), callback);
  }

  /** Stores a new job as cancelled. It starts when it is resumed. */
  public void createJob(JobSubmission submission, Callback<JobTopology> callback) {
    addOperation(new SubmitOperation(submission, Phase.CANCELLED, random), callback);
  }

  /**
   * Stores a job that starts from a cancelled one's state. Its {@link JobOrigin} later has the
   * outcome.
   */
  public void submitDerivedJob(DerivedSubmission submission, Callback<JobTopology> callback) {
    addOperation(new SubmitOperation(submission, random), callback);
  }

  /** Resumes exactly this cancelled job. Unlike a submission, it never creates a new one. */
  public void resumeJob(JobTopology job, Callback<JobTopology> callback) {
    addOperation(new ResumeOperation(job), callback);
  }

  public void updateJob(JobUpdate update, Callback<JobTopology> callback) {
    addOperation(new UpdateOperation(update, peers, reports), callback);
  }

  /**
   * Completes once the start of the rescale is stored. The job's {@code parallelism} has its
   * progress.
   */
  public void rescaleJob(JobTopology job, int aggregateCount, Callback<JobTopology> callback) {
    addOperation(new RescaleOperation(job, aggregateCount), callback);
  }

  /**
   * Stops a job. Completes once its tasks are fenced and, if asked for, its objects deleted. The
   * result tells whether its state covers all that it has published.
   */
  public void cancelJob(String jobName, CancelMode mode, Callback<Boolean> callback) {
    cancelJob(new CancelTarget(jobName, null, null), mode, callback);
  }

  public void cancelJob(CancelTarget target, CancelMode mode, Callback<Boolean> callback) {
    long arrivalNanos = clock.getNanos();
    addOperation(
        new CancelOperation(
            target,
            mode,
            new CancelPlanner(reports, deletionChecks),
            () -> pauseGuard.hasJobChangedDuringPause(target.jobName(), arrivalNanos)),
        callback);
  }

  /** Gives a task that has reported {@link TaskState#FAILED} a new epoch. */
  public void restartFailedTask(String jobName, TaskId task, Callback<JobTopology> callback) {
    addOperation(new RestartOperation(jobName, task, reports), callback);
  }

  /**
   * Applies a plan that was made for {@link StatusQueries#listFailures}, unless the job has changed
   * since.
   */
  public void repairJob(RepairPlan plan, Callback<JobTopology> callback) {
    addOperation(new RepairOperation(plan, /* permitsCancellingJob= */ false), callback);
  }

  /** Applies a plan that only rebuilds sink tasks, even while the job is being cancelled. */
  public void rewriteResults(RepairPlan plan, Callback<JobTopology> callback) {
    addOperation(new RepairOperation(plan, /* permitsCancellingJob= */ true), callback);
  }

  /** Replaces a sink's claim if it equals {@code expected}, and completes with the stored one. */
  public void replaceClaim(
      int jobId,
      int sinkIndex,
      TopicClaim expected,
      TopicClaim replacement,
      Callback<TopicClaim> callback) {
    addOperation(new ClaimOperation(jobId, sinkIndex, expected, replacement), callback);
  }

  /** Replaces a result topic's retention if it equals {@code expected}. */
  public void replaceRetention(
      int jobId, TopicRetention expected, TopicRetention replacement, Callback<Boolean> callback) {
    addOperation(new RetentionOperation(jobId, expected, replacement), callback);
  }

  /**
   * Makes a worker give up its tasks and get no others until it restarts. Completes once that is
   * stored, with the number of tasks that the worker still has.
   */
  public void drainWorker(String workerId, Callback<Integer> callback) {
    drainWorker(workerId, /* mayBegin= */ true, callback);
  }

  /** Unless {@code mayBegin}, it only reports on a drain that has begun. */
  public void drainWorker(String workerId, boolean mayBegin, Callback<Integer> callback) {
    addOperation(new DrainOperation(workerId, mayBegin, detector), callback);
  }

  /**
   * Takes the operator's statement that all replaced coordinators have ended. Completes with the
   * ids of the coordinators that this has admitted.
   */
  public void fenceReplacedCoordinators(Callback<List<String>> callback) {
    addOperation(new FenceOperation(), callback);
  }

  /**
   * Reads the store if an unreachable peer may have submitted or resumed {@code jobName}, and
   * completes with whether it has. A cancellation that names an outdated status would be refused.
   */
  public void refreshJob(String jobName, Callback<Boolean> callback) {
    ClusterState state = replica.getState();
    JobState job = state.findJob(jobName);
    if ((job == null || job.getDefinition().phase() != JobDefinition.Phase.RUNNING)
        && isReady.getAsBoolean()
        && replica.isStoreReachable()
        && !IntStream.range(0, state.getCoordinators().size()).allMatch(peers::isReachable)) {
      addOperation(new RefreshOperation(), callback);
    } else {
      callback.handleSuccess(false);
    }
  }

  /**
   * Completes once {@link Coordinator#getClusterState} has every change that was stored before the
   * call.
   */
  public void refreshState(Callback<Boolean> callback) {
    addOperation(new RefreshOperation(), callback);
  }

  private <T> void addOperation(Operation<T> operation, Callback<T> callback) {
    operations.addOperation(operation, callback);
    rounds.requestRound();
  }
}
