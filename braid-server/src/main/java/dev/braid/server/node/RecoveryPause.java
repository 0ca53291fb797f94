package dev.braid.server.node;

import dev.braid.base.runtime.Clock;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.PreloadAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Pauses a worker's bulk downloads from the arrival of a task epoch until all new epochs publish,
 * so that those load their checkpoints and replay first. Thread-safe.
 */
final class RecoveryPause {
  /** An epoch may wait for another worker for any time, or for the download itself. */
  static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Clock clock;
  private final LongConsumer onPauseEndChange;
  private final Map<Integer, Set<Epoch>> epochsByLoop = new HashMap<>();
  private final Set<Epoch> recoveringEpochs = new HashSet<>();
  private long startNanos;
  private long endNanos;

  /** How long a pause could last from {@link #endNanos} on. It grows with the time without one. */
  private long budgetNanos = MAX_PAUSE_NANOS;

  private record Epoch(int jobId, TaskId task, int number) {}

  /** {@code onPauseEndChange} gets the time from which bulk downloads may start. */
  RecoveryPause(Clock clock, LongConsumer onPauseEndChange) {
    this.clock = clock;
    this.onPauseEndChange = onPauseEndChange;
    this.endNanos = clock.getNanos();
  }

  /** Must be called before the loop gets {@code assignment}. */
  synchronized void handleAssignment(int loopIndex, HostAssignment assignment) {
    Set<Epoch> epochs = new HashSet<>();
    assignment
        .tasks()
        .forEach(task -> epochs.add(new Epoch(task.jobId(), task.task(), task.epoch())));
    assignment.preloads().stream()
        .filter(PreloadAssignment::isEarlyLoad)
        .forEach(early -> epochs.add(new Epoch(early.jobId(), early.task(), early.earlyEpoch())));
    Set<Epoch> previousEpochs = epochsByLoop.getOrDefault(loopIndex, Set.of());
    epochsByLoop.put(loopIndex, epochs);
    epochs.stream().filter(epoch -> !previousEpochs.contains(epoch)).forEach(this::addEpoch);
    previousEpochs.stream().filter(epoch -> !epochs.contains(epoch)).forEach(this::removeEpoch);
  }

  synchronized void handleTaskReport(TaskReport report) {
    if (report.state() != TaskState.RESTORING && report.state() != TaskState.CATCHING_UP) {
      removeEpoch(new Epoch(report.jobId(), report.task(), report.epoch()));
    }
  }

  /** Any sequence of epochs pauses the downloads for at most half of the time, in the long run. */
  private void addEpoch(Epoch epoch) {
    long nowNanos = clock.getNanos();
    if (recoveringEpochs.isEmpty() || nowNanos - startNanos >= 2 * MAX_PAUSE_NANOS) {
      recoveringEpochs.clear();
      startNanos = nowNanos;
      endNanos = nowNanos + Math.min(MAX_PAUSE_NANOS, budgetNanos + (nowNanos - endNanos));
      budgetNanos = 0;
      onPauseEndChange.accept(endNanos);
    }
    recoveringEpochs.add(epoch);
  }

  private void removeEpoch(Epoch epoch) {
    if (recoveringEpochs.remove(epoch) && recoveringEpochs.isEmpty()) {
      budgetNanos = Math.max(0, endNanos - clock.getNanos());
      endNanos -= budgetNanos;
      onPauseEndChange.accept(endNanos);
    }
  }
}
