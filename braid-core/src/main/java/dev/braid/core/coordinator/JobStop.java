package dev.braid.core.coordinator;

import dev.braid.core.control.StopOutcome;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.task.FinalCheckpoint;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a job's tasks are with one stop request, at one instant. A failed task has no memory left
 * to save, so with one of those the others only save what they have. See
 * journal/final-checkpoints.md.
 */
final class JobStop {
  private final JobState job;
  private final List<TaskPlacement> tasks;
  private final ReportTable reports;
  private final long requestId;
  private final boolean canPlaceTasks;
  private final BitSet viewsWithFailedSink = new BitSet();
  private final long[] sourceOffsetSumsByGroup;
  private final long[] sinkEpochSumsByView;

  /** It is null until the tasks have saved and delivered all rows. */
  private final DeletionChecks.@Nullable Result deletionCheck;

  private boolean hasLostState;

  /**
   * Unless {@code canPlaceTasks}, a task without a worker counts as failed. If the tasks are ready
   * to stop, it starts the job's check in {@code deletionChecks}.
   */
  JobStop(
      JobState job,
      ReportTable reports,
      DeletionChecks deletionChecks,
      long requestId,
      boolean canPlaceTasks) {
    this.job = job;
    // A child that awaits its split has no state.
    this.tasks =
        job.listPlacements().stream()
            .filter(task -> !job.getTopology().parallelism().awaitsSplit(task.task()))
            .toList();
    this.reports = reports;
    this.requestId = requestId;
    this.canPlaceTasks = canPlaceTasks;
    sourceOffsetSumsByGroup = new long[job.getTopology().countGroups()];
    for (TaskPlacement placement : tasks) {
      TaskId task = placement.task();
      if (task.kind() == TaskKind.SOURCE) {
        sourceOffsetSumsByGroup[task.stage()] += getProgress(placement).offsetSum();
      }
      if (task.kind() != TaskKind.SINK) {
        hasLostState |= hasFailed(placement);
      } else if (hasFailed(placement)) {
        viewsWithFailedSink.set(job.getTopology().plan().sinks().get(task.stage()).view());
      }
    }
    sinkEpochSumsByView = new long[job.getTopology().plan().views().size()];
    Arrays.setAll(sinkEpochSumsByView, job::sumSinkEpochs);
    if (computeTaskOutcome() == StopOutcome.COMPLETE) {
      deletionCheck = deletionChecks.pollResult(job, requestId);
    } else {
      deletionCheck = null;
      deletionChecks.discardCheck(job);
    }
  }

  /** Returns the outcome if the tasks stopped now. */
  StopOutcome computeOutcome() {
    if (deletionCheck == null) {
      return computeTaskOutcome();
    }
    return deletionCheck == DeletionChecks.Result.HAS_ALL_ROWS && !hasLostExpiredRows()
        ? StopOutcome.COMPLETE
        : StopOutcome.UNDELIVERED_ROWS;
  }

  /** Returns the lowest Kafka offset of each partition's sources, if all tasks have saved. */
  List<Long> listFinalOffsets() {
    if (computeOutcome() == StopOutcome.INCOMPLETE_CHECKPOINTS) {
      return List.of();
    }
    Map<Integer, Long> offsetsByPartition = new TreeMap<>();
    for (TaskPlacement task : tasks) {
      if (task.task().kind() == TaskKind.SOURCE) {
        offsetsByPartition.merge(task.task().index(), getKafkaOffset(task), Math::min);
      }
    }
    return List.copyOf(offsetsByPartition.values());
  }

  private boolean hasLostExpiredRows() {
    return !job.getTopology()
        .repairs()
        .listUnacceptedLosses(
            tasks.stream()
                .map(reports::findReport)
                .filter(Objects::nonNull)
                .flatMap(report -> report.resultLosses().stream()))
        .isEmpty();
  }

  private StopOutcome computeTaskOutcome() {
    if (hasLostState || findUnsavedTask().isPresent() || !listTrailingSources().isEmpty()) {
      return StopOutcome.INCOMPLETE_CHECKPOINTS;
    }
    // A sink may have failed because its topic has lost the rows that it had confirmed.
    return tasks.stream()
            .anyMatch(
                task ->
                    isOwnerBefore(task, FinalCheckpoint.DELIVERED)
                        || isSinkBeforeRewrite(task)
                        || (reports.findReport(task) != null && hasFailed(task)))
        ? StopOutcome.UNDELIVERED_ROWS
        : StopOutcome.COMPLETE;
  }

  /** Names what the stop waits for, or returns nothing if waiting cannot improve its outcome. */
  Optional<String> describeAwaitedStep() {
    return findUnsavedTask()
        .map(task -> "the final checkpoint of " + getName(task) + describeOtherUnsavedTasks())
        .or(
            () ->
                findAligningSource()
                    .map(task -> getName(task) + " to reach the offset of the other views"))
        .or(
            () ->
                findDeliveringOwner()
                    .map(task -> "the sinks to write the rows of " + getName(task)))
        .or(
            () ->
                findSinkBeforeRewrite().map(task -> getName(task) + " to write deleted rows again"))
        .or(
            () ->
                deletionCheck == DeletionChecks.Result.PENDING
                    ? Optional.of("the check of the result topics for deleted records")
                    : Optional.empty());
  }

  /** Returns a number that rises whenever a task advances. */
  long measureProgress() {
    return Arrays.stream(FinalCheckpoint.values())
            .mapToLong(
                stage ->
                    tasks.stream()
                        .filter(task -> getProgress(task).checkpoint().compareTo(stage) > 0)
                        .count())
            .sum()
        + (deletionCheck == DeletionChecks.Result.HAS_ALL_ROWS ? 1 : 0);
  }

  /**
   * Returns the sources that have stopped before another one of their partition. Their views need
   * input that the job has read.
   */
  private List<TaskPlacement> listTrailingSources() {
    long[] highestOffsets = new long[job.getTopology().countSources()];
    List<TaskPlacement> sources =
        tasks.stream().filter(task -> task.task().kind() == TaskKind.SOURCE).toList();
    for (TaskPlacement source : sources) {
      int partition = source.task().index();
      if (hasReadInput(source)) {
        highestOffsets[partition] = Math.max(highestOffsets[partition], getKafkaOffset(source));
      }
    }
    return sources.stream()
        .filter(source -> getKafkaOffset(source) < highestOffsets[source.task().index()])
        .toList();
  }

  private Optional<TaskPlacement> findAligningSource() {
    return hasLostState
        ? Optional.empty()
        : listTrailingSources().stream()
            .filter(
                source -> getProgress(source).checkpoint() == FinalCheckpoint.COMPLETE_WITHOUT_LAG)
            .findFirst();
  }

  /** A start offset can lie in an open transaction, where no other source can reach it. */
  private boolean hasReadInput(TaskPlacement source) {
    TaskId task = source.task();
    return getProgress(source).offsetSum()
        > job.getTopology().getGroup(task.stage()).startOffsets().get(task.index());
  }

  private long getKafkaOffset(TaskPlacement source) {
    return JobOffsets.toKafkaOffset(getProgress(source).offsetSum());
  }

  /** A sink has no state: the owners' checkpoints hold the keys that it has not confirmed (R10). */
  private Stream<TaskPlacement> streamUnsavedTasks() {
    FinalCheckpoint required = hasLostState ? FinalCheckpoint.SAVED : FinalCheckpoint.COMPLETE;
    return tasks.stream()
        .filter(task -> task.task().kind() != TaskKind.SINK && !hasFailed(task))
        .filter(
            task ->
                getProgress(task).checkpoint().compareTo(required) < 0
                    || isAheadOfSourceReports(task));
  }

  private Optional<TaskPlacement> findUnsavedTask() {
    return streamUnsavedTasks().min(Comparator.comparing(task -> getProgress(task).checkpoint()));
  }

  private String describeOtherUnsavedTasks() {
    long otherCount = streamUnsavedTasks().count() - 1;
    return otherCount > 1 ? " and " + otherCount + " other tasks" : "";
  }

  private Optional<TaskPlacement> findDeliveringOwner() {
    return hasLostState
        ? Optional.empty()
        : tasks.stream()
            .filter(
                task ->
                    isOwnerBefore(task, FinalCheckpoint.DELIVERY_BLOCKED)
                        && !viewsWithFailedSink.get(task.task().stage()))
            .findFirst();
  }

  /** Returns nothing if the stop has another shortfall, which that sink cannot correct. */
  private Optional<TaskPlacement> findSinkBeforeRewrite() {
    return hasLostState
            || !viewsWithFailedSink.isEmpty()
            || tasks.stream().anyMatch(task -> isOwnerBefore(task, FinalCheckpoint.DELIVERED))
        ? Optional.empty()
        : tasks.stream().filter(this::isSinkBeforeRewrite).findFirst();
  }

  /** A sink task restarts when it learns of a rewrite, and only then do its owners resend rows. */
  private boolean isSinkBeforeRewrite(TaskPlacement task) {
    return task.task().kind() == TaskKind.SINK
        && getProgress(task).sinkVersion() < job.getTopology().repairs().countRebuilds(task.task());
  }

  /** An owner's report can be older than its sources' last deltas, or than a sink task's epoch. */
  private boolean isOwnerBefore(TaskPlacement task, FinalCheckpoint stage) {
    if (task.task().kind() != TaskKind.AGGREGATE) {
      return false;
    }
    return getProgress(task).checkpoint().compareTo(stage) < 0
        || computeOffsetLead(task) < 0
        || getProgress(task).sinkVersion() < sinkEpochSumsByView[task.task().stage()];
  }

  /** Sources read on after a claim's acquisition, which outdates their earlier reports. */
  private boolean isAheadOfSourceReports(TaskPlacement task) {
    return !hasLostState
        && task.task().kind() == TaskKind.AGGREGATE
        && job.getDefinition().claims().stream()
            .anyMatch(claim -> !claim.requiredOffsets().isEmpty())
        && computeOffsetLead(task) > 0;
  }

  /** The sums of offsets can overflow, so only their difference has a meaning. */
  private long computeOffsetLead(TaskPlacement owner) {
    return getProgress(owner).offsetSum()
        - sourceOffsetSumsByGroup[job.getTopology().findGroup(owner.task().stage())];
  }

  private boolean hasFailed(TaskPlacement task) {
    TaskReport report = reports.findReport(task);
    return report == null
        ? !task.isAssigned() && !canPlaceTasks
        : report.state() == TaskState.FAILED;
  }

  private StopProgress getProgress(TaskPlacement task) {
    TaskReport report = reports.findReport(task);
    return report == null || report.stopProgress().requestId() < requestId
        ? StopProgress.NONE
        : report.stopProgress();
  }

  private String getName(TaskPlacement task) {
    return job.getTopology().getTaskName(task.task());
  }
}
