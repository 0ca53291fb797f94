package dev.braid.server.api;

import dev.braid.core.coordinator.ClusterStatus.WorkerState;
import dev.braid.core.coordinator.ClusterStatus.WorkerStatus;
import dev.braid.core.load.Utilization;
import dev.braid.core.placement.LoadTable;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** How busy the live workers are, and whether more of them would help. */
record LoadSummary(
    String busiestWorker,
    int busiestUtilizationPercent,
    int meanUtilizationPercent,
    boolean needsMoreWorkers,
    String message) {
  private static final double OVERLOAD_PERCENT = 100 * LoadTable.OVERLOAD_UTILIZATION;

  /** A task moves off an overloaded worker only to one that stays at or below this with it. */
  private static final int MAX_TARGET_PERCENT = 70;

  /** Returns null while no live worker has reported its load. */
  static @Nullable LoadSummary summarizeWorkers(List<WorkerStatus> workers) {
    List<WorkerStatus> measured =
        workers.stream()
            .filter(worker -> worker.state() == WorkerState.ACTIVE && worker.utilization() != null)
            .toList();
    if (measured.isEmpty()) {
      return null;
    }
    WorkerStatus busiest =
        measured.stream()
            .max(Comparator.comparingInt(worker -> getUtilization(worker).percent()))
            .orElseThrow();
    Utilization peak = getUtilization(busiest);
    int meanPercent =
        (int)
            Math.round(
                measured.stream()
                    .mapToInt(worker -> getUtilization(worker).percent())
                    .average()
                    .orElseThrow());
    boolean needsMoreWorkers = false;
    String advice;
    if (peak.percent() <= OVERLOAD_PERCENT) {
      advice = "No worker is overloaded, so more workers would not help.";
    } else if (peak.heaviestTaskPercent() > MAX_TARGET_PERCENT) {
      advice =
          "One task there takes %d%% alone, so more workers would not help it. It needs a faster machine, or more input partitions or parallelism."
              .formatted(peak.heaviestTaskPercent());
    } else if (meanPercent > MAX_TARGET_PERCENT) {
      needsMoreWorkers = true;
      advice = "Most workers lack CPU time, so more workers on further cores would help.";
    } else {
      advice = "Other workers have room for its tasks, so no more are needed.";
    }
    return new LoadSummary(
        busiest.node().id(),
        peak.percent(),
        meanPercent,
        needsMoreWorkers,
        "The mean utilization is %d%%, and the busiest worker is %s, at %d%%. %s"
            .formatted(meanPercent, busiest.node().id(), peak.percent(), advice));
  }

  private static Utilization getUtilization(WorkerStatus worker) {
    return Objects.requireNonNull(worker.utilization());
  }
}
