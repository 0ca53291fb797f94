package dev.braid.core.placement;

import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker for a task that leaves another one. It compares the workers by a row of
 * criteria, each of which only breaks the ties of those before it. See journal/load-placement.md.
 */
final class TargetSelector {
  /** A worker of mean spare capacity takes this many restores before others are preferred. */
  private static final int RESTORES_PER_WORKER = 2;

  /**
   * Workers that restore a source or sink leave at most this fraction of all restores to the other
   * workers, whose downloads then take up to a third longer. See journal/silent-racks.md.
   */
  private static final double MAX_RESERVED_FRACTION = 0.25;

  /** Downloads that differ by less than this count as equal. */
  private static final long RESTORE_BYTES_STEP = 256L << 20;

  /** Spare speeds are rounded to this, so that noise does not override the counts. */
  private static final double SPARE_SPEED_STEP = 0.05;

  /**
   * A nearly empty worker's first source has to connect to Kafka and to all workers, and runs cold
   * code.
   */
  private static final double FIRST_SOURCE_SPEED_FACTOR = 0.25;

  /** Any other worker without a source has to compile a source's code during the backfill. */
  private static final double COLD_SOURCE_SPEED_FACTOR = 0.7;

  private static final int CRITERION_COUNT = 10;
  private static final int MIN_SAMPLED_WORKER_COUNT = 512;
  private static final int SAMPLE_SIZE = 32;

  /** A task that needs this much of an event loop gains from an idle one on a saturated machine. */
  private static final double MIN_HOT_TASK_CORES = 0.05;

  /** In a large cluster, a contended worker counts with this part of its spare speed. */
  private static final double CONTENDED_SPEED_FACTOR = 0.5;

  /** A worker below this multiple of the mean tasks per capacity is underloaded. */
  private static final double UNDERLOAD_FACTOR = 0.85;

  /** From this multiple on, a worker of the task's group yields to an underloaded one. */
  private static final double SURPLUS_FACTOR = 1.1;

  /** Why a task leaves its worker, and the utilization above which it may not take the next one. */
  enum Cause {
    /** The worker is lost or drained, so the task must go somewhere. */
    REMOVAL(Double.MAX_VALUE),
    /** The task is late already, and goes to a contended worker only if no other has room. */
    IMPAIRMENT(1),
    /** The move is optional, so the target needs measured headroom. */
    OVERLOAD(0.7);

    final double maxUtilization;

    Cause(double maxUtilization) {
      this.maxUtilization = maxUtilization;
    }
  }

  private final ClusterLoad load;
  private final List<WorkerLoad> workers;

  // These two are by a worker's index, and are 0 for a candidate that is not among the workers.
  private final double[] restoreLimits;
  private final double[] sourceSpeedFactors;

  private final double meanTasksPerCapacity;

  /** The part of its share of restores that a worker takes while it restores a source or sink. */
  private final double reservedShareFactor;

  /** In a large cluster, lost owners fill these workers, which then need no planned move. */
  private final List<WorkerLoad> underloadedWorkers;

  private int nextSampleIndex;

  /** Chooses among {@code workers}, which is not empty. */
  TargetSelector(ClusterLoad load, List<WorkerLoad> workers) {
    this.load = load;
    this.workers = workers;
    double meanTaskCount =
        workers.stream().mapToInt(WorkerLoad::getTaskCount).average().orElseThrow();
    double meanCapacity =
        workers.stream().mapToDouble(WorkerLoad::computeSpareCapacity).average().orElseThrow();
    sourceSpeedFactors = new double[load.countWorkers()];
    restoreLimits = new double[load.countWorkers()];
    for (WorkerLoad worker : workers) {
      sourceSpeedFactors[worker.getIndex()] =
          worker.hostsSource()
              ? 1
              : worker.getTaskCount() >= meanTaskCount / 2
                  ? COLD_SOURCE_SPEED_FACTOR
                  : FIRST_SOURCE_SPEED_FACTOR;
      double limit = RESTORES_PER_WORKER * worker.computeSpareCapacity() / meanCapacity;
      restoreLimits[worker.getIndex()] = limit < 1 ? limit : Math.rint(limit);
    }
    double reservedCapacity =
        workers.stream()
            .filter(WorkerLoad::restoresSourceOrSink)
            .mapToDouble(WorkerLoad::computeSpareCapacity)
            .sum();
    reservedShareFactor =
        Math.max(0, 1 - MAX_RESERVED_FRACTION * meanCapacity * workers.size() / reservedCapacity);
    meanTasksPerCapacity =
        meanTaskCount
            / workers.stream().mapToDouble(WorkerLoad::getCapacity).average().orElseThrow();
    underloadedWorkers = workers.stream().filter(this::isUnderloadedTarget).toList();
  }

  /**
   * Returns the best other worker that {@code cause} permits, if there is one. Among thousands, a
   * lost owner takes the best of a sample if it would restore alone there, with room to spare.
   */
  @Nullable WorkerLoad selectWorker(Stage stage, TaskPlacement task, Cause cause) {
    if (cause == Cause.REMOVAL
        && stage.getKind() == TaskKind.AGGREGATE
        && workers.size() >= MIN_SAMPLED_WORKER_COUNT) {
      WorkerLoad best = compareWorkers(drawSample(stage, task), stage, task, cause);
      if (best != null
          && (isIdle(best) || isUnderloadedTarget(best))
          && best.predictUtilization(load.getCost(task)) <= LoadTable.OVERLOAD_UTILIZATION) {
        return best;
      }
    }
    return compareWorkers(workers, stage, task, cause);
  }

  /**
   * Returns the workers of the task's group, the underloaded ones, and the next few of all workers.
   */
  private List<WorkerLoad> drawSample(Stage stage, TaskPlacement task) {
    List<WorkerLoad> sample = new ArrayList<>();
    for (TaskPlacement peer : stage.listGroup(task.task())) {
      WorkerLoad worker = load.findWorker(peer.session());
      if (worker != null && isIdle(worker) && !sample.contains(worker)) {
        sample.add(worker);
      }
    }
    underloadedWorkers.stream().filter(this::isUnderloadedTarget).forEach(sample::add);
    for (int count = 0; count < SAMPLE_SIZE; count++) {
      sample.add(workers.get(nextSampleIndex));
      nextSampleIndex = (nextSampleIndex + 1) % workers.size();
    }
    return sample;
  }

  /** Returns whether the worker restores nothing, and has half of the mean spare capacity. */
  private boolean isIdle(WorkerLoad worker) {
    return worker.getRestoreCount() == 0
        && restoreLimits[worker.getIndex()] >= 1
        && !isAvoided(worker);
  }

  /**
   * A large cluster has enough other workers for the restores that a contended or new one slows.
   */
  private boolean isAvoided(WorkerLoad worker) {
    return load.isLargeCluster() && (worker.isContended() || worker.isRampingUp());
  }

  /** Returns whether the worker lacks tasks, as a replacement does, and can restore another now. */
  private boolean isUnderloadedTarget(WorkerLoad worker) {
    return load.isLargeCluster()
        && worker.getTasksPerCapacity() < UNDERLOAD_FACTOR * meanTasksPerCapacity
        && worker.getRestoreCount()
            < Math.min(RESTORES_PER_WORKER, restoreLimits[worker.getIndex()])
        && !isAvoided(worker);
  }

  /**
   * Returns how many times the worker has reached its restore limit. Many tasks wait for a source
   * or sink, so its worker takes fewer large downloads, which would use its CPU time.
   */
  private double rankByRestores(WorkerLoad worker, Stage stage, TaskCost cost) {
    double ratio = worker.getRestoreCount() / restoreLimits[worker.getIndex()];
    boolean isReserved =
        stage.hasRows()
            && worker.restoresSourceOrSink()
            && worker.getRestoreBytes() + cost.stateBytes() >= RESTORE_BYTES_STEP;
    return Math.floor(isReserved ? ratio / reservedShareFactor : ratio);
  }

  /**
   * Ranks a worker for an owner, with 0 as the best. The group must not slow the recovery, so it
   * counts only on a worker that has few tasks or restores nothing else.
   */
  private int rankByGroup(WorkerLoad worker, Stage stage, TaskPlacement task) {
    boolean hasGroup = stage.countTasksInGroup(worker, task.task()) > 0;
    if (stage.getKind() == TaskKind.AGGREGATE && isUnderloadedTarget(worker)) {
      return hasGroup ? 0 : 2;
    }
    if (hasGroup && isIdle(worker)) {
      return worker.getTasksPerCapacity() < SURPLUS_FACTOR * meanTasksPerCapacity ? 1 : 3;
    }
    return 4;
  }

  private @Nullable WorkerLoad compareWorkers(
      List<WorkerLoad> choices, Stage stage, TaskPlacement task, Cause cause) {
    TaskCost cost = load.getCost(task);
    boolean isPartial = stage.getKind() == TaskKind.PARTIAL;
    boolean isAwaitedSource = stage.getKind() == TaskKind.SOURCE && !cost.equals(TaskCost.UNKNOWN);
    boolean needsHeadroom = cause == Cause.OVERLOAD && cost.loopCores() < MIN_HOT_TASK_CORES;
    BitSet avoidedRacks = load.findAvoidedRacks(task);
    double[] criteria = new double[CRITERION_COUNT];
    double[] bestCriteria = new double[CRITERION_COUNT];
    WorkerLoad best = null;
    for (WorkerLoad worker : choices) {
      int index = worker.getIndex();
      double utilization = worker.predictUtilization(cost);
      if (utilization > cause.maxUtilization
          || (needsHeadroom && worker.isContended())
          || worker.getSessionId() == task.session()) {
        continue;
      }
      // Restores share the spare time, whatever their tasks use once they have caught up.
      double spareSpeed = worker.predictSpareSpeed(cost) / (1 + worker.getRestoreCount());
      if (isAwaitedSource && !task.isAssigned()) {
        spareSpeed *= sourceSpeedFactors[index];
      }
      if (load.isLargeCluster() && worker.isContended()) {
        spareSpeed *= CONTENDED_SPEED_FACTOR;
      }
      double slowness = -Math.rint(spareSpeed / SPARE_SPEED_STEP);
      double stageDensity = stage.computeTasksPerCapacity(worker);
      double rackDensity = (double) stage.countTasksInRack(worker) / load.getRackSize(worker);
      criteria[0] =
          utilization > LoadTable.OVERLOAD_UTILIZATION
              ? ClusterLoad.quantizeUtilization(utilization)
              : cause != Cause.REMOVAL && worker.isContended() ? 1 : 0;
      // One failure must not take several of a key's partial tasks, and every recovering task
      // waits for the slowest source.
      criteria[1] = isPartial ? stageDensity : isAwaitedSource ? slowness : 0;
      criteria[2] =
          !isPartial
              ? 0
              : load.isLargeCluster() && !isIdle(worker) ? Double.MAX_VALUE : rackDensity;
      criteria[3] = rankByRestores(worker, stage, cost) + (isAvoided(worker) ? 1 : 0);
      criteria[4] = Math.floor((double) worker.getRestoreBytes() / RESTORE_BYTES_STEP);
      criteria[5] =
          rankByGroup(worker, stage, task) + (avoidedRacks.get(worker.getRackIndex()) ? 1 : 0);
      criteria[6] = slowness;
      criteria[7] = stageDensity;
      criteria[8] = rackDensity;
      criteria[9] = worker.getTasksPerCapacity();
      if (best == null || Arrays.compare(criteria, bestCriteria) < 0) {
        best = worker;
        System.arraycopy(criteria, 0, bestCriteria, 0, CRITERION_COUNT);
      }
    }
    return best;
  }
}
