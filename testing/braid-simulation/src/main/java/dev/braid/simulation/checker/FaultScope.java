package dev.braid.simulation.checker;

import dev.braid.base.runtime.Clock;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.KeyRouter;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The tasks and workers that the faults of a run have hit. P3 and P4 are promises about all others.
 * The scope is unbounded once a fault was injected whose reach is not known beforehand, such as a
 * lossy network.
 */
public final class FaultScope {
  private record SinkHandover(int epoch, long endNanos) {}

  private final LongSupplier clockNanos;
  private final Map<TaskId, SinkHandover> sinkHandovers = new HashMap<>();
  private final Map<TaskId, Long> startNanosByAddedTask = new HashMap<>();
  private final Set<TaskId> tasks = new HashSet<>();
  private final Map<String, Long> faultEndNanosByMachine = new HashMap<>();
  private final Set<String> drainedMachines = new HashSet<>();
  private final Map<TaskId, String> lastMoveTargets = new HashMap<>();
  private boolean isBounded = true;
  private boolean hasOverlappingFaults;
  private Runnable onClusterFault = () -> {};

  FaultScope(LongSupplier clockNanos) {
    this.clockNanos = clockNanos;
  }

  /** Removes this job's bound once a fault of {@code other} reaches beyond that job's tasks. */
  public void shareClusterWith(FaultScope other) {
    other.onClusterFault = this::removeBound;
  }

  public void addTask(TaskId task) {
    tasks.add(task);
  }

  /** Adds {@code task} and, for a source, the added views' sources of the same partition. */
  public void addKafkaClient(TaskId task) {
    addTask(task);
    if (task.kind() == TaskKind.SOURCE) {
      startNanosByAddedTask.keySet().stream()
          .filter(added -> added.kind() == TaskKind.SOURCE && added.index() == task.index())
          .forEach(this::addTask);
    }
  }

  /** Declares that an update will add {@code task}. P3 covers it once it publishes. */
  public void declareAddedTask(TaskId task) {
    startNanosByAddedTask.put(task, Clock.NEVER);
  }

  /** A fault of {@code machine} also hits an added task that is first placed there meanwhile. */
  void recordFirstAssignment(TaskId task, String machine) {
    if (isAddedTask(task) && hasActiveFault(machine)) {
      addTask(task);
    }
  }

  boolean isAddedTask(TaskId task) {
    return startNanosByAddedTask.containsKey(task);
  }

  /**
   * From now on, a fault of a planned move's target hits the task, unless it ends before the
   * handover.
   */
  public void declareOverlappingFaults() {
    hasOverlappingFaults = true;
  }

  void recordMoveTarget(TaskId task, String machine) {
    if (hasOverlappingFaults) {
      lastMoveTargets.put(task, machine);
      if (hasActiveFault(machine)) {
        addTask(task);
      }
    }
  }

  /** Records a fault of {@code machine} that begins now and lasts for {@code durationNanos}. */
  public void addMachine(String machine, long durationNanos) {
    faultEndNanosByMachine.merge(machine, clockNanos.getAsLong() + durationNanos, Math::max);
    lastMoveTargets.forEach(
        (task, target) -> {
          if (target.equals(machine)) {
            addTask(task);
          }
        });
    onClusterFault.run();
  }

  public void addDrainedMachine(String machine) {
    drainedMachines.add(machine);
    onClusterFault.run();
  }

  /**
   * Exempts an owner from P3 while it restarts to feed an added sink. Returns false if another
   * epoch has done so already.
   */
  boolean startSinkHandover(TaskId owner, int epoch) {
    return sinkHandovers
            .computeIfAbsent(owner, unused -> new SinkHandover(epoch, Clock.NEVER))
            .epoch()
        == epoch;
  }

  /**
   * Ends the exemption of an owner once its next epoch publishes all keys. Split keys wait for a
   * partial task that a fault has hit.
   */
  void recordReport(JobTopology topology, TaskReport report, long nowNanos) {
    if (report.state().isPublishing() && isAddedTask(report.task())) {
      startNanosByAddedTask.merge(report.task(), nowNanos, Math::min);
    }
    SinkHandover handover = sinkHandovers.get(report.task());
    if (handover == null || report.epoch() <= handover.epoch() || !report.state().isPublishing()) {
      return;
    }
    if (report.state() == TaskState.RUNNING
        || Collections.disjoint(tasks, new KeyRouter(topology).listCandidates(report.task()))) {
      sinkHandovers.put(
          report.task(),
          new SinkHandover(handover.epoch(), Math.min(handover.endNanos(), nowNanos)));
    }
  }

  /** Returns when an added task first published, or an owner's handover ended, or else 0. */
  long getStartNanos(TaskId task) {
    SinkHandover handover = sinkHandovers.get(task);
    return handover == null ? startNanosByAddedTask.getOrDefault(task, 0L) : handover.endNanos();
  }

  public void removeBound() {
    isBounded = false;
    onClusterFault.run();
  }

  public boolean isBounded() {
    return isBounded;
  }

  boolean includesTask(TaskId task) {
    return !isBounded || tasks.contains(task);
  }

  /** Returns whether {@code machine} is drained, or a worker may have rejoined for its share. */
  boolean permitsMoveFrom(String machine) {
    return !isBounded || drainedMachines.contains(machine) || !faultEndNanosByMachine.isEmpty();
  }

  boolean includesMachine(String machine) {
    return !isBounded || faultEndNanosByMachine.containsKey(machine);
  }

  /** A fault counts for as long as it may still get its worker revoked. */
  private boolean hasActiveFault(String machine) {
    Long endNanos = faultEndNanosByMachine.get(machine);
    return endNanos != null && clockNanos.getAsLong() - endNanos <= RevocationChecker.HEALING_NANOS;
  }
}
