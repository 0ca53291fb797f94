package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.coordinator.TaskDependencies.Availability;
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
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.routing.KeyRouter;
import dev.braid.state.object.ObjectStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes each rescale through its steps (R16): it restarts the source and partial tasks, asks the
 * parents to hand over, which lets {@link SplitPlanner} split them, and deletes their objects once
 * the children are independent. Any coordinator can continue from the stored state.
 */
final class RescalePlanner {
  /** An evaluation visits every task. */
  private static final long EVALUATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A batch of handovers waits this long for the tasks that are restarting. */
  private static final long BATCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_BATCH_SIZE = 64;

  /** A batch has at most this fraction of the job's senders or parents, or else one. */
  private static final int BATCH_DIVISOR = 4;

  /** What this coordinator has seen of one rescale. */
  private static final class Progress {
    final int aggregateCount;

    /**
     * A child stays independent through restarts, because it restores nothing before its backup.
     */
    final Set<TaskId> independentChildren = new HashSet<>();

    long batchDeadlineNanos = Clock.NEVER;
    @Nullable PrefixDeletion deletion;

    Progress(int aggregateCount) {
      this.aggregateCount = aggregateCount;
    }
  }

  private final Clock clock;
  private final ObjectStore store;
  private final FailureDetector detector;
  private final ReportTable reports;
  private final IntPredicate isExiting;
  private final SplitPlanner splits;
  private final Map<Integer, Progress> progressByJobId = new HashMap<>();
  private long nextEvaluationNanos = Long.MIN_VALUE;

  RescalePlanner(
      Clock clock,
      ObjectStore store,
      FailureDetector detector,
      ReportTable reports,
      IntPredicate isExiting) {
    this.clock = clock;
    this.store = store;
    this.detector = detector;
    this.reports = reports;
    this.isExiting = isExiting;
    splits = new SplitPlanner(detector, reports);
  }

  /** Must follow {@link TaskPlanner#editDraft}. Only the first writer begins a step. */
  void editDraft(StateDraft draft, ClusterState state, boolean isFirstWriter) {
    List<JobState> jobs = state.getJobs().stream().filter(RescalePlanner::isRescaling).toList();
    progressByJobId.keySet().retainAll(jobs.stream().map(JobState::getId).toList());
    jobs.forEach(job -> splits.splitStoppedParents(draft, state, job));
    if (jobs.isEmpty()
        || !isFirstWriter
        || !draft.isEmpty()
        || !detector.hasObservedAllWorkers()
        || clock.getNanos() < nextEvaluationNanos) {
      return;
    }
    for (JobState job : jobs) {
      advanceRescale(draft, state, job);
    }
    // A round may discard its draft, so only an evaluation without a result is followed by a pause.
    if (draft.isEmpty()) {
      nextEvaluationNanos = clock.getNanos() + EVALUATION_INTERVAL_NANOS;
    }
  }

  /** A stop's outcome covers only the tasks that it has seen, so a rescale pauses during a stop. */
  static boolean isRescaling(JobState job) {
    return job.getTopology().parallelism().rescale() != null
        && !job.getTopology().awaitsStart()
        && job.isReadingInput()
        && job.getDefinition().stop() == null;
  }

  private void advanceRescale(StateDraft draft, ClusterState state, JobState job) {
    JobTopology topology = job.getTopology();
    Parallelism parallelism = topology.parallelism();
    Rescale rescale = Objects.requireNonNull(parallelism.rescale());
    Progress progress =
        progressByJobId.compute(
            job.getId(),
            (id, known) ->
                known != null && known.aggregateCount == parallelism.aggregateCount()
                    ? known
                    : new Progress(parallelism.aggregateCount()));
    if (rescale.areChildrenIndependent()) {
      if (pollDeletion(topology, progress)) {
        storeRescale(draft, topology, null);
      }
    } else if (pollIndependence(job, progress)) {
      storeRescale(draft, topology, rescale.withIndependentChildren());
    } else {
      requestHandovers(draft, state, job, progress);
    }
  }

  private boolean pollIndependence(JobState job, Progress progress) {
    JobTopology topology = job.getTopology();
    Rescale rescale = Objects.requireNonNull(topology.parallelism().rescale());
    for (TaskPlacement task : job.listPlacements()) {
      TaskReport report = reports.findReport(task);
      if (task.task().kind() == TaskKind.AGGREGATE
          && rescale.isSplit(task.task())
          && report != null
          && report.preparedOwnerCount() == progress.aggregateCount) {
        progress.independentChildren.add(task.task());
      }
    }
    return progress.independentChildren.size()
        == topology.plan().countActiveViews() * progress.aggregateCount;
  }

  private boolean pollDeletion(JobTopology topology, Progress progress) {
    if (progress.deletion == null) {
      JobTopology parentJob = topology.deriveParentJob();
      progress.deletion =
          new PrefixDeletion(
              store,
              clock,
              parentJob.listTasks().stream()
                  .filter(task -> task.kind() == TaskKind.AGGREGATE)
                  .flatMap(
                      task ->
                          Stream.of(
                              parentJob.getStoragePrefix(task), parentJob.getBackupPrefix(task)))
                  .toList());
    }
    return progress.deletion.pollCompletion();
  }

  private static void storeRescale(
      StateDraft draft, JobTopology topology, @Nullable Rescale rescale) {
    Parallelism parallelism = topology.parallelism();
    draft.putJob(
        JobDefinition.of(
            topology.withParallelism(
                parallelism.withRescale(parallelism.aggregateCount(), rescale)),
            JobDefinition.Phase.RUNNING));
  }

  private void requestHandovers(
      StateDraft draft, ClusterState state, JobState job, Progress progress) {
    TaskDependencies dependencies = new TaskDependencies(state, detector, reports, isExiting);
    if (hasRestartingTask(job, dependencies)) {
      progress.batchDeadlineNanos =
          Math.min(progress.batchDeadlineNanos, clock.getNanos() + BATCH_TIMEOUT_NANOS);
      if (clock.getNanos() < progress.batchDeadlineNanos) {
        return;
      }
    }
    progress.batchDeadlineNanos = Clock.NEVER;
    JobTopology topology = job.getTopology();
    Rescale rescale = Objects.requireNonNull(topology.parallelism().rescale());
    List<TaskPlacement> senders = SplitPlanner.listOutdatedSenders(job);
    int taskCount =
        senders.isEmpty()
            ? topology.plan().countActiveViews() * rescale.parentCount()
            : rescale.firstEpochs().size();
    (senders.isEmpty() ? streamReadyParents(job) : selectSenders(senders))
        .filter(task -> !task.isMoving() && dependencies.canRestart(task))
        // A task whose worker is draining gets its next epoch elsewhere.
        .filter(task -> !Objects.requireNonNull(state.findSession(task.session())).isDraining())
        .limit(Math.max(1, Math.min(MAX_BATCH_SIZE, taskCount / BATCH_DIVISOR)))
        .map(
            task ->
                task.withSuccessor(
                    new Successor(task.session(), task.loop(), Successor.Phase.HANDOVER)))
        .forEach(draft::putTask);
  }

  /** A partial task's next epoch waits for the sources, so the two kinds share no batch. */
  private static Stream<TaskPlacement> selectSenders(List<TaskPlacement> senders) {
    return senders.stream().filter(task -> task.task().kind() == senders.get(0).task().kind());
  }

  /** Parents that feed the same sink tasks are adjacent, because each split restarts those. */
  private Stream<TaskPlacement> streamReadyParents(JobState job) {
    JobTopology topology = job.getTopology();
    KeyRouter parentRouter = new KeyRouter(topology.deriveParentJob());
    int[] groupCountsByView =
        IntStream.range(0, topology.plan().views().size()).map(view -> 1).toArray();
    for (int sink : topology.plan().listActiveSinks()) {
      groupCountsByView[topology.plan().sinks().get(sink).view()] =
          parentRouter.countOwnerGroups(sink);
    }
    return job.listPlacements().stream()
        .filter(
            task ->
                splits.hasReadyChildren(job, task.task())
                    && splits.hasPreparedExpiry(job, task.task()))
        .sorted(
            Comparator.comparingInt((TaskPlacement task) -> task.task().stage())
                .thenComparingInt(
                    task -> task.task().index() % groupCountsByView[task.task().stage()]));
  }

  private boolean hasRestartingTask(JobState job, TaskDependencies dependencies) {
    for (TaskPlacement task : job.listPlacements()) {
      TaskReport report = reports.findReport(task);
      if (!job.getTopology().parallelism().awaitsSplit(task.task())
          && (dependencies.getAvailability(task) == Availability.PENDING
              || (report != null && report.state() == TaskState.LAGGING))) {
        return true;
      }
    }
    return false;
  }
}
