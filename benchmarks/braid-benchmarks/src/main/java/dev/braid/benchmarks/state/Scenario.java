package dev.braid.benchmarks.state;

import dev.braid.cli.cluster.NodeEntry;
import java.time.Duration;
import java.util.List;

/**
 * What a state benchmark does on its cluster.
 *
 * @param taskStateBytes the stored size of each seeded aggregate task
 * @param hotPercent the share of the events that {@link Accounts#HOT_RANK} gets besides its own
 * @param warmUp the load before the first failure, or before the window if there is none
 * @param window the measurement's duration; after a failure, its limit
 */
record Scenario(
    long seed,
    int aggregateCount,
    long taskStateBytes,
    int eventsPerSecond,
    int hotPercent,
    long storeBytesPerSecond,
    boolean hasStandbys,
    Failure failure,
    Duration warmUp,
    Duration window) {
  static final Duration SECOND_RACK_DELAY = Duration.ofSeconds(8);

  /** Which workers are killed. */
  enum Failure {
    NONE,
    WORKER,
    RACK,
    TWO_RACKS,
    /** Nothing fails, but a worker is drained and replaced. */
    PLANNED_MOVES,
    /** Nothing fails, but the job is rescaled. */
    RESCALE,
    WORKER_DURING_RESCALE;

    /** Returns the groups of workers that are killed together, in order. */
    List<List<NodeEntry>> selectWorkers(List<NodeEntry> workers) {
      return switch (this) {
        case NONE, PLANNED_MOVES, RESCALE, WORKER_DURING_RESCALE -> List.of();
        case WORKER -> List.of(workers.subList(1, 2));
        case RACK -> List.of(selectRack(workers, 1));
        case TWO_RACKS -> List.of(selectRack(workers, 1), selectRack(workers, 2));
      };
    }

    private static List<NodeEntry> selectRack(List<NodeEntry> workers, int workerIndex) {
      String rack = workers.get(workerIndex).rack();
      return workers.stream().filter(worker -> worker.rack().equals(rack)).toList();
    }
  }

  int countEvents(Duration duration) {
    return Math.toIntExact(duration.toMillis() * eventsPerSecond / 1_000);
  }
}
