package dev.braid.core.placement;

import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the tasks that bring new workers up to their share, which is the mean number of tasks for
 * their capacity, rounded down. No worker is taken below its own share, so no task has to move
 * back. The members of a {@link SourcePool} share their tasks only among themselves.
 */
public final class Rebalancer {
  private static final int MAX_PACED_BATCH_SIZE = 2;

  private static final Comparator<Choice> PREFERENCE =
      Comparator.comparing(Choice::hasRunOnTarget)
          .thenComparing(Choice::joinsGroup)
          .thenComparing(Choice::isAloneInGroup)
          .thenComparingDouble(Choice::stageSurplus)
          .thenComparingDouble(choice -> choice.donor().getTasksPerCapacity())
          .thenComparingDouble(choice -> -choice.cost().totalCores());

  private final ClusterLoad load;
  private final Predicate<TaskPlacement> canMove;
  private final Set<Long> selectedKeys = new HashSet<>();
  private final double donorFactor;
  private final Totals poolTotals;
  private final Totals otherTotals;

  /** The tasks of each stage whose workers had more than their share at the start. */
  private final Map<Stage, List<TaskPlacement>> surplusTasks = new LinkedHashMap<>();

  private record Totals(long taskCount, double capacity) {}

  /**
   * A task that could move.
   *
   * @param joinsGroup whether the target has other owners of the task's sink
   * @param isAloneInGroup whether the task is the donor's only owner of that sink
   * @param stageSurplus how many more tasks of the stage per capacity the donor would have
   */
  private record Choice(
      Stage stage,
      TaskPlacement task,
      TaskCost cost,
      WorkerLoad donor,
      boolean hasRunOnTarget,
      boolean joinsGroup,
      boolean isAloneInGroup,
      double stageSurplus) {}

  /**
   * Balances the tasks that match {@code canMove} among {@code candidates}, which is not empty.
   * Only workers with more than {@code donorFactor} times their share give tasks.
   */
  public Rebalancer(
      ClusterState state,
      List<WorkerSession> candidates,
      LoadTable loads,
      Predicate<TaskPlacement> canMove,
      double donorFactor) {
    this.donorFactor = donorFactor;
    this.canMove = canMove;
    load = new ClusterLoad(state, candidates, loads);
    poolTotals = computeTotals(load::isInSourcePool);
    otherTotals = computeTotals(worker -> !load.isInSourcePool(worker));
    for (Stage stage : load.getStages()) {
      surplusTasks.put(
          stage, stage.getTasks().stream().filter(task -> findDonor(task) != null).toList());
    }
  }

  /**
   * Returns whether batches are small and must be spaced. The workers of a large cluster have
   * little CPU time and run no warm-up, so restores that overlap would each take seconds.
   */
  public static boolean isPaced(ClusterState state) {
    return ClusterLoad.isLargeCluster(state);
  }

  /** Returns whether {@code target} has its share, with the tasks that are moving to it. */
  public boolean hasShare(WorkerSession target) {
    WorkerLoad receiver = Objects.requireNonNull(load.findWorker(target.id()));
    return receiver.getTaskCount() >= computeShare(receiver);
  }

  /**
   * Returns the next epochs of at most {@code maxTaskCount} tasks on {@code target}. One call at
   * most doubles its tasks, so that a new JVM compiles their code under a light load.
   *
   * @param hasRunOnTarget matches the tasks whose state the target probably has in its disk cache
   */
  public List<TaskPlacement> selectTasks(
      WorkerSession target, Predicate<TaskPlacement> hasRunOnTarget, int maxTaskCount) {
    WorkerLoad receiver = Objects.requireNonNull(load.findWorker(target.id()));
    int batchSize =
        Math.min(
            maxTaskCount,
            load.isLargeCluster()
                ? Math.min(MAX_PACED_BATCH_SIZE, 1 + receiver.getTaskCount())
                : Math.max(2, receiver.getTaskCount()));
    List<TaskPlacement> placements = new ArrayList<>();
    while (placements.size() < batchSize && !hasShare(target)) {
      Choice choice = findBestChoice(receiver, hasRunOnTarget);
      if (choice == null) {
        break;
      }
      selectedKeys.add(choice.task().getKey());
      placements.add(load.assignTask(choice.stage(), choice.task(), receiver));
    }
    return placements;
  }

  private @Nullable Choice findBestChoice(
      WorkerLoad receiver, Predicate<TaskPlacement> hasRunOnTarget) {
    Choice best = null;
    for (Stage stage : load.getStages()) {
      boolean isMember = load.isInSourcePool(receiver);
      // An empty worker stays in the pool only if its first task is a source.
      if (load.isPooled(stage) != isMember
          || (isMember && !receiver.hostsSource() && stage.getKind() != TaskKind.SOURCE)) {
        continue;
      }
      double receiverDensity = (stage.countTasks(receiver) + 1) / receiver.getCapacity();
      for (TaskPlacement task : surplusTasks.getOrDefault(stage, List.of())) {
        WorkerLoad donor = findDonor(task);
        if (donor == null) {
          continue;
        }
        Choice choice =
            new Choice(
                stage,
                task,
                load.getCost(task),
                donor,
                hasRunOnTarget.test(task),
                stage.countTasksInGroup(receiver, task.task()) > 0,
                stage.countTasksInGroup(donor, task.task()) == 1,
                stage.computeTasksPerCapacity(donor) - receiverDensity);
        if ((best == null || PREFERENCE.compare(choice, best) > 0)
            && isPermitted(choice, receiver)) {
          best = choice;
        }
      }
    }
    return best;
  }

  /** A move may overload the receiver only if the task is worse off where it is. */
  private boolean isPermitted(Choice choice, WorkerLoad receiver) {
    TaskPlacement task = choice.task();
    double maxUtilization =
        Math.max(LoadTable.OVERLOAD_UTILIZATION, choice.donor().getUtilization(task.loop()));
    return !selectedKeys.contains(task.getKey())
        && receiver.predictUtilization(choice.cost()) <= maxUtilization
        && canMove.test(task);
  }

  private long computeShare(WorkerLoad worker) {
    Totals totals = load.isInSourcePool(worker) ? poolTotals : otherTotals;
    return (long) (totals.taskCount() * worker.getCapacity() / totals.capacity());
  }

  /** Returns the task's worker, if that has tasks to give. */
  private @Nullable WorkerLoad findDonor(TaskPlacement task) {
    WorkerLoad worker = load.findWorker(task.session());
    return worker != null && worker.getTaskCount() > Math.ceil(donorFactor * computeShare(worker))
        ? worker
        : null;
  }

  private Totals computeTotals(Predicate<WorkerLoad> filter) {
    List<WorkerLoad> workers = load.listWorkers().stream().filter(filter).toList();
    return new Totals(
        workers.stream().mapToLong(WorkerLoad::getTaskCount).sum(),
        workers.stream().mapToDouble(WorkerLoad::getCapacity).sum());
  }
}
