package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.workload.KeyHistory;
import java.util.List;

/**
 * Turns on the {@link dev.braid.simulation.checker.FreshnessChecker} and the {@link
 * dev.braid.simulation.checker.RevocationChecker}, and gives them their observations.
 */
public final class FailoverMonitor {
  private static final long STATE_INTERVAL_NANOS = 20 * MILLISECOND;
  private static final long READ_INTERVAL_NANOS = 100 * MILLISECOND;

  /** Longer than any delay that is permitted without a fault, so that a timeout is a violation. */
  private static final long READ_TIMEOUT_NANOS = 2500 * MILLISECOND;

  private final Simulation simulation;
  private final SeededRandom random;

  private FailoverMonitor(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.getContext().random().split();
  }

  /** From now on, the two checkers must be told of every fault. */
  public static void startChecking(Simulation simulation) {
    simulation.getCheckers().startCheckingFreshness(simulation.getTopology());
    FailoverMonitor monitor = new FailoverMonitor(simulation);
    monitor.pollClusterStates();
    monitor.pollRandomKey();
  }

  private void pollClusterStates() {
    for (CoordinatorProcess coordinator : simulation.getCluster().listCoordinators()) {
      simulation
          .getContext()
          .violations()
          .runCheck(
              () ->
                  simulation
                      .getCheckers()
                      .getRevocation()
                      .checkState(coordinator.getClusterState()));
    }
    simulation.getContext().scheduler().schedule(STATE_INTERVAL_NANOS, this::pollClusterStates);
  }

  private void pollRandomKey() {
    List<KeyHistory> keys = simulation.getProducer().getKeys();
    ReadClient client = simulation.getClient();
    if (!keys.isEmpty()) {
      client.sendRead(
          client.drawLoop(),
          List.of(random.chooseElement(keys)),
          0,
          READ_TIMEOUT_NANOS,
          read -> {});
    }
    simulation.getContext().scheduler().schedule(READ_INTERVAL_NANOS, this::pollRandomKey);
  }
}
