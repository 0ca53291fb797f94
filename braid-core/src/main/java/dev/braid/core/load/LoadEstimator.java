package dev.braid.core.load;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns a worker's cumulative counters into a {@link LoadMeasurement}.
 *
 * <p>Reading a thread's CPU time is a system call, so tasks are timed on the monotonic clock, and
 * only whole loops on the CPU clock. A loop is also busy while it waits for a core. That shows in
 * the kernel's counter where there is one, and in tasks' times that exceed their loops' CPU time.
 */
public final class LoadEstimator {
  /** A sample's weight falls to 1/e in this time. */
  private static final double SMOOTHING_NANOS = 10e9;

  /** Beyond this, CPU time outside the tasks more likely comes from reads or from the compiler. */
  private static final double MAX_OVERHEAD_FACTOR = 2;

  /** Below this many busy cores, a single pause would look like a lack of CPU. */
  private static final double MIN_CONTENDED_CORES = 0.1;

  /** The counters of one epoch, with its time on its loop and on background threads. */
  public record TaskCounters(
      long key, int epoch, int loop, long loopNanos, long backgroundNanos, long stateBytes) {}

  /**
   * The counters of the worker at {@code nanos}. Those of the loops are sums over all task loops.
   */
  public record Counters(
      long nanos,
      long processCpuNanos,
      long machineBusyNanos,
      long loopCpuNanos,
      long loopWaitNanos,
      List<TaskCounters> tasks) {}

  /** A task's last counters, and its smoothed rates on the monotonic clock. */
  private record TaskRates(TaskCounters counters, double loopRate, double backgroundRate) {}

  private final int loopCount;
  private Counters previous;
  private Map<Long, TaskRates> ratesByKey = new LinkedHashMap<>();
  private double processCores;
  private double loopCores;
  private double loopWaitRate;
  private double foreignCores;
  private double cpuShare = 1;

  public LoadEstimator(int loopCount, Counters initial) {
    this.loopCount = loopCount;
    previous = initial;
  }

  /** Returns the load after the interval from the last call to {@code counters}. */
  public LoadMeasurement addSample(Counters counters, int speed, int coreCount) {
    double intervalNanos = Math.max(1, counters.nanos() - previous.nanos());
    double weight = 1 - StrictMath.exp(-intervalNanos / SMOOTHING_NANOS);
    processCores +=
        weight
            * ((counters.processCpuNanos() - previous.processCpuNanos()) / intervalNanos
                - processCores);
    loopCores +=
        weight * ((counters.loopCpuNanos() - previous.loopCpuNanos()) / intervalNanos - loopCores);
    long foreignNanos =
        counters.machineBusyNanos()
            - previous.machineBusyNanos()
            - (counters.processCpuNanos() - previous.processCpuNanos());
    foreignCores += weight * (foreignNanos / intervalNanos - foreignCores);
    loopWaitRate +=
        weight
            * ((counters.loopWaitNanos() - previous.loopWaitNanos()) / intervalNanos
                - loopWaitRate);
    Map<Long, TaskRates> newRates = new LinkedHashMap<>();
    counters
        .tasks()
        .forEach(task -> newRates.put(task.key(), updateRates(task, intervalNanos, weight)));
    ratesByKey = newRates;
    previous = counters;
    return createMeasurement(speed, coreCount);
  }

  private TaskRates updateRates(TaskCounters task, double intervalNanos, double weight) {
    TaskRates earlier = ratesByKey.get(task.key());
    if (earlier == null) {
      TaskRates first =
          new TaskRates(
              task, task.loopNanos() / intervalNanos, task.backgroundNanos() / intervalNanos);
      // A new task counts fully at once, so the worker's averages must not lag behind it.
      double unweightedShare = (1 - weight) * cpuShare;
      loopCores += unweightedShare * first.loopRate();
      processCores += unweightedShare * (first.loopRate() + first.backgroundRate());
      return first;
    }
    if (earlier.counters().epoch() != task.epoch()) {
      return new TaskRates(task, earlier.loopRate(), earlier.backgroundRate());
    }
    double loopRate = (task.loopNanos() - earlier.counters().loopNanos()) / intervalNanos;
    double backgroundRate =
        (task.backgroundNanos() - earlier.counters().backgroundNanos()) / intervalNanos;
    return new TaskRates(
        task,
        earlier.loopRate() + weight * (loopRate - earlier.loopRate()),
        earlier.backgroundRate() + weight * (backgroundRate - earlier.backgroundRate()));
  }

  private LoadMeasurement createMeasurement(int speed, int coreCount) {
    double loopRate = ratesByKey.values().stream().mapToDouble(TaskRates::loopRate).sum();
    double totalRate =
        loopRate + ratesByKey.values().stream().mapToDouble(TaskRates::backgroundRate).sum();
    double busyRate = Math.max(loopRate, loopCores + loopWaitRate);
    cpuShare = busyRate < MIN_CONTENDED_CORES ? 1 : loopCores / busyRate;
    double loopFactor = computeFactor(loopCores, loopRate);
    double totalFactor = computeFactor(processCores, totalRate);
    List<TaskLoad> tasks =
        ratesByKey.values().stream()
            .map(
                rates ->
                    new TaskLoad(
                        rates.counters().key(),
                        rates.counters().loop(),
                        loopFactor * rates.loopRate(),
                        totalFactor * (rates.loopRate() + rates.backgroundRate()),
                        rates.counters().stateBytes()))
            .toList();
    return new LoadMeasurement(
        speed,
        coreCount,
        cpuShare,
        Math.max(0, loopCores - loopFactor * loopRate) / loopCount,
        Math.max(0, processCores - totalFactor * totalRate),
        Math.max(0, Math.min(1, foreignCores / coreCount)),
        tasks);
  }

  /** Returns the CPU time that each second in a task accounts for. */
  private static double computeFactor(double usedCores, double taskRate) {
    return taskRate > 0 ? Math.min(MAX_OVERHEAD_FACTOR, Math.max(0, usedCores) / taskRate) : 0;
  }
}
