package dev.braid.simulation.scale;

import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.cluster.TaskObserver;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.Violation;
import dev.braid.state.StoreSpecification;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Knows where each task runs, and fails the run if one restarts that no failure hit (P4). */
final class TaskTracker implements TaskObserver {
  private final Map<TaskId, String> machines = new HashMap<>();
  private final Set<TaskId> runningTasks = new HashSet<>();
  private @Nullable JobTopology topology;
  private boolean isCancelling;

  @Override
  public void handleAssignment(WorkerLoop loop, HostAssignment assignment) {
    if (topology == null && !assignment.jobs().isEmpty()) {
      topology = assignment.jobs().get(0).getTopology();
    }
  }

  @Override
  public void handleTaskReport(WorkerLoop loop, TaskReport report) {
    // A running task reports again when its checkpoint record changes.
    boolean hasStopped =
        runningTasks.contains(report.task()) && report.state() != TaskState.RUNNING;
    if (isCancelling && report.state() == TaskState.STOPPED) {
      runningTasks.remove(report.task());
    } else if (hasStopped || report.cause() != null) {
      throw new Violation(TaskTracker.class, "no failure explains " + report);
    }
    machines.put(report.task(), loop.getWorker().getMachine());
    if (report.state() == TaskState.RUNNING) {
      runningTasks.add(report.task());
    }
  }

  @Override
  public Consumer<RemoteService.Request> handleStoreOpened(
      WorkerLoop loop, StoreSpecification store) {
    return request -> {};
  }

  JobTopology getTopology() {
    return Objects.requireNonNull(topology, "no worker knows the job");
  }

  /** While {@code isCancelling}, tasks may stop. */
  void setCancelling(boolean isCancelling) {
    this.isCancelling = isCancelling;
  }

  int countRunningTasks() {
    return runningTasks.size();
  }

  String getMachine(TaskId task) {
    return Objects.requireNonNull(machines.get(task));
  }

  Set<String> listSourceMachines() {
    return machines.entrySet().stream()
        .filter(entry -> entry.getKey().kind() == TaskKind.SOURCE)
        .map(Map.Entry::getValue)
        .collect(Collectors.toSet());
  }

  /** Returns the tasks of {@code lostMachines}, which no longer count as running. */
  Set<TaskId> removeTasks(Collection<String> lostMachines) {
    Set<TaskId> lostTasks =
        runningTasks.stream()
            .filter(task -> lostMachines.contains(machines.get(task)))
            .collect(Collectors.toSet());
    runningTasks.removeAll(lostTasks);
    return lostTasks;
  }
}
