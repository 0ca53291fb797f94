package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.simulation.kafka.SimulatedKafka;
import dev.braid.state.object.ObjectStore;
import java.util.Map;

/**
 * The time by which a healed cluster must converge: 60 s, plus the round trips that a scenario's
 * smallest limits force on one task. See journal/convergence.md.
 */
final class ConvergenceDeadline {
  private static final long BASE_TIMEOUT_NANOS = 60 * SECOND;
  private static final long MAX_TIMEOUT_NANOS = 600 * SECOND;

  private final Simulation simulation;
  private final Scenario scenario;
  private final long startNanos;
  private final Map<String, Long> initialTransactionCounts;
  private long maxSegmentCount;

  ConvergenceDeadline(Simulation simulation, Scenario scenario) {
    this.simulation = simulation;
    this.scenario = scenario;
    this.startNanos = simulation.getContext().getNanos();
    this.initialTransactionCounts = simulation.getKafka().countTransactions();
  }

  /** Call it at each poll, because it samples the size of the tasks' state. */
  boolean checkExpired() {
    long timeoutNanos = BASE_TIMEOUT_NANOS + computeCommitNanos() + computeSegmentReadNanos();
    return simulation.getContext().getNanos() - startNanos
        > Math.min(MAX_TIMEOUT_NANOS, timeoutNanos);
  }

  /**
   * With one row in a frame, a sink task needs a transaction for each row. Only committed ones
   * count, and versions in a topic strictly increase, so a sink that stalls or repeats rows gains
   * no time.
   */
  private long computeCommitNanos() {
    if (scenario.limits().task().maxFrameBytes() > 1) {
      return 0;
    }
    return SimulatedKafka.MAX_TRANSACTION_NANOS
        * simulation.getKafka().countTransactions().entrySet().stream()
            .mapToLong(
                count ->
                    count.getValue() - initialTransactionCounts.getOrDefault(count.getKey(), 0L))
            .reduce(0, Math::max);
  }

  /**
   * A scan or a compaction reads a segment at a time, and the smallest segments hold a few rows.
   */
  private long computeSegmentReadNanos() {
    if (scenario.limits().store().segmentBytes() > Scenario.MIN_SEGMENT_BYTES) {
      return 0;
    }
    maxSegmentCount =
        simulation.getTopology().listTasks().stream()
            .map(simulation.getTopology()::getStoragePrefix)
            .mapToLong(this::countSegments)
            .reduce(maxSegmentCount, Math::max);
    return maxSegmentCount * 2 * scenario.storeLatencyNanos();
  }

  private long countSegments(String prefix) {
    return simulation.getBucket().listObjects(prefix).stream()
        .map(ObjectStore.ObjectSummary::name)
        .filter(name -> name.endsWith(".run"))
        .count();
  }
}
