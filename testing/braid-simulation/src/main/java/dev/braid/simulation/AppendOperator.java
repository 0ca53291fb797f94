package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.JobPlan;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * An operator who appends aggregates to all views, once or twice. Further faults hit each phase.
 */
final class AppendOperator {
  private static final long RETRY_INTERVAL_NANOS = 700 * MILLISECOND;

  private final Simulation simulation;
  private final SimulationContext context;
  private final SeededRandom random;
  private final BooleanSupplier hasAllStages;
  private final int lastGeneration;
  private boolean injectsFaults = true;

  /** The first update waits for {@code hasAllStages}. */
  AppendOperator(Simulation simulation, BooleanSupplier hasAllStages) {
    this.simulation = simulation;
    this.context = simulation.getContext();
    this.random = context.random().split();
    this.hasAllStages = hasAllStages;
    this.lastGeneration = random.chooseInt(1, 2);
  }

  /** Returns the update that appends the next generation to the active views of {@code job}. */
  static JobUpdate createUpdate(Simulation simulation, JobTopology job) {
    JobPlan plan = simulation.getJob().compileAppendedPlan(job.plan(), getGeneration(job) + 1);
    return new JobUpdate(job, JobFiles.removeDroppedStages(plan, job.plan()), List.of(), Map.of());
  }

  private static int getGeneration(JobTopology job) {
    return job.plan().views().get(job.plan().listActiveViews().get(0)).layout().getGeneration();
  }

  void scheduleUpdates() {
    simulation.getCheckers().getScope().removeBound();
    context.scheduler().schedule(random.nextLong(4 * SECOND), this::requestUpdate);
    restartRandomTask();
  }

  /** Call it once all other faults have ended. */
  void stopFaults() {
    injectsFaults = false;
  }

  boolean isFinished() {
    return getGeneration(simulation.getTopology()) == lastGeneration;
  }

  /**
   * A request is refused during the previous one, a rescale or a cancellation, so it is repeated.
   */
  private void requestUpdate() {
    if (isFinished()) {
      return;
    }
    context.scheduler().schedule(RETRY_INTERVAL_NANOS, this::requestUpdate);
    JobTopology job = simulation.getTopology();
    JobPlan whole = simulation.getPlan();
    if (!hasAllStages.getAsBoolean()
        || job.plan().views().size() < whole.views().size()
        || job.plan().sinks().size() < whole.sinks().size()) {
      return;
    }
    JobUpdate update = createUpdate(simulation, job);
    Callback<JobTopology> callback =
        Callback.of(
            stored -> context.trace().recordEvent("operator", "aggregates appended"),
            failure ->
                context.trace().recordEvent("operator", "append failed: " + failure.getMessage()));
    random
        .chooseElement(simulation.getCluster().listCoordinators())
        .callCoordinator(coordinator -> coordinator.getCommands().updateJob(update, callback));
  }

  private void restartRandomTask() {
    if (!injectsFaults) {
      return;
    }
    JobTopology job = simulation.getTopology();
    TaskId task = random.chooseElement(job.listTasks());
    if (!job.listIncompleteSwitches().isEmpty()
        && simulation.getTasks().findInstance(task) != null) {
      boolean isPreparing = job.listIncompleteSwitches().get(0).isPreparing();
      context
          .coverage()
          .countPath(
              isPreparing ? "restart before a new layout" : "restart during an aggregate switch");
      simulation.getFaults().restartTask(task, random.chooseInt(0, 0, 700) * MILLISECOND);
    }
    context
        .scheduler()
        .schedule(random.drawLogUniform(30 * MILLISECOND, 2 * SECOND), this::restartRandomTask);
  }
}
