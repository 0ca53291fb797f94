package dev.braid.core.coordinator;

import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.routing.KeyRouter;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Restarts in place the owners whose view has gained a sink. An owner waits only for its sources
 * and its partial tasks, without which its next epoch could not pass the barrier (R7, P3).
 */
final class AddedSinkPlanner {
  private static final int MAX_RESTARTING_OWNER_COUNT = 64;

  private final FailureDetector detector;
  private final ReportTable reports;

  AddedSinkPlanner(FailureDetector detector, ReportTable reports) {
    this.detector = detector;
    this.reports = reports;
  }

  void planHandovers(StateDraft draft, List<JobState> jobs) {
    ClusterState state = draft.getState();
    // A task that moves, or whose worker is draining, gets its next epoch elsewhere.
    List<TaskPlacement> requests =
        reports.listHandoverRequests(state).stream()
            .filter(owner -> !owner.isMoving())
            .filter(
                owner -> !Objects.requireNonNull(state.findSession(owner.session())).isDraining())
            .toList();
    for (JobState job : jobs) {
      List<TaskPlacement> owners =
          requests.stream().filter(owner -> owner.jobId() == job.getId()).toList();
      if (!owners.isEmpty()) {
        startHandovers(draft, job, owners);
      }
    }
  }

  private void startHandovers(StateDraft draft, JobState job, List<TaskPlacement> owners) {
    Predicate<TaskPlacement> canPassBarrier = createBarrierTest(job);
    long restartingCount =
        job.listPlacements().stream()
            .filter(this::isRestartingOwner)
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

  private Predicate<TaskPlacement> createBarrierTest(JobState job) {
    JobTopology topology = job.getTopology();
    KeyRouter router = new KeyRouter(topology);
    Set<TaskId> unavailableTasks =
        job.listPlacements().stream()
            .filter(placement -> !isAvailable(placement))
            .map(TaskPlacement::task)
            .collect(Collectors.toSet());
    Set<Integer> unavailableGroups =
        unavailableTasks.stream()
            .filter(task -> task.kind() == TaskKind.SOURCE)
            .map(TaskId::stage)
            .collect(Collectors.toSet());
    return owner ->
        !unavailableGroups.contains(topology.findGroup(owner.task().stage()))
            && router.listCandidates(owner.task()).stream().noneMatch(unavailableTasks::contains);
  }

  private boolean isAvailable(TaskPlacement placement) {
    TaskReport report = reports.findReport(placement);
    return report != null
        && report.state().isPublishing()
        && !placement.isHandingOver()
        && detector.isHealthy(placement.session());
  }

  private boolean isRestartingOwner(TaskPlacement placement) {
    TaskReport report = reports.findReport(placement);
    boolean isSuspended =
        report != null && (report.state() == TaskState.HELD || report.state() == TaskState.FAILED);
    return placement.task().kind() == TaskKind.AGGREGATE && !isSuspended && !isAvailable(placement);
  }
}
