package dev.braid.simulation.fault;

import dev.braid.simulation.Simulation;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.SimulationContext;

/** Does what the exit watcher of a crashed worker does. */
public final class ExitReports {
  private ExitReports() {}

  /**
   * Gives one coordinator the report after {@code delayNanos}, if {@code machine} is a dead worker.
   */
  public static void sendReport(Simulation simulation, String machine, long delayNanos) {
    SimulationContext context = simulation.getContext();
    SimulatedCluster cluster = simulation.getCluster();
    for (WorkerProcess worker : cluster.listWorkers()) {
      byte[] report = worker.getMachine().equals(machine) ? worker.getExitReport() : null;
      if (report != null && !worker.getProcess().isAlive()) {
        Runnable deliverReport =
            () -> {
              context.trace().recordEvent(machine, "is reported to have exited");
              context.coverage().countPath("exit reported");
              context
                  .random()
                  .chooseElement(cluster.listCoordinators())
                  .callCoordinator(coordinator -> coordinator.receiveMessage(report).run());
            };
        context.scheduler().schedule(delayNanos, deliverReport);
      }
    }
  }
}
