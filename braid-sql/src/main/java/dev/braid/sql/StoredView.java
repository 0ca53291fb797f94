package dev.braid.sql;

import dev.braid.core.function.FunctionReference;
import dev.braid.core.job.AggregateSwitch;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A view of a stored job, with the source definition that it was created under.
 *
 * @param originalColumnCount the number of columns that {@code source} has had for all records
 */
public record StoredView(ViewPlan plan, SourcePlan source, int originalColumnCount) {
  /** No update has appended a column to {@code source}. */
  public StoredView(ViewPlan plan, SourcePlan source) {
    this(plan, source, source.columns().size());
  }

  /** Pairs each of {@code views} with {@code source}, to which no update has appended a column. */
  public static List<StoredView> listViews(List<ViewPlan> views, SourcePlan source) {
    return views.stream().map(view -> new StoredView(view, source)).toList();
  }

  public static List<StoredView> listViews(JobTopology job) {
    List<StoredView> views = new ArrayList<>();
    for (int group = 0; group < job.countGroups(); group++) {
      SourcePlan source = job.getGroup(group).source();
      int columnCount = source.columns().size();
      for (AggregateSwitch each : job.ruleSwitches().aggregateSwitches()) {
        if (job.findGroup(each.view()) == group) {
          columnCount = Math.min(columnCount, each.previousColumnCount());
        }
      }
      for (ViewPlan view : job.listViews(group)) {
        views.add(new StoredView(view, source, columnCount));
      }
    }
    return views;
  }

  /** Returns whether the view calls the function {@code name} with its jar's resources hidden. */
  boolean hidesResourcesOf(String name) {
    return findDeclarations(name).anyMatch(function -> !function.exposesResources());
  }

  boolean callsFunction(String name) {
    return findDeclarations(name).findAny().isPresent();
  }

  private Stream<FunctionReference.Declaration> findDeclarations(String name) {
    return plan.listFunctions().stream()
        .map(FunctionReference::getDeclaration)
        .filter(function -> function.name().equalsIgnoreCase(name));
  }
}
