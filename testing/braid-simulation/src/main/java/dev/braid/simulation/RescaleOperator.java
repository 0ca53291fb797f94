package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.base.runtime.Callback;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.List;

/** An operator who rescales the job once or twice. Further faults hit the tasks at each split. */
final class RescaleOperator {
  private static final long RETRY_INTERVAL_NANOS = 700 * MILLISECOND;

  private final Simulation simulation;
  private final SimulationContext context;
  private final SeededRandom random;
  private final int firstCount;
  private final int lastCount;
  private boolean injectsFaults = true;

  RescaleOperator(Simulation simulation) {
    this.simulation = simulation;
    this.context = simulation.getContext();
    this.random = context.random().split();
    firstCount =
        simulation.getTopology().parallelism().aggregateCount() * random.chooseInt(2, 2, 3);
    lastCount = firstCount * random.chooseInt(1, 1, 2);
  }

  void scheduleRescales() {
    simulation.getCheckers().getScope().removeBound();
    context.scheduler().schedule(random.nextLong(6 * SECOND), this::requestRescale);
    awaitHandover();
  }

  /** Call it once all other faults have ended. */
  void stopFaults() {
    injectsFaults = false;
  }

  boolean hasRequestedAll() {
    return simulation.getTopology().parallelism().aggregateCount() == lastCount;
  }

  /** A request is refused during the previous rescale or a cancellation, so it is repeated. */
  private void requestRescale() {
    if (hasRequestedAll()) {
      return;
    }
    JobTopology job = simulation.getTopology();
    int count = job.parallelism().aggregateCount() < firstCount ? firstCount : lastCount;
    Callback<JobTopology> callback =
        Callback.of(
            stored -> context.trace().recordEvent("operator", "rescale to " + count + " stored"),
            failure ->
                context.trace().recordEvent("operator", "rescale failed: " + failure.getMessage()));
    random
        .chooseElement(simulation.getCluster().listCoordinators())
        .callCoordinator(coordinator -> coordinator.getCommands().rescaleJob(job, count, callback));
    context.scheduler().schedule(RETRY_INTERVAL_NANOS, this::requestRescale);
  }

  private void awaitHandover() {
    simulation
        .getTasks()
        .addTrigger(
            report ->
                report.task().kind() == TaskKind.AGGREGATE && report.state() == TaskState.STOPPED,
            () -> {
              if (random.drawChance(0.3)) {
                context
                    .scheduler()
                    .schedule(random.drawLogUniform(MILLISECOND, SECOND), this::restartRandomTask);
              }
              context.scheduler().schedule(MILLISECOND, this::awaitHandover);
            });
  }

  /** The run's other faults have chosen their targets before the children existed. */
  private void restartRandomTask() {
    List<TaskId> tasks = simulation.getTopology().listTasks();
    TaskId task = random.chooseElement(tasks);
    if (injectsFaults
        && simulation.getTopology().parallelism().rescale() != null
        && simulation.getTasks().findInstance(task) != null) {
      context.coverage().countPath("restart during a rescale");
      simulation.getFaults().restartTask(task, random.chooseInt(0, 0, 700) * MILLISECOND);
    }
  }
}
