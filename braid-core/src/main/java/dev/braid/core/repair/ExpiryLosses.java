package dev.braid.core.repair;

import dev.braid.base.runtime.Diagnosis.Kind;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.KeyRouter;
import java.util.List;

/** Finds the tasks of views with a retention whose expiry a repair cannot restore exactly. */
final class ExpiryLosses {
  private ExpiryLosses() {}

  /**
   * Returns one loss for each such task.
   *
   * @param gaps all gaps of the job, including those of this repair
   */
  static List<AcceptedGap> listLosses(
      JobTopology job, List<TaskReport> failures, List<AcceptedGap> gaps, long wallMillis) {
    List<TaskId> rebuiltTasks =
        failures.stream()
            .filter(failure -> failure.diagnosis().kind() == Kind.STATE_LOST)
            .map(TaskReport::task)
            .toList();
    return failures.stream()
        .filter(
            failure ->
                failure.diagnosis().kind() == Kind.EXPIRY_LOST
                    || isInexactRebuild(job, failure.task(), rebuiltTasks, gaps))
        .map(TaskReport::task)
        .map(
            task ->
                AcceptedGap.ofReceivers(
                    TaskId.ofSource(job.findGroup(task.stage()), 0),
                    List.of(task),
                    0,
                    0,
                    Kind.EXPIRY_LOST,
                    wallMillis))
        .toList();
  }

  private static boolean isInexactRebuild(
      JobTopology job, TaskId task, List<TaskId> rebuiltTasks, List<AcceptedGap> gaps) {
    boolean isOwner = task.kind() == TaskKind.AGGREGATE;
    if (!(isOwner || task.kind() == TaskKind.PARTIAL)
        || !rebuiltTasks.contains(task)
        || job.plan().views().get(task.stage()).findExpiringWindow().isEmpty()) {
      return false;
    }
    // After one accepted loss the task does not stop at another, so each rebuild asks in advance.
    return job.repairs().permitsExpiryLoss(task)
        || gaps.stream()
            .anyMatch(gap -> gap.affectsAnyTask(job.findGroup(task.stage()), List.of(task)))
        || (isOwner && rebuiltTasks.containsAll(new KeyRouter(job).listCandidates(task)));
  }
}
