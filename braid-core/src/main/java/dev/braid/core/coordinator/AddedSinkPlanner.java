package dev.braid.core.coordinator;

import dev.braid.core.coordinator.TaskDependencies.Availability;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * Restarts in place the owners whose view has gained a sink, and the owners and partial tasks whose
 * view has gained aggregates. An owner waits only for its sources and its partial tasks, without
 * which its next epoch could not pass the barrier (R7, P3).
 */
final class AddedSinkPlanner {
  private static final int MAX_RESTARTING_OWNER_COUNT = 64;

  private final ReportTable reports;

  AddedSinkPlanner(ReportTable reports) {
    this.reports = reports;
  }

  void planHandovers(StateDraft draft, List<JobState> jobs, TaskDependencies dependencies) {
    ClusterState state = draft.getState();
    // A task that moves, or whose worker is draining, gets its next epoch elsewhere. In a
    // shutdown all workers are draining, so it restarts in place.
    List<TaskPlacement> requests =
        reports.listHandoverRequests(state).stream()
            .filter(owner -> !owner.isMoving())
            .filter(
                owner ->
                    !Objects.requireNonNull(state.findSession(owner.session())).isDraining()
                        || !state.canPlaceTasks())
            .toList();
    for (JobState job : jobs) {
      List<TaskPlacement> owners =
          requests.stream()
              .filter(owner -> owner.jobId() == job.getId())
              .filter(owner -> !job.getTopology().isDropped(owner.task()))
              .toList();
      if (!owners.isEmpty()) {
        startHandovers(draft, job, owners, dependencies);
      }
    }
  }

  private static void startHandovers(
      StateDraft draft, JobState job, List<TaskPlacement> owners, TaskDependencies dependencies) {
    Predicate<TaskPlacement> canPassBarrier =
        owner -> dependencies.findWorstDependency(owner) == Availability.AVAILABLE;
    long restartingCount =
        job.listPlacements().stream()
            .filter(task -> task.task().kind() == TaskKind.AGGREGATE)
            .filter(owner -> !job.getTopology().parallelism().awaitsSplit(owner.task()))
            .filter(owner -> dependencies.getAvailability(owner) == Availability.PENDING)
            .filter(canPassBarrier)
            .count();
    owners.stream()
        .filter(canPassBarrier)
        .limit(Math.max(0, MAX_RESTARTING_OWNER_COUNT - restartingCount))
        .map(
            owner ->
                owner.withSuccessor(
                    new Successor(owner.session(), owner.loop(), Successor.Phase.HANDOVER)))
        .forEach(draft::putTask);
  }
}
