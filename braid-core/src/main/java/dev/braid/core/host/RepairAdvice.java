package dev.braid.core.host;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.repair.RepairRefusedException;

/** Tells the operator how a failed task can run again. docs/operations.md lists the cases. */
final class RepairAdvice {
  private RepairAdvice() {}

  /** Returns the failure's message with the advice, within the size limit of a report. */
  static String describeFailure(JobTopology job, TaskId task, PermanentFailureException failure) {
    String repair = "`braid repair " + job.name() + "`";
    String accept = "`braid repair " + job.name() + " --accept-loss`";
    String lossAdvice =
        task.kind() == TaskKind.SOURCE
            ? "To continue without those records, run " + accept
            : RepairRefusedException.describeNewJob(job);
    String advice =
        switch (failure.getDiagnosis().kind()) {
          case EXTERNAL -> "Remove the cause, then run " + repair;
          case FUNCTION_FAILED ->
              "To try again, run " + repair + ". A corrected function needs a new job";
          case TOPIC_IN_USE ->
              "If the other cluster is gone for good, run `braid repair %s --take-over`"
                  .formatted(job.name());
          case STATE_LOST, STATE_OUTDATED -> "To rebuild the task from Kafka, run " + repair;
          case EXPIRY_UNKNOWN ->
              "If none of its objects were deleted, run %s, which replays all input"
                  .formatted(repair);
          case EXPIRED_ROWS_LOST ->
              "To see what would be lost, run %s. To continue, run %s".formatted(repair, accept);
          case TRUNCATED ->
              "If a replica with those records leads again, run `braid restart %s %s`. %s"
                  .formatted(job.name(), job.getTaskName(task), lossAdvice);
          case DELETED, DIVERGED, EXPIRY_LOST, SPLIT_EVENTS_LOST, STATE_PRECEDES_GAP -> lossAdvice;
          case UNREADABLE ->
              "To try again, run `braid restart %s %s`. %s"
                  .formatted(job.name(), job.getTaskName(task), lossAdvice);
          case TOPIC_CHANGED ->
              task.kind() == TaskKind.SINK
                  ? describeNewResultTopic(job, repair)
                  : "To continue with a new topic of that name, run `braid repair %s --accept-loss --resume-from OFFSETS`"
                      .formatted(job.name());
        };
    String message = String.valueOf(failure.getMessage());
    // The cause of a stored input loss already has the advice.
    return message.endsWith(advice) ? message : "%.600s. %s".formatted(message, advice);
  }

  private static String describeNewResultTopic(JobTopology job, String repairCommand) {
    return job.plan().deduplicates()
        ? RepairRefusedException.describeNewJob(job)
        : "To write all rows to a new topic, delete the topic if it exists, then run "
            + repairCommand;
  }
}
