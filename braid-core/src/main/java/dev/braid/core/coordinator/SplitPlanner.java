package dev.braid.core.coordinator;

import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.routing.KeyRouter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Replaces parents that have stopped by their children (R16). One write changes the routing and
 * starts the children as successors of the parent's epoch. See specs/rescale.pml.
 */
final class SplitPlanner {
  private final FailureDetector detector;
  private final ReportTable reports;

  SplitPlanner(FailureDetector detector, ReportTable reports) {
    this.detector = detector;
    this.reports = reports;
  }

  /** Returns the source and partial tasks that could not serve a child, sources first. */
  static List<TaskPlacement> listOutdatedSenders(JobState job) {
    Rescale rescale = Objects.requireNonNull(job.getTopology().parallelism().rescale());
    return job.listPlacements().stream()
        .filter(task -> rescale.isOutdatedSender(task.task(), task.epoch()))
        .toList();
  }

  /** Returns whether {@code task} is an unsplit parent whose other children have preloaded it. */
  boolean hasReadyChildren(JobState job, TaskId task) {
    Parallelism parallelism = job.getTopology().parallelism();
    return task.kind() == TaskKind.AGGREGATE
        && parallelism.getModulus(task) < parallelism.aggregateCount()
        && listChildren(job, task).stream().skip(1).allMatch(this::isReady);
  }

  /**
   * Returns whether the backups of {@code parent} and of its partial tasks count expired events by
   * child.
   */
  boolean hasPreparedExpiry(JobState job, TaskId parent) {
    JobTopology topology = job.getTopology();
    return !topology.sealsWindows(parent)
        || Stream.concat(Stream.of(parent), new KeyRouter(topology).listCandidates(parent).stream())
            .map(task -> reports.findReport(job.getPlacement(task)))
            .allMatch(
                report ->
                    report != null
                        && report.preparedOwnerCount() == topology.parallelism().aggregateCount());
  }

  /**
   * Splits each parent to which {@code draft} gives a next epoch after a handover. No worker knows
   * of that epoch yet, so it can be the first child's. Any other parent restarts as it is.
   *
   * @param stored the job in {@code state}, which is the base of {@code draft}
   */
  void splitStoppedParents(StateDraft draft, ClusterState state, JobState stored) {
    List<TaskId> stoppedParents =
        reports.listEndReports(state).stream()
            .filter(report -> report.jobId() == stored.getId())
            .filter(report -> report.epoch() == stored.getEpoch(report.task()))
            .map(TaskReport::task)
            .filter(task -> stored.getPlacement(task).isHandingOver())
            .toList();
    JobState job = stoppedParents.isEmpty() ? null : draft.getState().findJob(stored.getId());
    if (job == null || !RescalePlanner.isRescaling(job) || !listOutdatedSenders(job).isEmpty()) {
      return;
    }
    Map<TaskId, Integer> firstChildEpochs = new LinkedHashMap<>();
    for (TaskId parent : stoppedParents) {
      if (job.getEpoch(parent) > stored.getEpoch(parent)
          && hasReadyChildren(job, parent)
          && hasPreparedExpiry(stored, parent)) {
        firstChildEpochs.put(parent, startChildren(draft, job, parent));
      }
    }
    if (!firstChildEpochs.isEmpty()) {
      JobTopology topology = job.getTopology();
      Parallelism parallelism = topology.parallelism();
      Rescale rescale =
          Objects.requireNonNull(parallelism.rescale())
              .withSplits(firstChildEpochs, topology.repairs());
      draft.putJob(
          JobDefinition.of(
              topology.withParallelism(
                  parallelism.withRescale(parallelism.aggregateCount(), rescale)),
              JobDefinition.Phase.RUNNING));
    }
  }

  /**
   * Returns the children's epoch, which is above that of every object of the parent. An epoch that
   * has only preloaded needs no fence, but each child needs the parent's (R6).
   */
  private static int startChildren(StateDraft draft, JobState job, TaskId parent) {
    List<TaskPlacement> children = listChildren(job, parent);
    TaskPlacement first = children.get(0);
    int epoch =
        children.stream()
            .skip(1)
            .mapToInt(child -> child.epoch() + 1)
            .reduce(first.epoch(), Math::max);
    for (TaskPlacement child : children) {
      draft.putTask(
          new TaskPlacement(
              child.jobId(),
              child.task(),
              epoch,
              child.session(),
              child.loop(),
              Stream.concat(first.unfencedSessions().stream(), child.unfencedSessions().stream())
                  .distinct()
                  .toList(),
              /* successor= */ null,
              child.crash(),
              first.checkpoints()));
    }
    return epoch;
  }

  private static List<TaskPlacement> listChildren(JobState job, TaskId parent) {
    Parallelism parallelism = job.getTopology().parallelism();
    int parentCount = Objects.requireNonNull(parallelism.rescale()).parentCount();
    return IntStream.iterate(
            parent.index(),
            index -> index < parallelism.aggregateCount(),
            index -> index + parentCount)
        .mapToObj(index -> job.getPlacement(new TaskId(TaskKind.AGGREGATE, parent.stage(), index)))
        .toList();
  }

  private boolean isReady(TaskPlacement child) {
    TaskReport report = reports.findReport(child);
    return report != null
        && report.state() == TaskState.CATCHING_UP
        && !child.isHandingOver()
        && (detector.isHealthy(child.session()) || detector.isHealthyAtPeer(child.session()));
  }
}
