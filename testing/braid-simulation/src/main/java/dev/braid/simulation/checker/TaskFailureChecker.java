package dev.braid.simulation.checker;

import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/** No task throws an exception or fails, unless a fault has broken one of its assumptions. */
public final class TaskFailureChecker {
  private final List<TaskReport> permittedFailures = new ArrayList<>();
  private final Set<TaskId> corruptedTasks = new HashSet<>();
  private final Set<String> destroyedObjects = new HashSet<>();
  private Predicate<TaskId> mayFail = task -> false;
  private boolean expectsRepairs;
  private int refusalCount;

  /** Declares that a repair was refused, because it could lower rows. */
  public void recordRefusal() {
    refusalCount++;
  }

  public void resetRefusalCount() {
    refusalCount = 0;
  }

  /** Returns the number of consecutive repairs that were refused. */
  public int getRefusalCount() {
    return refusalCount;
  }

  /** Declares that any task may fail, and must run again unless its repair is refused. */
  public void expectRepairs() {
    expectsRepairs = true;
  }

  public boolean expectsRepairs() {
    return expectsRepairs;
  }

  /** Declares that a fault has deleted or corrupted {@code name}, which takes a repair. */
  public void recordDestroyedObject(String name) {
    destroyedObjects.add(name);
  }

  /** Declares that a fault has made a permanent failure of {@code tasks} the right outcome. */
  public void permitFailures(Predicate<TaskId> tasks) {
    mayFail = mayFail.or(tasks);
  }

  /** Declares that a checkpoint of {@code task} is corrupt. The task must survive the first one. */
  public void recordCorruption(TaskId task) {
    if (!corruptedTasks.add(task)) {
      permitFailures(task::equals);
    }
  }

  public List<TaskReport> getPermittedFailures() {
    return Collections.unmodifiableList(permittedFailures);
  }

  /**
   * Checks one report.
   *
   * @param isSuperseded whether a later epoch exists; its deletions may fail an earlier one, which
   *     is harmless as long as the coordinators ignore that
   */
  public void checkReport(String taskName, TaskReport report, boolean isSuperseded) {
    String cause = Objects.toString(report.cause(), "");
    boolean hasFailed = report.state() == TaskState.FAILED;
    if (hasFailed && cause.isEmpty()) {
      throw new Violation(TaskFailureChecker.class, taskName + " failed without a cause");
    }
    if (hasFailed && (isSuperseded || expectsRepairs)) {
      return;
    }
    // A running task that finds a destroyed object restarts first, and fails while it restores.
    if (destroyedObjects.stream().anyMatch(name -> cause.contains(": object " + name + " "))) {
      return;
    }
    if (mayFail.test(report.task())) {
      if (hasFailed) {
        permittedFailures.add(report);
      }
    } else if (hasFailed || cause.contains("Exception") || cause.contains("Error")) {
      throw new Violation(
          TaskFailureChecker.class,
          "%s epoch %d is %s: %s".formatted(taskName, report.epoch(), report.state(), cause));
    }
  }
}
