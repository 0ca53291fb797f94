package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.JobPlan;
import dev.braid.simulation.checker.DroppedStages;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** An operator who drops random views and sinks, in one or two updates. */
final class DropOperator {
  private static final long RETRY_INTERVAL_NANOS = 700 * MILLISECOND;

  private final Simulation simulation;
  private final SimulationContext context;
  private final SeededRandom random;
  private final BooleanSupplier hasAllStages;
  private int remainingUpdateCount;
  private boolean isRequested;

  /** The first update waits for {@code hasAllStages}. */
  DropOperator(Simulation simulation, BooleanSupplier hasAllStages) {
    this.simulation = simulation;
    this.context = simulation.getContext();
    this.random = context.random().split();
    this.hasAllStages = hasAllStages;
    this.remainingUpdateCount = random.chooseInt(1, 1, 2);
  }

  /** Declares the drops to the checkers, and returns the update that performs all declared ones. */
  static JobUpdate createUpdate(
      Simulation simulation, JobTopology job, List<Integer> views, List<Integer> sinks) {
    JobPlan plan = job.plan();
    DroppedStages dropped = simulation.getCheckers().getDroppedStages();
    dropped.addStages(views, sinks);
    dropped.addStages(
        List.of(),
        IntStream.range(0, plan.sinks().size())
            .filter(sink -> dropped.hasView(plan.sinks().get(sink).view()))
            .boxed()
            .toList());
    JobPlan file =
        JobFiles.selectStages(plan, view -> !dropped.hasView(view), sink -> !dropped.hasSink(sink));
    return new JobUpdate(job, file, List.of(), Map.of()).withAllowedDrop();
  }

  void scheduleDrops() {
    context.scheduler().schedule(random.nextLong(6 * SECOND), this::requestDrop);
  }

  /** Returns false if a truncation has been stored, which may refuse the update for good. */
  boolean mayProgress() {
    return simulation.getCluster().listCoordinators().stream()
        .flatMap(coordinator -> coordinator.getClusterState().getJobs().stream())
        .flatMap(job -> job.listInputLosses().stream())
        .noneMatch(loss -> loss.diagnosis().isTruncation());
  }

  boolean isFinished() {
    return remainingUpdateCount == 0;
  }

  /** A request is refused during a rescale or a cancellation, so it is repeated. */
  private void requestDrop() {
    if (isFinished()) {
      return;
    }
    context.scheduler().schedule(RETRY_INTERVAL_NANOS, this::requestDrop);
    JobTopology job = simulation.getTopology();
    JobPlan whole = simulation.getPlan();
    if (!hasAllStages.getAsBoolean()
        || job.plan().views().size() < whole.views().size()
        || job.plan().sinks().size() < whole.sinks().size()) {
      return;
    }
    JobUpdate update =
        isRequested ? createUpdate(simulation, job, List.of(), List.of()) : drawUpdate(job);
    isRequested = true;
    int updateNumber = remainingUpdateCount;
    Callback<JobTopology> callback =
        Callback.of(
            stored -> handleUpdate(updateNumber, stored),
            failure ->
                context.trace().recordEvent("operator", "drop failed: " + failure.getMessage()));
    random
        .chooseElement(simulation.getCluster().listCoordinators())
        .callCoordinator(coordinator -> coordinator.getCommands().updateJob(update, callback));
  }

  private JobUpdate drawUpdate(JobTopology job) {
    DroppedStages dropped = simulation.getCheckers().getDroppedStages();
    List<Integer> views =
        job.plan().listActiveViews().stream().filter(view -> !dropped.hasView(view)).toList();
    List<Integer> sinks = job.plan().listActiveSinks();
    if (views.size() > 1 && random.drawChance(0.7)) {
      return createUpdate(simulation, job, List.of(random.chooseElement(views)), List.of());
    }
    return createUpdate(
        simulation,
        job,
        List.of(),
        sinks.isEmpty() ? List.of() : List.of(random.chooseElement(sinks)));
  }

  private void handleUpdate(int updateNumber, JobTopology job) {
    if (updateNumber != remainingUpdateCount) {
      return;
    }
    remainingUpdateCount--;
    isRequested = false;
    JobPlan plan = job.plan();
    context.trace().recordEvent("operator", "drop stored");
    context.coverage().countPath("view dropped", plan.views().size() - plan.countActiveViews());
    context
        .coverage()
        .countPath("sink dropped", plan.sinks().size() - plan.listActiveSinks().size());
    context.coverage().countPath("first sources dropped", job.findPrimaryGroup());
  }
}
