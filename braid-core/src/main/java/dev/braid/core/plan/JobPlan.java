package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.core.function.FunctionLibrary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a job computes, independent of its parallelism and placement.
 *
 * @param checkedViews get no deltas, but a record that fails in one of them is rejected for all
 *     {@code views}
 */
public record JobPlan(
    SourcePlan source,
    List<ViewPlan> views,
    List<SinkPlan> sinks,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ViewPlan> checkedViews,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<RankingPlan> rankings) {
  public JobPlan {
    checkedViews = Objects.requireNonNullElse(checkedViews, List.of());
    rankings = Objects.requireNonNullElse(rankings, List.of());
  }

  public JobPlan(
      SourcePlan source, List<ViewPlan> views, List<SinkPlan> sinks, List<ViewPlan> checkedViews) {
    this(source, views, sinks, checkedViews, List.of());
  }

  public JobPlan(SourcePlan source, List<ViewPlan> views, List<SinkPlan> sinks) {
    this(source, views, sinks, List.of());
  }

  public JobPlan withRankings(List<RankingPlan> newRankings) {
    return new JobPlan(source, views, sinks, checkedViews, List.copyOf(newRankings));
  }

  /** Returns the indexes of the views that are not dropped. */
  public List<Integer> listActiveViews() {
    return IntStream.range(0, views.size())
        .filter(view -> !views.get(view).isDropped())
        .boxed()
        .toList();
  }

  /** Returns the indexes of the sinks that are not dropped. */
  public List<Integer> listActiveSinks() {
    return IntStream.range(0, sinks.size())
        .filter(sink -> !sinks.get(sink).isDropped())
        .boxed()
        .toList();
  }

  public int countActiveViews() {
    return views.size() - Long.bitCount(computeDroppedViewMask());
  }

  /** Returns the set of the dropped views, with bit {@code i} for view {@code i}. */
  public long computeDroppedViewMask() {
    long mask = 0;
    for (int view = 0; view < views.size(); view++) {
      mask |= views.get(view).isDropped() ? 1L << view : 0;
    }
    return mask;
  }

  /** Returns whether the drop of a view or sink is in {@code phase}. */
  public boolean hasDrop(DropPhase phase) {
    return views.stream().anyMatch(view -> view.drop() == phase)
        || sinks.stream().anyMatch(sink -> sink.drop() == phase);
  }

  public boolean hasIncompleteDrop() {
    return hasDrop(DropPhase.STOPPING) || hasDrop(DropPhase.DELETING);
  }

  /** Returns the plan in which the drops of the given views and sinks have begun. */
  public JobPlan withDrops(Collection<Integer> viewIndexes, Collection<Integer> sinkIndexes) {
    List<ViewPlan> newViews = new ArrayList<>(views);
    viewIndexes.forEach(view -> newViews.set(view, views.get(view).withDrop(DropPhase.STOPPING)));
    List<SinkPlan> newSinks = new ArrayList<>(sinks);
    sinkIndexes.forEach(sink -> newSinks.set(sink, sinks.get(sink).withDrop(DropPhase.STOPPING)));
    return new JobPlan(
        source, List.copyOf(newViews), List.copyOf(newSinks), checkedViews, rankings);
  }

  /** Returns the plan in which each drop in {@code phase} is in {@code nextPhase}. */
  public JobPlan withAdvancedDrops(DropPhase phase, DropPhase nextPhase) {
    return new JobPlan(
        source,
        views.stream().map(view -> view.drop() == phase ? view.withDrop(nextPhase) : view).toList(),
        sinks.stream().map(sink -> sink.drop() == phase ? sink.withDrop(nextPhase) : sink).toList(),
        checkedViews,
        rankings);
  }

  /** Either all views of a job have DISTINCT ON, or none has. */
  public boolean deduplicates() {
    return !views.isEmpty() && views.get(0).deduplicates();
  }

  /** Returns the index of the view with this exact name, or -1. */
  public int findViewIndex(String name) {
    return views.stream().map(ViewPlan::name).toList().indexOf(name);
  }

  /**
   * Returns whether {@link InputRules#V2} can read a compact date of 14 digits as an epoch number.
   */
  public boolean misreadsCompactDates() {
    TimestampUnit unit = source.timestampUnit();
    return !prefersCompactDates()
        && appliesUnitToCompactDates()
        && unit != null
        && unit.getMillisExponent() >= 0;
  }

  /**
   * Returns whether the rules before {@link InputRules#V3_1} read "20270106" as an epoch number.
   */
  public boolean appliesUnitToCompactDates() {
    return source.timestampUnit() != null
        && !source.strictTypes()
        && source.columns().stream().anyMatch(column -> column.type() == ColumnType.TIMESTAMP)
        && !selectRules(InputRules.V2).isAtLeast(InputRules.V4);
  }

  /** Returns whether the plan has an UNNEST, whose work the rules before V5 do not limit. */
  public boolean hasUnlimitedUnnest() {
    return selectRules(InputRules.V2) == InputRules.V4
        && Stream.concat(views.stream(), checkedViews.stream())
            .anyMatch(view -> !view.unnests().isEmpty());
  }

  /** Returns whether a string such as "20270106122000" is a date in spite of a stated unit. */
  public boolean prefersCompactDates() {
    return views.stream()
        .allMatch(view -> view.languageVersion() >= ViewPlan.COMPACT_DATE_LANGUAGE_VERSION);
  }

  /** Returns the rules of a record to which the source's switch assigns {@code offsetRules}. */
  public InputRules selectRules(InputRules offsetRules) {
    InputRules viewRules =
        views.stream()
            .map(ViewPlan::selectOutputRules)
            .min(InputRules::compareTo)
            .orElse(InputRules.V4);
    return offsetRules == InputRules.V2 && viewRules.isAtLeast(InputRules.V3)
        ? viewRules
        : offsetRules;
  }

  /** Lets a plan that was read from JSON load its user-defined functions from {@code library}. */
  public void linkFunctions(FunctionLibrary library) {
    views.forEach(view -> view.linkFunctions(library));
  }
}
