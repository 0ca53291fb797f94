package dev.braid.core.placement;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the tasks that bring new workers up to their share, which is the mean number of tasks per
 * event loop, rounded down. No worker is taken below its own share, so no task has to move back.
 */
public final class Rebalancer {
  private static final Comparator<Choice> PREFERENCE =
      Comparator.comparingDouble(Choice::stageSurplus)
          .thenComparingDouble(choice -> choice.donor().getTasksPerLoop());

  private final ClusterLoad load;
  private final long taskCount;
  private final long loopCount;

  /** A task that could move, and how many more of its stage per loop its worker would have. */
  private record Choice(
      List<TaskPlacement> stage, int index, WorkerLoad donor, double stageSurplus) {}

  /** Balances the tasks of {@code state} among {@code candidates}, which is not empty. */
  public Rebalancer(ClusterState state, List<WorkerSession> candidates) {
    load = new ClusterLoad(state, candidates);
    taskCount = load.listWorkers().stream().mapToLong(WorkerLoad::getTaskCount).sum();
    loopCount = load.listWorkers().stream().mapToLong(WorkerLoad::getLoopCount).sum();
  }

  /** Returns the next epochs of at most {@code maxTaskCount} tasks on {@code target}. */
  public List<TaskPlacement> selectTasks(WorkerSession target, int maxTaskCount) {
    WorkerLoad receiver = Objects.requireNonNull(load.findWorker(target.id()));
    List<TaskPlacement> placements = new ArrayList<>();
    while (placements.size() < maxTaskCount && receiver.getTaskCount() < computeShare(receiver)) {
      Choice choice = findBestChoice(receiver);
      if (choice == null) {
        break;
      }
      TaskPlacement current = choice.stage().get(choice.index());
      load.countStageTasks(choice.stage());
      choice.donor().removeTask(current);
      TaskPlacement next = receiver.assignTask(current);
      choice.stage().set(choice.index(), next);
      placements.add(next);
    }
    return placements;
  }

  private @Nullable Choice findBestChoice(WorkerLoad receiver) {
    Choice best = null;
    for (List<TaskPlacement> stage : load.getStages()) {
      if (load.isLargeCluster() && ClusterLoad.isSourceStage(stage)) {
        continue;
      }
      load.countStageTasks(stage);
      double receiverTasksPerLoop = (receiver.getStageCount() + 1.0) / receiver.getLoopCount();
      for (int index = 0; index < stage.size(); index++) {
        WorkerLoad donor = load.findWorker(stage.get(index).session());
        if (donor != null && donor.getTaskCount() > computeShare(donor)) {
          Choice choice =
              new Choice(stage, index, donor, donor.getStageTasksPerLoop() - receiverTasksPerLoop);
          best = best == null || PREFERENCE.compare(choice, best) > 0 ? choice : best;
        }
      }
    }
    return best;
  }

  private long computeShare(WorkerLoad worker) {
    return taskCount * worker.getLoopCount() / loopCount;
  }
}
