package dev.braid.simulation.checker;

import dev.braid.core.host.PreloadAssignment;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.Violation;
import dev.braid.state.ParentStore;
import dev.braid.state.StoreSpecification;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * P4: a task's store requests stay in its own prefixes, and no task outside the {@link FaultScope}
 * gets a new epoch, except one for each planned move. An added sink permits one move of each owner.
 * A rescale permits one restart of each sender, and those of its splits.
 */
public final class LocalRecoveryChecker {
  private record RescaledTask(TaskId task, int parentCount) {}

  private final FaultScope scope;
  private final Map<RescaledTask, Integer> rescaleHandoverEpochs = new HashMap<>();
  private final Map<RescaledTask, Integer> sinkRestartCounts = new HashMap<>();
  private final Map<TaskId, Integer> epochs = new HashMap<>();
  private final Map<TaskId, Integer> handedOverEpochs = new HashMap<>();
  private final Map<TaskId, TaskReport> lastReports = new HashMap<>();
  private final Map<TaskId, String> preloadMachines = new HashMap<>();
  private final Map<WorkerLoop, Set<String>> assignedStores = new HashMap<>();

  public LocalRecoveryChecker(FaultScope scope) {
    this.scope = scope;
  }

  public void checkAssignment(JobTopology topology, WorkerLoop loop, TaskAssignment task) {
    if (topology.awaitsStart()) {
      // The epoch opens no store, and the job's start replaces it.
      return;
    }

    if (topology.parallelism().awaitsSplit(task.task())) {
      // The epoch only preloads its parent, and the split replaces it.
      assignedStores
          .computeIfAbsent(loop, ignored -> new HashSet<>())
          .add(topology.getStoragePrefix(topology.parallelism().findCurrentOwner(task.task())) + 0);
      return;
    }
    if (!epochs.containsKey(task.task())) {
      scope.recordFirstAssignment(task.task(), loop.getWorker().getMachine());
    }
    int previousEpoch = epochs.getOrDefault(task.task(), task.epoch());
    if (task.isHandingOver()) {
      boolean isSinkHandover =
          hasAddedSink(topology, task.task()) && scope.startSinkHandover(task.task(), task.epoch());
      if (!isSinkHandover
          && !startRescaleHandover(topology, task)
          && !scope.permitsMoveFrom(loop.getWorker().getMachine())) {
        throw new Violation(
            LocalRecoveryChecker.class,
            topology.getTaskName(task.task()) + " moves without a drain or a join");
      }
      handedOverEpochs.put(task.task(), task.epoch());
      String target = preloadMachines.get(task.task());
      if (target != null) {
        scope.recordMoveTarget(task.task(), target);
      }
    }
    boolean hasMoved = handedOverEpochs.getOrDefault(task.task(), -1) == task.epoch() - 1;
    if (hasMoved) {
      scope.recordMoveTarget(task.task(), loop.getWorker().getMachine());
    }
    if (task.epoch() > previousEpoch
        && !followsSplit(topology, task)
        && !hasMoved
        && !scope.includesTask(task.task())) {
      throw new Violation(
          LocalRecoveryChecker.class,
          topology.getTaskName(task.task()) + " was not hit, but has epoch " + task.epoch());
    }
    epochs.merge(task.task(), task.epoch(), Math::max);
    assignedStores
        .computeIfAbsent(loop, ignored -> new HashSet<>())
        .add(topology.getStoragePrefix(task.task()) + task.epoch());
  }

  /** An owner that is still restoring when it gains a sink restarts at once, as its handover. */
  public void recordReport(JobTopology topology, TaskReport report, long nowNanos) {
    TaskReport previous = lastReports.put(report.task(), report);
    if (previous != null
        && previous.state() == TaskState.RESTORING
        && report.state() == TaskState.HELD
        && report.knownSinkCount() > previous.knownSinkCount()
        && hasAddedSink(topology, report.task())
        && scope.startSinkHandover(report.task(), report.epoch())) {
      handedOverEpochs.put(report.task(), report.epoch());
    }
    scope.recordReport(topology, report, nowNanos);
  }

  /**
   * A preloader's store has epoch 0 or the next one. Neither is active, so any write is a
   * violation.
   */
  public void recordPreload(JobTopology topology, WorkerLoop loop, PreloadAssignment preload) {
    preloadMachines.put(preload.task(), loop.getWorker().getMachine());
    assignedStores
        .computeIfAbsent(loop, ignored -> new HashSet<>())
        .add(topology.getStoragePrefix(preload.task()) + preload.earlyEpoch());
  }

  /** Checks that {@code store} is that of an epoch that {@code loop} was assigned. */
  public void checkOpenedStore(WorkerLoop loop, StoreSpecification store) {
    if (!assignedStores.getOrDefault(loop, Set.of()).contains(store.prefix() + store.epoch())) {
      throw new Violation(
          LocalRecoveryChecker.class,
          loop.getThread().getName() + " opens " + store.prefix() + " of a task that it lacks");
    }
  }

  public void checkStoreRequest(StoreSpecification store, RemoteService.Request request) {
    ParentStore parent = store.parent();
    boolean isInherited =
        parent != null
            && !List.of("put", "delete", "compareAndSwap").contains(request.operation())
            && Stream.of(parent.prefix(), parent.backupPrefix())
                .anyMatch(request.target()::startsWith);
    if (!isInherited
        && !request.target().startsWith(store.prefix())
        && !request.target().startsWith(store.backup().prefix())) {
      throw new Violation(
          LocalRecoveryChecker.class, "the task of " + store.prefix() + " sends " + request);
    }
  }

  /**
   * A task that copies its base may also read the objects of the same task of the {@code original}
   * job. A child shares the prefixes of its parent in each job.
   */
  public static void checkCopyRequest(
      StoreSpecification store,
      @Nullable StoreSpecification original,
      RemoteService.Request request) {
    boolean isRead =
        request.operation().startsWith("get") || request.operation().startsWith("list");
    if ((isRead && original != null ? Stream.of(store, original) : Stream.of(store))
        .flatMap(
            each ->
                each.parent() == null
                    ? Stream.of(each.prefix(), each.backup().prefix())
                    : Stream.of(
                        each.prefix(),
                        each.backup().prefix(),
                        each.parent().prefix(),
                        each.parent().backupPrefix()))
        .noneMatch(request.target()::startsWith)) {
      throw new Violation(
          LocalRecoveryChecker.class, "the copy to " + store.prefix() + " sends " + request);
    }
  }

  /** A rescale stops one epoch of each source, each partial task and each parent. */
  private boolean startRescaleHandover(JobTopology topology, TaskAssignment task) {
    Rescale rescale = topology.parallelism().rescale();
    return rescale != null
        && task.task().kind() != TaskKind.SINK
        && rescaleHandoverEpochs.computeIfAbsent(
                new RescaledTask(task.task(), rescale.parentCount()), unused -> task.epoch())
            == task.epoch();
  }

  /**
   * Returns whether a split explains the new epoch of {@code task}. It is a child's first one, or a
   * sink's first one since a further parent of its view was split.
   */
  private boolean followsSplit(JobTopology topology, TaskAssignment task) {
    Rescale rescale = topology.parallelism().rescale();
    if (rescale == null) {
      return false;
    }
    if (task.task().kind() != TaskKind.SINK) {
      return task.task().kind() == TaskKind.AGGREGATE
          && task.epoch() == rescale.getFirstChildEpoch(task.task());
    }
    int view = topology.plan().sinks().get(task.task().stage()).view();
    long splitCount =
        IntStream.range(0, rescale.parentCount())
            .filter(parent -> rescale.isSplit(new TaskId(TaskKind.AGGREGATE, view, parent)))
            .count();
    int restartCount = task.epoch() - epochs.getOrDefault(task.task(), task.epoch());
    return sinkRestartCounts.merge(
            new RescaledTask(task.task(), rescale.parentCount()), restartCount, Integer::sum)
        <= splitCount;
  }

  private static boolean hasAddedSink(JobTopology topology, TaskId task) {
    return task.kind() == TaskKind.AGGREGATE
        && topology.plan().sinks().stream()
            .anyMatch(sink -> sink.addedLater() && sink.view() == task.stage());
  }
}
