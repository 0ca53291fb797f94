package dev.braid.server.runtime;

import dev.braid.core.host.TaskAssignment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Reports a task whose call is filling the heap, and withdraws that report if the call returns. See
 * journal/tasks-that-kill-workers.md. Thread-safe.
 */
public final class RunawayCallMonitor {
  /**
   * A call also returns if it catches an {@link OutOfMemoryError}, which ends the process later.
   */
  static final int WITHDRAWAL_SAMPLE_COUNT = 2;

  private final TaskAttribution attribution;
  private final Consumer<TaskAssignment> onReport;
  private final Consumer<TaskAssignment> onWithdrawal;

  /** For each reported task, the number of samples since its call has returned. */
  private final Map<TaskAssignment, Integer> sampleCountsByTask = new HashMap<>();

  private volatile boolean isProcessEnding;

  public RunawayCallMonitor(
      TaskAttribution attribution,
      Consumer<TaskAssignment> onReport,
      Consumer<TaskAssignment> onWithdrawal) {
    this.attribution = attribution;
    this.onReport = onReport;
    this.onWithdrawal = onWithdrawal;
  }

  /** Call it directly after each collection. */
  public synchronized void handleCollection(boolean isHeapNearlyFull) {
    attribution
        .findRunawayCall()
        .filter(task -> isHeapNearlyFull)
        .ifPresent(
            task -> {
              sampleCountsByTask.put(task, 0);
              onReport.accept(task);
            });
  }

  /** Call it about once a second. */
  public synchronized void takeSample() {
    for (TaskAssignment task : List.copyOf(sampleCountsByTask.keySet())) {
      if (!attribution.isInLargeCall(task)
          && sampleCountsByTask.merge(task, 1, Integer::sum) >= WITHDRAWAL_SAMPLE_COUNT
          && !isProcessEnding) {
        sampleCountsByTask.remove(task);
        onWithdrawal.accept(task);
      }
    }
  }

  /** Makes all reports final, because the process is ending. */
  public void stopWithdrawals() {
    isProcessEnding = true;
  }
}
