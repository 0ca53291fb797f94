package dev.braid.core.repair;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;

/** No repair can let a task continue without the risk of a lower row. */
public final class RepairRefusedException extends IllegalArgumentException {
  RepairRefusedException(JobTopology job, TaskId task, String reason) {
    super(
        "%s cannot continue without lowering published rows: %s. %s"
            .formatted(job.getTaskName(task), reason, describeNewJob(job)));
  }

  /** Returns the advice for a job that has lost published events. */
  public static String describeNewJob(JobTopology job) {
    if (job.plan().deduplicates()) {
      return "To continue, run `braid cancel %s --force`, then submit a new job with a new result topic and a start_from"
          .formatted(job.name());
    }
    return "To continue as a new job, run `braid cancel %1$s --force`, then `braid submit JOB.sql --name NEW --from %1$s --accept-loss`"
        .formatted(job.name());
  }
}
