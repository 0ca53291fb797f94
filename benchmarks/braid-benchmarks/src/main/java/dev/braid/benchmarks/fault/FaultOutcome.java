package dev.braid.benchmarks.fault;

import java.util.Set;

/**
 * What a fault did.
 *
 * @param affectedTasks the tasks whose events count as on the fault's path
 * @param failedTasks the tasks that must get a new epoch
 * @param details further figures as {@code name=value} pairs, or the empty string
 */
public record FaultOutcome(Set<String> affectedTasks, Set<String> failedTasks, String details) {
  static FaultOutcome ofFailure(Set<String> failedTasks, String details) {
    return new FaultOutcome(failedTasks, failedTasks, details);
  }
}
