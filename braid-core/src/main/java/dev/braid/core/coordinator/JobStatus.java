package dev.braid.core.coordinator;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import java.util.List;

/**
 * A job and a summary of its tasks.
 *
 * @param truncatedSources the sources that have found a truncation which no repair has accepted
 * @param finalOffsets see {@link dev.braid.core.placement.JobDefinition#finalOffsets}
 */
public record JobStatus(
    JobTopology topology,
    State state,
    int taskCount,
    int runningTaskCount,
    int resumeCount,
    List<TaskId> truncatedSources,
    List<Long> finalOffsets) {
  /** The life cycle of a job. */
  public enum State {
    /** Some task is not running yet, and none has had a second epoch. */
    STARTING,
    /** Every task is running. */
    RUNNING,
    RECOVERING,
    /** Some task has failed, and waits for an operator. */
    FAILED,
    CANCELLING,
    /** Every task is fenced. The job's state is kept. */
    CANCELLED,
    DELETING
  }
}
