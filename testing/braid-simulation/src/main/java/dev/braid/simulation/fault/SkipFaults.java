package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.JobState;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.runtime.SeededRandom;
import java.util.List;

/**
 * Restarts tasks at the steps of a skip: the halt, the known head, the saved head and the repair.
 */
public final class SkipFaults {
  private static final long POLL_INTERVAL_NANOS = 50 * MILLISECOND;
  private static final int MAX_FAULT_COUNT = 4;

  private final Simulation simulation;
  private final SeededRandom random;
  private List<InputLoss> lastLosses = List.of();
  private int faultCount;

  public SkipFaults(Simulation simulation, SeededRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  /** From now on, a change of the job's stored losses may cause a restart. */
  public void startInjecting() {
    simulation.getCluster().listCoordinators().get(0).callCoordinator(this::maybeRestartTask);
    if (faultCount < MAX_FAULT_COUNT) {
      simulation.getContext().scheduler().schedule(POLL_INTERVAL_NANOS, this::startInjecting);
    }
  }

  private void maybeRestartTask(Coordinator coordinator) {
    JobState job = coordinator.getClusterState().findJob(simulation.getTopology().id());
    if (job == null || job.listInputLosses().equals(lastLosses)) {
      return;
    }
    List<InputLoss> losses = job.listInputLosses().isEmpty() ? lastLosses : job.listInputLosses();
    lastLosses = job.listInputLosses();
    TaskId task =
        random.nextBoolean()
            ? random.chooseElement(losses).task()
            : random.chooseElement(simulation.getTopology().listTasks());
    if (random.drawChance(0.4) && simulation.getTasks().findInstance(task) != null) {
      faultCount++;
      simulation.getContext().coverage().countPath("restart during a skip");
      simulation.getFaults().restartTask(task, 0);
    }
  }
}
