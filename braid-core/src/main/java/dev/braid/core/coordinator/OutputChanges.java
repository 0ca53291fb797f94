package dev.braid.core.coordinator;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.ImportedColumns;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes of an update that keep all tasks and their totals: a sink's commit interval, and
 * columns that are appended to a view.
 */
public final class OutputChanges {
  private OutputChanges() {}

  /**
   * Returns {@code job} with those changes of {@code plan}. {@link PlanChange} refuses all others.
   *
   * @throws OperationException if an appended column needs a count that an import has not supplied,
   *     or if aggregates cannot be appended now
   */
  public static JobTopology adoptOutputs(JobTopology job, JobPlan plan) {
    JobPlan stored = job.plan();
    List<ViewPlan> views = new ArrayList<>(stored.views());
    for (int index = 0; index < views.size(); index++) {
      for (ViewPlan submitted : plan.views()) {
        if (appendsColumns(views.get(index), submitted)) {
          checkImportedCounts(job, index, submitted);
          views.set(index, submitted);
        }
      }
    }
    List<SinkPlan> sinks = new ArrayList<>(stored.sinks());
    List<ResultTopic> results = new ArrayList<>(job.results());
    for (int index = 0; index < sinks.size(); index++) {
      SinkPlan sink = sinks.get(index);
      for (SinkPlan submitted : plan.sinks()) {
        if (submitted.name().equals(sink.name())) {
          sinks.set(index, sink.withCommitInterval(submitted.commitIntervalMillis()));
        }
      }
      int columnCount = stored.views().get(sink.view()).outputColumns().size();
      if (views.get(sink.view()).outputColumns().size() > columnCount) {
        results.set(index, results.get(index).withAppendedColumns(columnCount));
      }
    }
    JobTopology changed =
        job.withStages(
            new JobPlan(stored.source(), List.copyOf(views), List.copyOf(sinks))
                .withRankings(stored.rankings()),
            job.input().startOffsets(),
            List.copyOf(results),
            job.addedGroups());
    return AppendedAggregates.addSwitches(job, changed, plan.source());
  }

  static boolean haveSameOutputs(JobPlan first, JobPlan second) {
    return first.views().equals(second.views()) && first.sinks().equals(second.sinks());
  }

  private static boolean appendsColumns(ViewPlan stored, ViewPlan submitted) {
    int storedCount = stored.outputColumns().size();
    int generation = stored.layout().getGeneration();
    return submitted.outputColumns().size() > storedCount
        && submitted.layout().getGeneration() - generation <= 1
        && submitted.layout().getGeneration() >= generation
        && submitted.truncateTo(generation, storedCount).equals(stored);
  }

  private static List<OutputColumn> listImportedColumns(ViewPlan view) {
    return view.outputColumns().stream()
        .filter(column -> view.findGeneration(column) == 0)
        .toList();
  }

  /**
   * Unless a counter is a column, an import sets it only to 0 or 1, or to an estimate if it is the
   * version.
   */
  private static void checkImportedCounts(JobTopology job, int view, ViewPlan submitted) {
    if (job.origin() == null || !job.origin().importedViews().contains(view)) {
      return;
    }
    List<OutputColumn> storedColumns = listImportedColumns(job.plan().views().get(view));
    for (OutputColumn column : listImportedColumns(submitted)) {
      if (!storedColumns.contains(column)
          && !ImportedColumns.isDetermined(submitted.layout(), storedColumns, column)) {
        throw new OperationException(
            OperationException.Reason.CONFLICT,
            "column '%s' needs a COUNT that the imported rows of view '%s' did not have"
                .formatted(column.name(), submitted.name()));
      }
    }
  }
}
