package dev.braid.benchmarks.freshness;

import dev.braid.benchmarks.fault.Fault;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The timeline of a freshness run: a warm-up, a steady window, then a window for each fault.
 *
 * @param hold how long a fault that holds a task keeps it down
 * @param commitInterval null for each engine's own
 * @param pastHotKeyCount the number of sellers that were hot before the warm-up
 */
public record FreshnessOptions(
    Partitioning partitioning,
    Duration warmUp,
    Duration steadyWindow,
    Duration faultWindow,
    Duration hold,
    @Nullable Duration commitInterval,
    int pastHotKeyCount,
    List<Fault> faults) {

  Duration getWindow(Fault fault) {
    return fault.getWindow(faultWindow, hold);
  }

  public Duration getTotalDuration() {
    return faults.stream().map(this::getWindow).reduce(warmUp.plus(steadyWindow), Duration::plus);
  }
}
