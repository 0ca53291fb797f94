package dev.braid.blackbox.check;

import dev.braid.blackbox.history.Fault;
import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.TaskSample;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A fault with its recovery: until all tasks run, at least 3 s after the repair. A fault of all
 * tasks already ends once they all publish again, although they may still be catching up.
 *
 * @param failedTasks the fault's tasks, and those that were on its workers during the window
 */
record FaultWindow(Fault fault, long startMicros, long endMicros, Set<String> failedTasks) {
  /** A cluster may need this long to notice a fault that was repaired at once. */
  private static final long DETECTION_MICROS = 3_000_000;

  static List<FaultWindow> findWindows(History history, Collection<KeyHistory> keys) {
    return history.faults().stream()
        .sorted(Comparator.comparingLong(Fault::startMs))
        .map(fault -> createWindow(fault, history.taskSamples(), keys))
        .toList();
  }

  boolean overlapsInterval(long fromMicros, long toMicros) {
    return fromMicros <= endMicros && toMicros >= startMicros;
  }

  boolean mayRestartTask(String task) {
    return fault.global() || failedTasks.contains(task);
  }

  boolean affectsTask(String task) {
    return fault.kafka() || mayRestartTask(task);
  }

  boolean affectsAnyTask() {
    return fault.global() || fault.kafka() || !failedTasks.isEmpty();
  }

  private static FaultWindow createWindow(
      Fault fault, List<TaskSample> samples, Collection<KeyHistory> keys) {
    long startMicros = fault.startMs() * 1000;
    long endMicros = Long.MAX_VALUE;
    List<TaskSample> samplesInWindow = new ArrayList<>();
    for (TaskSample sample : samples) {
      if (sample.endMicros() < startMicros) {
        samplesInWindow.clear();
      }
      samplesInWindow.add(sample);
      if (sample.startMicros() >= fault.endMs() * 1000 + DETECTION_MICROS
          && sample.areAllRunning()) {
        endMicros = sample.endMicros();
        break;
      }
    }
    if (fault.global()) {
      long repairMicros = fault.endMs() * 1000;
      long publishingMicros = FirstPublications.findLastMicros(keys, repairMicros);
      endMicros = Math.min(endMicros, Math.max(repairMicros + DETECTION_MICROS, publishingMicros));
    }
    Set<String> failedTasks = new TreeSet<>(fault.tasks());
    samplesInWindow.stream()
        .flatMap(sample -> sample.tasks().stream())
        .filter(task -> task.worker() != null && fault.workers().contains(task.worker()))
        .forEach(task -> failedTasks.add(task.id()));
    return new FaultWindow(fault, startMicros, endMicros, failedTasks);
  }
}
