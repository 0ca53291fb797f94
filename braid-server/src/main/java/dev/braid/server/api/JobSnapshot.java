package dev.braid.server.api;

import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.coordinator.Recovery;
import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.coordinator.report.PushedStatistics;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.repair.RepairPlanner;
import java.util.List;
import java.util.Optional;

/** What a coordinator knows of a job at one instant. */
record JobSnapshot(
    JobStatus status,
    List<TaskStatus> tasks,
    List<Recovery> recoveries,
    List<ResultLoss> resultLosses,
    Optional<String> takeoverWait,
    List<PushedStatistics> pushedStatistics) {
  static Optional<JobSnapshot> captureJob(Coordinator coordinator, String name) {
    return Optional.ofNullable(coordinator.getQueries().findJob(name))
        .map(
            status ->
                new JobSnapshot(
                    status,
                    coordinator.getQueries().listTasks(name),
                    coordinator.getQueries().listRecoveries(name),
                    RepairPlanner.listResultLosses(
                        status.topology(), coordinator.getQueries().listFailures(name)),
                    coordinator.getQueries().describeTakeoverWait(),
                    coordinator.getQueries().listPushedStatistics()));
  }

  JobTopology getTopology() {
    return status.topology();
  }
}
