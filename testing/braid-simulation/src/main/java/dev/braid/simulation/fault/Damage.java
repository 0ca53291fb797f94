package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.BackupOperator;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.workload.KeyHistory;
import java.util.List;
import java.util.stream.IntStream;

/** The faults after which a task needs a repair. */
public enum Damage {
  /** All of one task's objects are corrupt or missing, and Kafka has every record. */
  LOSE_STATE,
  /** The same, after retention has deleted records. */
  LOSE_STATE_AND_RECORDS,
  DELETE_RECORDS,
  MAKE_RECORDS_UNREADABLE,
  TRUNCATE_PARTITION,
  RECREATE_INPUT_TOPIC,
  RECREATE_RESULT_TOPICS,
  /** The sink repairs this one without an operator. */
  TRUNCATE_RESULT_PARTITION;

  /** Returns whether a repair must restore every event. */
  public boolean isLossless() {
    return this == LOSE_STATE
        || this == RECREATE_RESULT_TOPICS
        || this == TRUNCATE_RESULT_PARTITION;
  }

  public void inject(Simulation simulation, SeededRandom random) {
    simulation.getFaults().recordFault(toString(), 0);
    simulation.getCheckers().getTaskFailure().expectRepairs();
    List<InputLog> logs = simulation.getKafka().getInputLogs();
    for (int partition = 0; partition < logs.size(); partition++) {
      simulation.getProducer().endTransaction(partition, true);
    }
    int partition = random.nextInt(logs.size());
    InputLog log = logs.get(partition);
    int offset =
        (int)
            (log.getStartOffset() + random.nextLong(log.getEndOffset() - log.getStartOffset() + 1));
    switch (this) {
      case LOSE_STATE -> loseAnyState(simulation, random);
      case LOSE_STATE_AND_RECORDS -> {
        log.deleteRecordsBefore(offset);
        loseAnyState(simulation, random);
      }
      case DELETE_RECORDS ->
          log.deleteRecordsBefore(random.nextBoolean() ? offset : log.getEndOffset());
      case MAKE_RECORDS_UNREADABLE ->
          log.makeUnreadable(
              offset, (int) Math.min(log.getEndOffset(), offset + 1L + random.nextInt(20)));
      case TRUNCATE_PARTITION -> truncatePartition(simulation, partition, offset);
      case RECREATE_INPUT_TOPIC -> {
        IntStream.range(0, logs.size()).forEach(index -> markLostEvents(simulation, index, 0));
        simulation.getKafka().recreateInputTopic();
      }
      case TRUNCATE_RESULT_PARTITION ->
          ResultPartitionFaults.truncateAnyPartition(simulation, random);
      case RECREATE_RESULT_TOPICS -> {
        simulation.getKafka().recreateResultTopics();
        simulation.getTopology().listTasks().stream()
            .filter(task -> task.kind() == TaskKind.SINK)
            .forEach(simulation.getCheckers().getScope()::addTask);
        simulation.getCheckers().getExactlyOnce().permitLossOfAllResults();
        simulation.getCheckers().getExactlyOnce().forgetResults();
        simulation.getCheckers().getForwardOnly().forgetResults();
      }
    }
  }

  /**
   * Removes the input records from {@code offset} on, and tells the checkers that they are lost.
   */
  public static void truncatePartition(Simulation simulation, int partition, int offset) {
    declareLoss(simulation, partition, offset);
    simulation.getKafka().getInputLogs().get(partition).truncateAt(offset);
  }

  /**
   * Elects a leader of any partition, and later returns to a copy from before that election, whose
   * controller issues the same leader epoch again.
   */
  public static void injectReusedEpoch(Simulation simulation, SeededRandom random) {
    int partition = random.nextInt(simulation.getKafka().getInputLogs().size());
    InputLog log = simulation.getKafka().getInputLogs().get(partition);
    simulation.getProducer().endTransaction(partition, true);
    int copyEndOffset = (int) log.getEndOffset();
    log.electLeader();
    int leaderEpoch = log.getLeaderEpoch();
    Runnable restore =
        () -> {
          if (log.getLeaderEpoch() != leaderEpoch || log.getStartOffset() > copyEndOffset) {
            return;
          }
          simulation.getFaults().recordFault("REUSE_LEADER_EPOCH", 0);
          simulation.getProducer().endTransaction(partition, true);
          TaskId source = TaskId.ofSource(partition);
          if (random.nextBoolean() && simulation.getTasks().findInstance(source) != null) {
            simulation.getFaults().restartTask(source, random.nextLong(2 * SECOND));
          }
          restorePartition(simulation, partition, copyEndOffset);
        };
    simulation.getContext().scheduler().schedule(random.nextLong(2 * SECOND), restore);
  }

  /** Like {@link #truncatePartition}, but later records have the leader epoch of the lost ones. */
  public static void restorePartition(Simulation simulation, int partition, int offset) {
    declareLoss(simulation, partition, offset);
    simulation.getKafka().getInputLogs().get(partition).restoreCopy(offset);
  }

  private static void declareLoss(Simulation simulation, int partition, int offset) {
    simulation.getCheckers().getTaskFailure().expectRepairs();
    simulation.getCheckers().getScope().addTask(TaskId.ofSource(partition));
    markLostEvents(simulation, partition, offset);
  }

  /** Like {@link #loseState}, but the task finds a corrupt backup manifest, and needs a repair. */
  public static void loseStateAndBackup(
      Simulation simulation, TaskId task, boolean deletesObjects) {
    simulation
        .getBucket()
        .putObject(new BackupOperator(simulation).getManifestName(task), new byte[16]);
    loseState(simulation, task, deletesObjects);
  }

  /** Corrupts or deletes every object under the storage prefix of {@code task}, and restarts it. */
  public static void loseState(Simulation simulation, TaskId task, boolean deletesObjects) {
    simulation.getCheckers().getTaskFailure().expectRepairs();
    CheckpointFaults.destroyCheckpoints(simulation, task, deletesObjects);
    simulation.getFaults().restartTask(task, 0);
  }

  private void loseAnyState(Simulation simulation, SeededRandom random) {
    List<TaskId> tasks =
        simulation.getTopology().listTasks().stream()
            .filter(
                task ->
                    task.kind() != TaskKind.SINK
                        && simulation.getTasks().findInstance(task) != null)
            .toList();
    if (tasks.isEmpty()) {
      return;
    }
    TaskId task = random.chooseElement(tasks);
    // No repair restores expired windows.
    JobTopology job = simulation.getTopology();
    boolean holdsExpiry = job.sealsWindows(task) || new KeyRouter(job).mayHaveSplitExpiry(task);
    if (random.nextBoolean() && !(isLossless() && holdsExpiry)) {
      loseStateAndBackup(simulation, task, random.nextBoolean());
    } else {
      loseState(simulation, task, random.nextBoolean());
    }
  }

  private static void markLostEvents(Simulation simulation, int partition, long fromOffset) {
    simulation.getCheckers().getExactlyOnce().permitLostRejections(partition);
    for (KeyHistory key : simulation.getProducer().getKeys()) {
      simulation.getCheckers().getExpiry().permitLostCount(key.getView());
      key.markLostEvents(
          event -> event.getPartition() == partition && event.getOffset() >= fromOffset);
    }
  }
}
