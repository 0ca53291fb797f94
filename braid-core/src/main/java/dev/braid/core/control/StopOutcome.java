package dev.braid.core.control;

import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StopRecord;
import java.util.Comparator;

/** The result of the stop of a job or of the cluster. The order is from worst to best. */
public enum StopOutcome {
  /** The stop has not ended. */
  PENDING,
  INCOMPLETE_CHECKPOINTS,
  /** The checkpoints cover all that was published, but a result topic may lack some of it. */
  UNDELIVERED_ROWS,
  COMPLETE;

  /** Returns the stored outcome of the job's cancellation, or of its part in the cluster's stop. */
  public static StopOutcome ofJob(JobState job) {
    StopRecord stop = job.getDefinition().stop();
    return switch (job.getDefinition().phase()) {
      case RUNNING, CHECKPOINTING -> stop == null ? PENDING : stop.outcome();
      case CANCELLED -> INCOMPLETE_CHECKPOINTS;
      case CANCELLED_AFTER_CHECKPOINT ->
          job.getTopology().listActiveResults().isEmpty() ? COMPLETE : UNDELIVERED_ROWS;
      case CANCELLED_AFTER_DELIVERY, DELETING -> COMPLETE;
    };
  }

  /** Returns the worst stored outcome of all jobs. */
  public static StopOutcome ofCluster(ClusterState state) {
    return state.getJobs().stream()
        .map(StopOutcome::ofJob)
        .min(Comparator.naturalOrder())
        .orElse(COMPLETE);
  }

  /** Returns the message for the operator of a cluster that has stopped with this outcome. */
  public String describeShutdown() {
    return switch (this) {
      case PENDING, INCOMPLETE_CHECKPOINTS ->
          "Not all tasks wrote a final checkpoint. Kafka must keep the records since their last"
              + " checkpoints until their jobs, including cancelled ones, run again.";
      case UNDELIVERED_ROWS ->
          "All tasks wrote a final checkpoint, but a result topic may lack rows until its job,"
              + " which may be a cancelled one, runs again.";
      case COMPLETE -> "All published rows are in the checkpoints and in the result topics.";
    };
  }
}
