package dev.braid.benchmarks.freshness;

import dev.braid.benchmarks.fault.Fault;
import java.time.Duration;
import java.util.List;

/**
 * The timeline of a freshness run: a warm-up, a steady window, then a window for each fault.
 *
 * @param hold how long a fault that holds a task keeps it down
 */
public record FreshnessOptions(
    Duration warmUp,
    Duration steadyWindow,
    Duration faultWindow,
    Duration hold,
    List<Fault> faults) {

  Duration getWindow(Fault fault) {
    return fault.getWindow(faultWindow, hold);
  }

  public Duration getTotalDuration() {
    return faults.stream().map(this::getWindow).reduce(warmUp.plus(steadyWindow), Duration::plus);
  }
}
