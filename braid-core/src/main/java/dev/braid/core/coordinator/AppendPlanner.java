package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.AggregateSwitch;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Asks the sources for the start offsets of appended aggregates, once every task that gets the
 * view's rows has an epoch with the new layout. Until then all new words are zero, and entries omit
 * them.
 */
final class AppendPlanner {
  /** An evaluation may visit every task. */
  private static final long EVALUATION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Clock clock;
  private final ReportTable reports;
  private long nextEvaluationNanos = Long.MIN_VALUE;

  AppendPlanner(Clock clock, ReportTable reports) {
    this.clock = clock;
    this.reports = reports;
  }

  void editDraft(StateDraft draft) {
    if (!draft.isEmpty() || clock.getNanos() < nextEvaluationNanos) {
      return;
    }
    for (JobState job : draft.getState().getJobs()) {
      if (job.isReadingInput()
          && job.getDefinition().stop() == null
          && !job.getTopology().awaitsStart()) {
        maybeRequestOffsets(draft, job);
      }
    }
    // A round may discard its draft, so only an evaluation without a result is followed by a pause.
    if (draft.isEmpty()) {
      nextEvaluationNanos = clock.getNanos() + EVALUATION_INTERVAL_NANOS;
    }
  }

  /** All switches of an update begin together, because one proposal of a source serves them all. */
  private void maybeRequestOffsets(StateDraft draft, JobState job) {
    JobTopology topology = job.getTopology();
    List<AggregateSwitch> preparing =
        topology.listIncompleteSwitches().stream().filter(AggregateSwitch::isPreparing).toList();
    if (preparing.isEmpty() || !preparing.stream().allMatch(each -> hasNewLayout(job, each))) {
      return;
    }
    List<AggregateSwitch> switches =
        topology.ruleSwitches().aggregateSwitches().stream()
            .map(
                each ->
                    preparing.contains(each)
                        ? each.withPendingOffsets(topology.countSources(), clock.getWallMillis())
                        : each)
            .toList();
    draft.putJob(
        JobDefinition.of(
            topology.withRuleSwitches(topology.ruleSwitches().withAggregateSwitches(switches)),
            JobDefinition.Phase.RUNNING));
  }

  /** Every later epoch of such a task has that layout too. */
  private boolean hasNewLayout(JobState job, AggregateSwitch change) {
    JobTopology topology = job.getTopology();
    return topology.listTasks().stream()
        .filter(
            task ->
                topology.getLayoutGeneration(task) > 0 && topology.findView(task) == change.view())
        .allMatch(
            task -> {
              TaskReport report = reports.findReport(job.getPlacement(task));
              return report != null && report.layoutGeneration() == change.generation();
            });
  }
}
