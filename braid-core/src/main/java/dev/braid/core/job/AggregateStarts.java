package dev.braid.core.job;

import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link AggregateSwitch}es of one group of views, as they apply to one partition.
 *
 * @param awaitsProposal whether the source has to propose an offset for the last switches
 */
public record AggregateStarts(
    List<AggregateSwitch> switches, int sourceIndex, boolean awaitsProposal) {
  static final AggregateStarts NONE = new AggregateStarts(List.of(), 0, false);

  /** {@code topology} is that of {@linkplain JobTopology#selectGroup one group}. */
  public static AggregateStarts of(JobTopology topology, int sourceIndex) {
    List<AggregateSwitch> switches = topology.ruleSwitches().aggregateSwitches();
    return switches.isEmpty()
        ? NONE
        : new AggregateStarts(
            switches,
            sourceIndex,
            switches.stream()
                .anyMatch(
                    each ->
                        each.awaitsProposal(sourceIndex)
                            && !topology.plan().views().get(each.view()).isDropped()));
  }

  /** Returns a number that is equal for two offsets only if {@link #selectPlan} is. */
  public int countReachedSwitches(long offset) {
    int reachedCount = 0;
    for (AggregateSwitch each : switches) {
      reachedCount += each.getOffset(sourceIndex) <= offset ? 1 : 0;
    }
    return reachedCount;
  }

  /** Returns the first offset after {@code offset} that may have another plan. */
  long findNextSwitch(long offset) {
    long nextOffset = Long.MAX_VALUE;
    for (AggregateSwitch each : switches) {
      long switchOffset = each.getOffset(sourceIndex);
      nextOffset = switchOffset > offset ? Math.min(nextOffset, switchOffset) : nextOffset;
    }
    return nextOffset;
  }

  /**
   * Returns {@code plan} without the aggregates and source columns that begin after {@code offset},
   * so that they can neither count nor reject that record. All rows keep their whole layouts.
   */
  public JobPlan selectPlan(JobPlan plan, long offset) {
    if (countReachedSwitches(offset) == switches.size()) {
      return plan;
    }
    List<ViewPlan> views = new ArrayList<>(plan.views());
    int columnCount = switches.get(0).previousColumnCount();
    for (AggregateSwitch each : switches) {
      if (each.getOffset(sourceIndex) <= offset) {
        columnCount = Math.max(columnCount, each.columnCount());
      } else {
        views.set(each.view(), views.get(each.view()).selectAggregates(each.generation() - 1));
      }
    }
    return new JobPlan(
        plan.source().withColumns(plan.source().columns().subList(0, columnCount)),
        views,
        plan.sinks(),
        plan.checkedViews());
  }
}
