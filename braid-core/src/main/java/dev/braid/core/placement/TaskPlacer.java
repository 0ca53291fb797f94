package dev.braid.core.placement;

import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.TargetSelector.Cause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One round of placement: chooses workers for tasks of running jobs. */
public final class TaskPlacer {

  /** Bounds the time of a round. More tasks than this allows are spread by their counts. */
  private static final int MAX_COMPARISON_COUNT = 2_000_000;

  /** Moving a lighter task would not be worth its pause. */
  private static final double MIN_RELIEF_CORES = 0.005;

  /**
   * Below this, a worker of a large cluster mostly waits for a core. Its tasks are too small a part
   * of the machine's load for their moves to help. See journal/saturated-clusters.md.
   */
  private static final double MIN_OWN_UTILIZATION = 0.6;

  private final ClusterLoad load;
  private final Map<TaskKind, TargetSelector> selectorsByKind = new TreeMap<>();

  private record SelectedTask(Stage stage, TaskPlacement placement, TaskCost cost) {
    static final Comparator<SelectedTask> HEAVIEST_FIRST =
        Comparator.<SelectedTask>comparingDouble(task -> -task.cost().totalCores())
            .thenComparingLong(task -> -task.cost().stateBytes());

    boolean hasRows() {
      return stage.hasRows();
    }
  }

  /** Prepares to place the tasks of {@code state} on {@code candidates}, which is not empty. */
  public TaskPlacer(ClusterState state, List<WorkerSession> candidates, LoadTable loads) {
    load = new ClusterLoad(state, candidates, loads);
  }

  /** Returns whether any candidate already runs a task. */
  public boolean hasLoadedCandidate() {
    return load.listWorkers().stream().anyMatch(worker -> worker.getTaskCount() > 0);
  }

  /**
   * Returns the next epochs of at most {@code maxTaskCount} tasks that match {@code needsWorker},
   * none of which may be on a candidate. A task goes to its successor if that is a candidate.
   */
  public List<TaskPlacement> placeTasks(Predicate<TaskPlacement> needsWorker, int maxTaskCount) {
    List<SelectedTask> selected = streamTasks(needsWorker).limit(maxTaskCount).toList();
    // A full batch of tasks without workers belongs to a job that resumes, or to a huge loss.
    boolean isFullBatch =
        selected.size() == maxTaskCount
            && selected.stream().noneMatch(task -> task.placement().isAssigned());
    boolean comparesLoads =
        hasLoadedCandidate()
            && !(isFullBatch && load.isLargeCluster())
            && (long) selected.size() * load.listWorkers().size() <= MAX_COMPARISON_COUNT;
    List<TaskPlacement> placements = new ArrayList<>();
    List<SelectedTask> restoredTasks = new ArrayList<>();
    Map<Stage, List<TaskPlacement>> countedTasks = new LinkedHashMap<>();
    for (SelectedTask task : selected) {
      WorkerLoad successor = load.findWorker(task.placement().getSuccessorSession());
      if (successor != null) {
        placements.add(load.assignTask(task.stage(), task.placement(), successor));
      } else if (comparesLoads && task.placement().epoch() > 0) {
        restoredTasks.add(task);
      } else {
        countedTasks
            .computeIfAbsent(task.stage(), stage -> new ArrayList<>())
            .add(task.placement());
      }
    }
    restoredTasks.sort(
        Comparator.comparing((SelectedTask task) -> task.stage().getKind() != TaskKind.SOURCE)
            .thenComparing(SelectedTask::hasRows)
            .thenComparing(SelectedTask.HEAVIEST_FIRST));
    restoredTasks.forEach(task -> assignByLoad(task, Cause.REMOVAL).ifPresent(placements::add));
    countedTasks.forEach((stage, tasks) -> placements.addAll(assignByCounts(stage, tasks)));
    return placements;
  }

  /**
   * Returns the next epochs of at most {@code maxTaskCount} tasks that match {@code shouldMove}. It
   * leaves out those that would take every candidate above full utilization.
   */
  public List<TaskPlacement> moveTasks(Predicate<TaskPlacement> shouldMove, int maxTaskCount) {
    List<TaskPlacement> placements = new ArrayList<>();
    for (SelectedTask task : streamTasks(shouldMove).sorted(SelectedTask.HEAVIEST_FIRST).toList()) {
      if (placements.size() < maxTaskCount) {
        assignByLoad(task, Cause.IMPAIRMENT).ifPresent(placements::add);
      }
    }
    return placements;
  }

  /**
   * Returns the next epochs of at most {@code maxTaskCount} tasks that match {@code canMove} and
   * whose move relieves the candidate {@code sessionId}. Sources and sinks come first, since they
   * have no rows to load.
   */
  public List<TaskPlacement> relieveWorker(
      int sessionId, Predicate<TaskPlacement> canMove, int maxTaskCount) {
    WorkerLoad worker = Objects.requireNonNull(load.findWorker(sessionId));
    if (load.isLargeCluster() && worker.computeOwnUtilization() < MIN_OWN_UTILIZATION) {
      return List.of();
    }
    List<SelectedTask> tasks =
        streamTasks(task -> task.session() == sessionId && canMove.test(task))
            .filter(task -> task.cost().totalCores() >= MIN_RELIEF_CORES)
            .sorted(
                Comparator.comparing(SelectedTask::hasRows)
                    .thenComparing(SelectedTask.HEAVIEST_FIRST))
            .toList();
    List<TaskPlacement> placements = new ArrayList<>();
    for (SelectedTask task : tasks) {
      if (placements.size() < maxTaskCount
          && worker.getUtilization(task.placement().loop()) > Cause.OVERLOAD.maxUtilization) {
        assignByLoad(task, Cause.OVERLOAD).ifPresent(placements::add);
      }
    }
    return placements;
  }

  private Stream<SelectedTask> streamTasks(Predicate<TaskPlacement> filter) {
    return load.getStages().stream()
        .flatMap(
            stage ->
                stage
                    .streamTasksByGroup()
                    .filter(filter)
                    .map(task -> new SelectedTask(stage, task, load.getCost(task))));
  }

  private List<TaskPlacement> assignByCounts(Stage stage, List<TaskPlacement> tasks) {
    boolean isRecovery = tasks.get(0).epoch() > 0;
    List<WorkerLoad> workers = load.listTargets(stage, isRecovery);
    Queue<TaskPlacement> remaining = new ArrayDeque<>(tasks);
    List<TaskPlacement> placements = new ArrayList<>();
    if (stage.hasGroups()) {
      placements.addAll(GroupBalancer.assignTasks(load, stage, workers, remaining));
    }
    StageBalancer balancer = new StageBalancer(load, stage, workers);
    remaining.forEach(task -> placements.add(balancer.assignTask(task)));
    return placements;
  }

  private Optional<TaskPlacement> assignByLoad(SelectedTask task, Cause cause) {
    Stage stage = task.stage();
    TargetSelector selector =
        selectorsByKind.computeIfAbsent(
            stage.hasRows() ? TaskKind.AGGREGATE : stage.getKind(),
            kind ->
                new TargetSelector(
                    load,
                    load.listTargets(
                        stage, cause == Cause.IMPAIRMENT || !task.placement().isAssigned())));
    return Optional.ofNullable(selector.selectWorker(stage, task.placement(), cause))
        .map(worker -> load.assignTask(stage, task.placement(), worker));
  }
}
