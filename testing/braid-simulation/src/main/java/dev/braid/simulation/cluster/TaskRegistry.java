package dev.braid.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Where each task's newest epoch runs and in which state, as no single node can know it. */
public final class TaskRegistry {
  /** One epoch of a task. */
  public record Instance(WorkerLoop loop, int epoch, TaskState state) {}

  private record Trigger(Predicate<TaskReport> filter, Runnable action) {}

  private final Map<TaskId, Instance> instances = new HashMap<>();
  private final Map<TaskId, WorkerProcess> successors = new HashMap<>();
  private final List<Trigger> triggers = new ArrayList<>();

  public void handleAssignment(WorkerLoop loop, TaskAssignment task) {
    if (task.epoch() > getEpoch(task.task())) {
      instances.put(task.task(), new Instance(loop, task.epoch(), TaskState.RESTORING));
    }
  }

  public void handlePreload(WorkerLoop loop, TaskId task) {
    successors.put(task, loop.getWorker());
  }

  /** Returns the worker that was last told to preload the task, or else the task's own. */
  public WorkerProcess getSuccessor(TaskId task) {
    return successors.getOrDefault(task, getInstance(task).loop().getWorker());
  }

  public void handleTaskReport(WorkerLoop loop, TaskReport report) {
    if (report.epoch() >= getEpoch(report.task())) {
      instances.put(report.task(), new Instance(loop, report.epoch(), report.state()));
    }
    for (Trigger trigger : List.copyOf(triggers)) {
      if (trigger.filter().test(report)) {
        triggers.remove(trigger);
        trigger.action().run();
      }
    }
  }

  /** Runs {@code action} once, inside the step that makes the next matching report. */
  public void addTrigger(Predicate<TaskReport> filter, Runnable action) {
    triggers.add(new Trigger(filter, action));
  }

  public @Nullable Instance findInstance(TaskId task) {
    return instances.get(task);
  }

  public Instance getInstance(TaskId task) {
    return requireNonNull(instances.get(task), () -> task + " was never assigned");
  }

  public int getEpoch(TaskId task) {
    Instance instance = instances.get(task);
    return instance == null ? 0 : instance.epoch();
  }

  /** Returns whether the task publishes, even if it is still lagging. */
  public boolean isRunning(TaskId task) {
    Instance instance = instances.get(task);
    return instance != null
        && instance.state().isPublishing()
        && instance.loop().getWorker().getProcess().isAlive();
  }
}
