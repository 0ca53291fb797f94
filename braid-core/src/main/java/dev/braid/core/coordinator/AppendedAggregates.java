package dev.braid.core.coordinator;

import dev.braid.core.job.AggregateSwitch;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.ViewGroup;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;

/** The part of an update that gives appended aggregates their switches and their source columns. */
final class AppendedAggregates {
  private AppendedAggregates() {}

  /**
   * Returns {@code changed} with a switch for each view that has more generations than in {@code
   * stored}.
   *
   * @param source that of the update's file
   * @throws OperationException if the job cannot take such a change now
   */
  static JobTopology addSwitches(JobTopology stored, JobTopology changed, SourcePlan source) {
    List<Integer> views =
        stored.plan().listActiveViews().stream()
            .filter(
                view ->
                    changed.plan().views().get(view).layout().getGeneration()
                        > stored.plan().views().get(view).layout().getGeneration())
            .toList();
    if (views.isEmpty()) {
      return changed;
    }
    checkJob(stored);
    JobTopology job = changed;
    for (int view : views) {
      job = adoptColumns(job, view, source.columns());
    }
    List<AggregateSwitch> switches = new ArrayList<>(job.ruleSwitches().aggregateSwitches());
    for (int view : views) {
      int group = job.findGroup(view);
      switches.add(
          new AggregateSwitch(
              view,
              job.plan().views().get(view).layout().getGeneration(),
              stored.getGroup(group).source().columns().size(),
              job.getGroup(group).source().columns().size(),
              List.of(),
              0));
    }
    return job.withRuleSwitches(job.ruleSwitches().withAggregateSwitches(switches));
  }

  private static void checkJob(JobTopology job) {
    RescaleOperation.checkNoRescale(job, "gain aggregates");
    if (job.awaitsStart()) {
      throw createRefusal(job, "it has not started yet");
    }
    if (!job.listIncompleteSwitches().isEmpty()) {
      throw createRefusal(job, "those of its previous update have not started yet");
    }
    if (job.ruleSwitches().offsets().entrySet().stream()
        .anyMatch(
            entry ->
                entry.getValue() == PartitionRules.PENDING_OFFSET
                    && !job.isDropped(TaskId.unpack(entry.getKey())))) {
      throw createRefusal(job, "its sources have not switched to the current input rules yet");
    }
  }

  /** Gives the view's sources all {@code columns} of the file if it reads one that they lack. */
  private static JobTopology adoptColumns(JobTopology job, int view, List<SourceColumn> columns) {
    int group = job.findGroup(view);
    SourcePlan source = job.getGroup(group).source();
    int columnCount = source.columns().size();
    ViewPlan plan = job.plan().views().get(view);
    if (plan.listRecordExpressions().stream()
        .noneMatch(
            expression ->
                Expression.containsPart(
                    expression,
                    part ->
                        part instanceof Expression.ColumnReference column
                            && column.index() >= columnCount))) {
      return job;
    }
    // The earlier rules of all records depend on the types of the source's columns.
    if (!job.selectGroup(group).plan().selectRules(InputRules.V2).isAtLeast(InputRules.V4)) {
      throw createRefusal(
          job,
          "view '%s' is from a release before 0.5.0, so it cannot read new source columns"
              .formatted(plan.name()));
    }
    // PlanChange compares the stored columns with those of the file.
    List<SourceColumn> extended = new ArrayList<>(source.columns());
    extended.addAll(columns.subList(columnCount, columns.size()));
    return withSource(job, group, source.withColumns(extended));
  }

  private static JobTopology withSource(JobTopology job, int group, SourcePlan source) {
    JobPlan plan = job.plan();
    if (group == 0) {
      return job.withPlan(
          new JobPlan(source, plan.views(), plan.sinks()).withRankings(plan.rankings()));
    }
    List<ViewGroup> groups = new ArrayList<>(job.addedGroups());
    groups.set(group - 1, groups.get(group - 1).withSource(source));
    return job.withStages(plan, job.input().startOffsets(), job.results(), List.copyOf(groups));
  }

  private static OperationException createRefusal(JobTopology job, String cause) {
    return new OperationException(
        OperationException.Reason.CONFLICT,
        "job '%s' cannot gain aggregates: %s".formatted(job.name(), cause));
  }
}
