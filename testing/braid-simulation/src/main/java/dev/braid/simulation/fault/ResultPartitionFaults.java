package dev.braid.simulation.fault;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.checker.PromiseCheckers;
import dev.braid.simulation.kafka.ResultLogs;
import dev.braid.simulation.runtime.SeededRandom;
import java.util.List;

/** Changes the leader of a result partition, with or without a loss of records. */
public final class ResultPartitionFaults {
  private ResultPartitionFaults() {}

  /**
   * Removes the last {@code offsetCount} offsets of one partition of {@code sinkTask}. The checkers
   * then read the topics again from their start, as a new consumer would.
   */
  public static void truncatePartition(
      Simulation simulation, TaskId sinkTask, int partitionIndex, long offsetCount) {
    long lostCount = getLogs(simulation, sinkTask).electLeader(partitionIndex, offsetCount);
    simulation.getContext().coverage().countPath("committed result records lost", lostCount);
    simulation.getCheckers().getScope().addTask(sinkTask);
    if (lostCount > 0) {
      replayResults(simulation);
    }
  }

  /** Like {@link #truncatePartition}, but the partition keeps its leader epoch. */
  public static void restorePartition(
      Simulation simulation, TaskId sinkTask, int partitionIndex, long offsetCount) {
    getLogs(simulation, sinkTask).restoreCopy(partitionIndex, offsetCount);
    simulation.getCheckers().getScope().addTask(sinkTask);
    replayResults(simulation);
  }

  /** Like {@link #restorePartition}, but no request of the running sink fails. */
  public static void restoreLeaderSnapshot(
      Simulation simulation, TaskId sinkTask, int partitionIndex, long offsetCount) {
    getLogs(simulation, sinkTask).restoreLeaderSnapshot(partitionIndex, offsetCount);
    simulation.getCheckers().getScope().addTask(sinkTask);
    replayResults(simulation);
  }

  private static void replayResults(Simulation simulation) {
    PromiseCheckers checkers = simulation.getCheckers();
    checkers.getExactlyOnce().forgetResults();
    checkers.getForwardOnly().forgetResults();
    simulation.getKafka().replayResults();
  }

  static void truncateAnyPartition(Simulation simulation, SeededRandom random) {
    List<TaskId> sinkTasks =
        simulation.getTopology().listTasks().stream()
            .filter(task -> task.kind() == TaskKind.SINK)
            .toList();
    if (!sinkTasks.isEmpty()) {
      TaskId sinkTask = random.chooseElement(sinkTasks);
      int partitionIndex = random.nextInt(getLogs(simulation, sinkTask).getPartitionCount());
      truncatePartition(
          simulation, sinkTask, partitionIndex, random.chooseInt(0, 1, 2, 5, 20, 100, 100_000));
    }
  }

  private static ResultLogs getLogs(Simulation simulation, TaskId sinkTask) {
    return simulation.getKafka().getResultLogs(simulation.getTopology(), sinkTask);
  }
}
