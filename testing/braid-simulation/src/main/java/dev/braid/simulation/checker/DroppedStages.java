package dev.braid.simulation.checker;

import dev.braid.core.plan.JobPlan;
import java.util.BitSet;
import java.util.Collection;

/**
 * The views and sinks that the operator has asked to drop. Their rows must stay correct, but need
 * not become complete.
 */
public final class DroppedStages {
  private final BitSet views = new BitSet();
  private final BitSet sinks = new BitSet();

  public void addStages(Collection<Integer> viewIndexes, Collection<Integer> sinkIndexes) {
    viewIndexes.forEach(views::set);
    sinkIndexes.forEach(sinks::set);
  }

  /** Starts with the stages that {@code plan} has dropped. */
  public void addStagesOf(JobPlan plan) {
    for (int view = 0; view < plan.views().size(); view++) {
      views.set(view, plan.views().get(view).isDropped());
    }
    for (int sink = 0; sink < plan.sinks().size(); sink++) {
      sinks.set(sink, plan.sinks().get(sink).isDropped());
    }
  }

  public boolean hasView(int view) {
    return views.get(view);
  }

  public boolean hasSink(int sink) {
    return sinks.get(sink);
  }
}
