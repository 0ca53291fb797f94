package dev.braid.blackbox.check;

import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.TaskSample;
import dev.braid.blackbox.history.TaskSample.Task;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** P4: only a task that a fault has hit gets a new epoch, and no tasks share saved state. */
final class LocalRecoveryChecker {
  private record Sighting(Task task, long startMicros) {}

  private LocalRecoveryChecker() {}

  static Findings checkHistory(History history, List<FaultWindow> windows) {
    Findings findings = new Findings("LocalRecoveryChecker (P4)");
    Map<String, Sighting> newestSightings = new HashMap<>();
    int restartCount = 0;
    for (TaskSample sample : history.taskSamples()) {
      for (Task task : sample.tasks()) {
        Sighting previous = newestSightings.get(task.id());
        if (previous != null && task.epoch() < previous.task().epoch()) {
          // A coordinator that lags behind has answered.
          continue;
        }
        newestSightings.put(task.id(), new Sighting(task, sample.startMicros()));
        // A task that an update has added has epoch 0 until it is placed.
        if (previous == null || task.epoch() <= Math.max(1, previous.task().epoch())) {
          continue;
        }
        restartCount++;
        if (windows.stream()
            .noneMatch(
                window ->
                    window.mayRestartTask(task.id())
                        && window.overlapsInterval(previous.startMicros(), sample.endMicros()))) {
          findings.addViolation(
              "a task restarted that no fault had hit",
              previous.task(),
              task,
              Overload.describeStalls(history, sample.startMicros(), sample.endMicros()));
        }
      }
    }
    List<Task> tasks = newestSightings.values().stream().map(Sighting::task).toList();
    for (Task task : tasks) {
      tasks.stream()
          .filter(other -> !other.id().equals(task.id()))
          .filter(other -> other.storagePrefix().startsWith(task.storagePrefix()))
          .forEach(other -> findings.addViolation("two storage prefixes overlap", task, other));
    }
    findings.addFigure(restartCount + " restarts among " + tasks.size() + " tasks");
    return findings;
  }
}
