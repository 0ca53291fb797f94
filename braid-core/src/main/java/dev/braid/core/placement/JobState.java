package dev.braid.core.placement;

import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.DropPhase;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A job and the placement of its tasks in one version of the cluster's state. Immutable. */
public final class JobState implements JobPlacement {
  private final JobDefinition definition;
  private final TaskTable tasks;
  private final Map<Integer, WorkerSession> sessions;

  /** Computed on first use. Threads that race compute the same value. */
  private int assignedDroppedCount = -1;

  JobState(JobDefinition definition, TaskTable tasks, Map<Integer, WorkerSession> sessions) {
    this.definition = definition;
    this.tasks = tasks;
    this.sessions = sessions;
  }

  @Override
  public JobTopology getTopology() {
    return definition.topology();
  }

  @Override
  public int getEpoch(TaskId task) {
    return tasks.getEpoch(task);
  }

  @Override
  public @Nullable Endpoint getEndpoint(TaskId task) {
    WorkerSession session = sessions.get(tasks.getSession(task));
    return session == null ? null : new Endpoint(session.getNode().address(), tasks.getLoop(task));
  }

  @Override
  public boolean sharesStageWith(JobPlacement other, TaskId task) {
    return other instanceof JobState job && tasks.sharesStageWith(job.tasks, task);
  }

  @Override
  public CheckpointRecord getCheckpointRecord(TaskId task) {
    return tasks.getCheckpointRecord(task);
  }

  @Override
  public TopicClaim getClaim(int sinkIndex) {
    return definition.getClaim(sinkIndex);
  }

  @Override
  public List<InputLoss> listInputLosses() {
    return definition.inputLosses();
  }

  @Override
  public int countWorkers() {
    return sessions.size();
  }

  @Override
  public int countWorkers(String rack) {
    return (int)
        sessions.values().stream().filter(each -> each.getNode().rack().equals(rack)).count();
  }

  @Override
  public @Nullable String getRack(TaskId task) {
    WorkerSession session = sessions.get(tasks.getSession(task));
    return session == null ? null : session.getNode().rack();
  }

  public int getId() {
    return getTopology().id();
  }

  public JobDefinition getDefinition() {
    return definition;
  }

  /** Returns whether the job's tasks should run, if only to write their final checkpoints. */
  public boolean isRunning() {
    return isReadingInput() || needsFinalCheckpoint();
  }

  /** Returns whether the job runs and nobody has asked to cancel it. */
  public boolean isReadingInput() {
    return definition.phase() == JobDefinition.Phase.RUNNING;
  }

  public boolean needsFinalCheckpoint() {
    return definition.phase() == JobDefinition.Phase.CHECKPOINTING;
  }

  public TaskPlacement getPlacement(TaskId task) {
    return new TaskPlacement(
        getId(),
        task,
        tasks.getEpoch(task),
        tasks.getSession(task),
        tasks.getLoop(task),
        tasks.getUnfencedSessions(task),
        tasks.getSuccessor(task),
        tasks.getCrashes().get(task.pack()),
        getCheckpointRecord(task));
  }

  /** Returns the placements of all tasks, in the order of {@link JobTopology#listTasks}. */
  public List<TaskPlacement> listPlacements() {
    return getTopology().listTasks().stream().map(this::getPlacement).toList();
  }

  /** Returns the placements of the tasks of the dropped stages that are in {@code phase}. */
  public List<TaskPlacement> listDroppedPlacements(DropPhase phase) {
    return getTopology().listTasks(phase).stream().map(this::getPlacement).toList();
  }

  public List<TaskPlacement> listSourcePlacements() {
    List<TaskPlacement> sources = new ArrayList<>();
    for (int group : getTopology().listActiveGroups()) {
      for (int partition = 0; partition < getTopology().countSources(); partition++) {
        sources.add(getPlacement(TaskId.ofSource(group, partition)));
      }
    }
    return sources;
  }

  /** Returns whether the job should run and has a task without a worker. */
  public boolean needsPlacement() {

    if (assignedDroppedCount < 0) {
      assignedDroppedCount =
          (int)
              listDroppedPlacements(DropPhase.STOPPING).stream()
                  .filter(TaskPlacement::isAssigned)
                  .count();
    }
    return isRunning()
        && tasks.getAssignedCount() - assignedDroppedCount < getTopology().countTasks();
  }

  /** Returns whether the job has a planned move that has not ended. */
  public boolean hasMoves() {
    return tasks.getMovingCount() > 0;
  }

  /** Returns the record of each task that has ever ended a worker. */
  public Collection<CrashRecord> listCrashes() {
    return tasks.getCrashes().values();
  }

  public int countStandbys() {
    return tasks.getStandbyCount();
  }

  /** Returns whether every epoch of every task is fenced. */
  public boolean isFullyStopped() {
    return tasks.getAssignedCount() == 0 && !tasks.hasUnfencedTask();
  }

  TaskTable getTaskTable() {
    return tasks;
  }
}
