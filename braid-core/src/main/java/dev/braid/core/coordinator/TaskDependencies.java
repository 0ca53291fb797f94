package dev.braid.core.coordinator;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import dev.braid.core.routing.KeyRouter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells, for one round of planning, whether a task's next epoch could publish at once. A partial
 * task needs its sources, and an owner also its partial tasks (R7). Sources and sinks need no other
 * task.
 */
final class TaskDependencies {
  /** How soon a task can serve a barrier. The order is from best to worst. */
  enum Availability {
    AVAILABLE,
    /** It is recovering or moving. */
    PENDING,
    /** It is held or has failed. */
    DOWN,
    /** It is a failed source that serves no replays either. */
    NO_REPLAYS
  }

  private record SourceGroup(int jobId, int group) {}

  private final ClusterState state;
  private final FailureDetector detector;
  private final ReportTable reports;
  private final IntPredicate isExiting;
  private final Map<SourceGroup, Availability> sourceGroups = new HashMap<>();
  private final Set<Long> handoverKeys = new HashSet<>();

  TaskDependencies(
      ClusterState state, FailureDetector detector, ReportTable reports, IntPredicate isExiting) {
    this.state = state;
    this.detector = detector;
    this.reports = reports;
    this.isExiting = isExiting;
  }

  /** Returns whether the task publishes, and its next epoch would wait for no other task. */
  boolean canRestart(TaskPlacement task) {
    return awaitsSplit(task)
        || (getAvailability(task) == Availability.AVAILABLE
            && findWorstDependency(task) == Availability.AVAILABLE);
  }

  /** Such a task only preloads its parent, so its restart delays no key (R16). */
  private boolean awaitsSplit(TaskPlacement task) {
    JobState job = Objects.requireNonNull(state.findJob(task.jobId()));
    return task.isAssigned() && job.getTopology().parallelism().awaitsSplit(task.task());
  }

  /**
   * A failed task has nothing to lose, so it can always move. A blocked task of an exiting worker
   * moves too, since it would otherwise end with the process, without a checkpoint. One of a
   * draining worker moves only if its sources are available. The replay task of a source that is
   * down may be unable to serve it, and all its keys would then become unavailable.
   */
  boolean canHandOver(TaskPlacement task) {
    return hasFailed(task)
        || canRestart(task)
        || (isExiting.test(task.session()) && isBlocked(task))
        || (isDraining(task) && isBlocked(task) && findWorstSource(task) == Availability.AVAILABLE);
  }

  private boolean isDraining(TaskPlacement task) {
    WorkerSession session = state.findSession(task.session());
    return session != null && session.isDraining();
  }

  boolean hasFailed(TaskPlacement task) {
    TaskReport report = reports.findReport(task);
    return report != null && report.state() == TaskState.FAILED;
  }

  /** Returns whether the task has state, and its current epoch has not published yet. */
  boolean isRecoveringState(TaskPlacement task) {
    TaskReport report = reports.findReport(task);
    return task.task().kind() != TaskKind.SINK
        && report != null
        && (report.state() == TaskState.RESTORING || report.state() == TaskState.CATCHING_UP);
  }

  /** Returns whether the task, or one that it depends on, is down for an unknown time. */
  boolean isBlocked(TaskPlacement task) {
    return getAvailability(task).compareTo(Availability.DOWN) >= 0
        || findWorstDependency(task).compareTo(Availability.DOWN) >= 0;
  }

  /**
   * Returns whether a task gains by leaving an impaired worker. A source that is down normally
   * still serves replays, and a partial task that is down delays only split keys.
   */
  boolean canLeaveImpairedWorker(TaskPlacement task) {
    return getAvailability(task).compareTo(Availability.DOWN) < 0
        && findWorstDependency(task) != Availability.NO_REPLAYS;
  }

  /** Makes the tasks that depend on {@code task} wait for the handover that this round requests. */
  void recordHandover(TaskPlacement task) {
    handoverKeys.add(task.getKey());
    if (task.task().kind() == TaskKind.SOURCE) {
      sourceGroups.remove(new SourceGroup(task.jobId(), task.task().stage()));
    }
  }

  Availability getAvailability(TaskPlacement task) {
    TaskReport report = reports.findReport(task);
    if (report == null) {
      return Availability.PENDING;
    }
    if (report.state() == TaskState.FAILED
        && task.task().kind() == TaskKind.SOURCE
        && report.diagnosis().kind() != Diagnosis.Kind.STATE_LOST) {
      return Availability.NO_REPLAYS;
    }
    if (report.state() == TaskState.HELD || report.state() == TaskState.FAILED) {
      return Availability.DOWN;
    }
    boolean isStopping = task.isHandingOver() || handoverKeys.contains(task.getKey());
    return report.state().isPublishing()
            && !isStopping
            && (detector.isHealthy(task.session()) || detector.isHealthyAtPeer(task.session()))
        ? Availability.AVAILABLE
        : Availability.PENDING;
  }

  /** Returns the worst availability among the tasks that {@code placement} depends on. */
  Availability findWorstDependency(TaskPlacement placement) {
    Availability sources = findWorstSource(placement);
    TaskId task = placement.task();
    if (task.kind() != TaskKind.AGGREGATE) {
      return sources;
    }
    JobState job = Objects.requireNonNull(state.findJob(placement.jobId()));
    JobTopology topology = job.getTopology();
    return findWorst(job, new KeyRouter(topology).listCandidates(task).stream(), sources);
  }

  /** Returns the worst availability among the sources that {@code placement} depends on. */
  private Availability findWorstSource(TaskPlacement placement) {
    TaskId task = placement.task();
    if (task.kind() == TaskKind.SOURCE || task.kind() == TaskKind.SINK) {
      return Availability.AVAILABLE;
    }
    JobState job = Objects.requireNonNull(state.findJob(placement.jobId()));
    JobTopology topology = job.getTopology();
    return sourceGroups.computeIfAbsent(
        new SourceGroup(job.getId(), topology.findGroup(task.stage())),
        key ->
            findWorst(
                job,
                IntStream.range(0, topology.countSources())
                    .mapToObj(index -> new TaskId(TaskKind.SOURCE, key.group(), index)),
                Availability.AVAILABLE));
  }

  private Availability findWorst(JobState job, Stream<TaskId> tasks, Availability initial) {
    return tasks
        .map(task -> getAvailability(job.getPlacement(task)))
        .reduce(initial, BinaryOperator.maxBy(Comparator.naturalOrder()));
  }
}
