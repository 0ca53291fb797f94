package dev.braid.simulation;

import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.ViewPlan;
import java.util.List;
import java.util.function.IntPredicate;

/** Derives the plans of the files that an operator submits for a stored job. */
public final class JobFiles {
  private JobFiles() {}

  /** Returns {@code plan} without the stages that {@code stored} has dropped. */
  public static JobPlan removeDroppedStages(JobPlan plan, JobPlan stored) {
    return selectStages(
        plan,
        view -> !stored.views().get(view).isDropped(),
        sink -> !stored.sinks().get(sink).isDropped());
  }

  static JobPlan selectStages(JobPlan plan, IntPredicate keepsView, IntPredicate keepsSink) {
    List<ViewPlan> views =
        plan.listActiveViews().stream().filter(keepsView::test).map(plan.views()::get).toList();
    List<SinkPlan> sinks =
        plan.listActiveSinks().stream()
            .filter(keepsSink::test)
            .map(plan.sinks()::get)
            .map(sink -> sink.withView(views.indexOf(plan.views().get(sink.view())), false))
            .toList();
    return new JobPlan(plan.source(), views, sinks).withRankings(plan.rankings());
  }
}
