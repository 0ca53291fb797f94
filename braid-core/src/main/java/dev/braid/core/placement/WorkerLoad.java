package dev.braid.core.placement;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.load.LoadMeasurement;
import java.util.Arrays;

/** One worker's task counts and predicted utilization during a round of placement. */
final class WorkerLoad {
  /** Even a saturated worker takes a part of the restores, in case all are saturated. */
  private static final double MIN_HEADROOM = 0.1;

  /**
   * More idle time earns no more restores, because an idle JVM has compiled little of their code.
   */
  private static final double MAX_HEADROOM = 0.5;

  private final WorkerSession session;
  private final int index;
  private final int rackIndex;
  private final LoadMeasurement measurement;
  private final double speed;
  private final double rampFactor;
  private final boolean isContended;
  private final int[] loopTaskCounts;
  private final double[] loopUtilizations;
  private double coreUtilization;
  private double meanLoopUtilization;
  private double minLoopUtilization = Double.NaN;
  private int taskCount;
  private int restoreCount;
  private long restoreBytes;
  private boolean hostsSource;
  private boolean restoresSourceOrSink;

  /** {@code speed} is relative to the median worker. The utilization starts without any task. */
  WorkerLoad(
      WorkerSession session,
      int index,
      int rackIndex,
      LoadMeasurement measurement,
      double speed,
      double rampFactor,
      boolean isContended) {
    this.isContended = isContended;
    this.session = session;
    this.index = index;
    this.rackIndex = rackIndex;
    this.measurement = measurement;
    this.speed = speed;
    this.rampFactor = rampFactor;
    loopTaskCounts = new int[session.registration().loopCount()];
    loopUtilizations = new double[loopTaskCounts.length];
    meanLoopUtilization = measurement.baseLoopCores() / measurement.cpuShare();
    Arrays.fill(loopUtilizations, meanLoopUtilization);
    coreUtilization = measurement.baseCores() / measurement.coreCount();
  }

  int getSessionId() {
    return session.id();
  }

  /** Returns the worker's index among the candidates. */
  int getIndex() {
    return index;
  }

  String getRack() {
    return session.getNode().rack();
  }

  int getRackIndex() {
    return rackIndex;
  }

  int getLoopCount() {
    return loopTaskCounts.length;
  }

  /** Returns the number of event loops of median speed that this worker equals. */
  double getCapacity() {
    return getLoopCount() * speed;
  }

  int getTaskCount() {
    return taskCount;
  }

  int getTaskCount(int loop) {
    return loopTaskCounts[loop];
  }

  double getTasksPerCapacity() {
    return taskCount / getCapacity();
  }

  int getRestoreCount() {
    return restoreCount;
  }

  long getRestoreBytes() {
    return restoreBytes;
  }

  boolean restoresSourceOrSink() {
    return restoresSourceOrSink;
  }

  boolean isContended() {
    return isContended;
  }

  /** Returns whether the session is too young for its JVM to have compiled a restore's code. */
  boolean isRampingUp() {
    return rampFactor < 1;
  }

  boolean hostsSource() {
    return hostsSource;
  }

  double getLoopUtilization(int loop) {
    return loopUtilizations[loop];
  }

  /** Returns the utilization that delays the tasks on {@code loop}. */
  double getUtilization(int loop) {
    return Math.max(coreUtilization, loopUtilizations[loop]);
  }

  /** Returns the utilization of its cores or its busiest loop, without the wait for a core. */
  double computeOwnUtilization() {
    return Math.max(
        coreUtilization,
        Arrays.stream(loopUtilizations).max().orElseThrow() * measurement.cpuShare());
  }

  /** Returns the capacity that is free for restores. */
  double computeSpareCapacity() {
    double headroom =
        Math.max(MIN_HEADROOM, 1 - Math.max(getMachineUtilization(), meanLoopUtilization));
    return getCapacity() * measurement.cpuShare() * rampFactor * Math.min(MAX_HEADROOM, headroom);
  }

  /** Returns the utilization after adding a task of {@code cost} to the least busy loop. */
  double predictUtilization(TaskCost cost) {
    if (Double.isNaN(minLoopUtilization)) {
      minLoopUtilization = Arrays.stream(loopUtilizations).min().orElseThrow();
    }
    return Math.max(
        coreUtilization + computeCoreShare(cost), minLoopUtilization + computeLoopShare(cost));
  }

  /**
   * Returns the speed at which a task of {@code cost} could catch up here, relative to an idle
   * median worker.
   */
  double predictSpareSpeed(TaskCost cost) {
    double utilization =
        Math.max(predictUtilization(cost), getMachineUtilization() + computeCoreShare(cost));
    return speed * rampFactor * Math.max(0, 1 - utilization);
  }

  void addTask(TaskId task, int loop, TaskCost cost) {
    updateLoad(loop, cost, 1);
    hostsSource |= task.kind() == TaskKind.SOURCE;
  }

  void removeTask(int loop, TaskCost cost) {
    updateLoad(loop, cost, -1);
  }

  void countRestore(Stage stage, TaskCost cost) {
    restoresSourceOrSink |= !stage.hasRows();
    restoreCount++;
    restoreBytes += cost.stateBytes();
  }

  private void updateLoad(int loop, TaskCost cost, int sign) {
    loopTaskCounts[loop] += sign;
    taskCount += sign;
    coreUtilization += sign * computeCoreShare(cost);
    loopUtilizations[loop] += sign * computeLoopShare(cost);
    meanLoopUtilization += sign * computeLoopShare(cost) / getLoopCount();
    minLoopUtilization = Double.NaN;
  }

  private double getMachineUtilization() {
    return coreUtilization + measurement.foreignUtilization();
  }

  private double computeCoreShare(TaskCost cost) {
    return cost.totalCores() / (speed * measurement.coreCount());
  }

  private double computeLoopShare(TaskCost cost) {
    return cost.loopCores() / (speed * measurement.cpuShare());
  }
}
