package dev.braid.simulation.fault;

import dev.braid.base.bytes.FormatException;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.ReceiverMetadata;
import dev.braid.core.metadata.SourceMetadata;
import dev.braid.core.metadata.TaskMetadata;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.checker.ForwardOnlyChecker;
import dev.braid.simulation.cluster.TaskRegistry;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.ObjectName;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What can reveal a truncation of the input to a restarted source or to a sink. The evidence of a
 * task counts only while that task runs, because the waits for silent tasks are bounded.
 */
public final class LossEvidence {
  private final Simulation simulation;
  private final TaskRegistry tasks;
  private final int partition;
  private final TaskId source;
  private final Map<KeyHistory, BitSet> lostEventsByKey = new HashMap<>();

  /** The epochs that were running at the truncation. */
  private final Map<TaskId, Integer> runningEpochs = new HashMap<>();

  /** The tasks whose newest readable checkpoint covered a lost record at the truncation. */
  private final Set<TaskId> checkpointedTasks = new HashSet<>();

  private LossEvidence(Simulation simulation, int partition, int offset) {
    this.simulation = simulation;
    this.tasks = simulation.getTasks();
    this.partition = partition;
    this.source = TaskId.ofSource(partition);
    for (KeyHistory key : simulation.getProducer().getKeys()) {
      BitSet lostEvents =
          key.selectEvents(
              event -> event.getPartition() == partition && event.getOffset() >= offset);
      if (!lostEvents.isEmpty()) {
        lostEventsByKey.put(key, lostEvents);
      }
    }
    for (TaskId task : simulation.getTopology().listTasks()) {
      if (tasks.isRunning(task)) {
        runningEpochs.put(task, tasks.getEpoch(task));
      }
      if ((task.equals(source) || isReceiver(task)) && readCheckpointOffset(task) > offset) {
        checkpointedTasks.add(task);
      }
    }
  }

  /** Tells the checkers that {@code partition} is about to be truncated at {@code offset}. */
  public static void declareTruncation(Simulation simulation, int partition, int offset) {
    LossEvidence evidence = new LossEvidence(simulation, partition, offset);
    simulation
        .getCheckers()
        .getUnrecordedLosses()
        .addLoss(evidence.lostEventsByKey.keySet(), evidence::isUndetectable);
  }

  private boolean isUndetectable() {
    return tasks.getEpoch(source) > runningEpochs.getOrDefault(source, 0)
        && tasks.getInstance(source).state() != TaskState.FAILED
        && !checkpointedTasks.contains(source)
        && checkpointedTasks.stream().noneMatch(tasks::isRunning)
        && !hasSurvivingOwner()
        && !hasReadableResult();
  }

  /** Returns whether an owner has published a lost event, and still runs in the same epoch. */
  private boolean hasSurvivingOwner() {
    JobTopology job = simulation.getTopology();
    KeyRouter router = new KeyRouter(job);
    ForwardOnlyChecker rows = simulation.getCheckers().getForwardOnly();
    return lostEventsByKey.entrySet().stream()
        .filter(entry -> rows.hasPublishedAny(entry.getKey(), entry.getValue()))
        .map(entry -> router.getOwner(entry.getKey().getView(), entry.getKey().encodeKey()))
        .filter(this::isReceiver)
        .anyMatch(
            owner ->
                tasks.isRunning(owner)
                    && tasks.getEpoch(owner) == runningEpochs.getOrDefault(owner, 0));
  }

  /** Returns whether a result topic has a lost event, and every sink runs. */
  private boolean hasReadableResult() {
    ForwardOnlyChecker rows = simulation.getCheckers().getForwardOnly();
    return lostEventsByKey.entrySet().stream()
            .anyMatch(entry -> rows.hasCommittedAny(entry.getKey(), entry.getValue()))
        && simulation.getTopology().listTasks().stream()
            .filter(task -> task.kind() == TaskKind.SINK)
            .allMatch(tasks::isRunning);
  }

  /** The tasks of added views have sources of their own. */
  private boolean isReceiver(TaskId task) {
    return (task.kind() == TaskKind.AGGREGATE || task.kind() == TaskKind.PARTIAL)
        && simulation.getTopology().findGroup(task.stage()) == source.stage();
  }

  /** Returns the position or cursor in the newest readable checkpoint of {@code task}, or 0. */
  private long readCheckpointOffset(TaskId task) {
    JobTopology job = simulation.getTopology();
    String prefix = job.getStoragePrefix(task);
    List<String> names = simulation.getFaults().listCheckpoints(task);
    for (int index = names.size() - 1; index >= 0; index--) {
      String name = names.get(index);
      byte[] content = simulation.getBucket().findObject(name).orElseThrow().content();
      ObjectName objectName = ObjectName.parseName(name.substring(prefix.length())).orElseThrow();
      try {
        byte[] metadata = CheckpointObject.decodeManifest(objectName, content).metadata();
        return getOffset(MetadataCodec.decodeMetadata(metadata, job, task));
      } catch (FormatException corruption) {
        // The task falls back to the previous checkpoint too.
      }
    }
    return 0;
  }

  private long getOffset(TaskMetadata metadata) {
    if (metadata instanceof SourceMetadata sourceMetadata) {
      return sourceMetadata.offsets().position();
    }
    long[] cursors = ((ReceiverMetadata) metadata).cursors().offsets();
    return partition < cursors.length ? cursors[partition] : 0;
  }
}
