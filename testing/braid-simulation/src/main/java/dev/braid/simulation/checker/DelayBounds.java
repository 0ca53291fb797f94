package dev.braid.simulation.checker;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The time by which an event must be published, given the faults so far. Each fault permits a delay
 * until some time. If the next one begins before that time, its permission applies too.
 */
public final class DelayBounds {
  /** P3 permits the normal delay in addition, so this limit is slightly stricter. */
  static final long MAX_DELAY_NANOS = 2 * SECOND;

  /** A slow worker has lost its tasks after this time. */
  public static final long RELIEF_NANOS = 15 * SECOND;

  /** Every key is fresh this long after workers have failed or were cut off. */
  private static final long FAILOVER_NANOS = 5 * SECOND;

  /** A held task has published its events this long after the hold. P3 does not cover them. */
  private static final long RECOVERY_NANOS = 2250 * MILLISECOND;

  /** How much longer a recovery may take while another task is down. */
  private static final long DEPENDENCY_WAIT_NANOS = 2 * SECOND;

  /** An event may wait until {@code endNanos}, but for at most {@code maxDelayNanos}. */
  private record Permission(long startNanos, long endNanos, long maxDelayNanos) {}

  private record Outage(TaskId task, long startNanos, long endNanos) {}

  private final Scheduler scheduler;
  private final List<Permission> permissions = new ArrayList<>();
  private final List<Outage> outages = new ArrayList<>();
  private final Set<String> faultyMachines = new HashSet<>();

  DelayBounds(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Records that {@code machines} crash, pause or are cut off now. The bound does not depend on how
   * long that lasts.
   *
   * @param flappingNanos for how long the fault ends and begins again, or 0
   */
  public void recordWorkerFailure(List<String> machines, long flappingNanos) {
    faultyMachines.addAll(machines);
    addPermission(flappingNanos + FAILOVER_NANOS, FAILOVER_NANOS);
  }

  public void recordSlowWorker(String machine) {
    faultyMachines.add(machine);
    addPermission(RELIEF_NANOS, RELIEF_NANOS);
  }

  public void recordClusterOverload(long durationNanos) {
    addPermission(durationNanos + FAILOVER_NANOS, durationNanos + FAILOVER_NANOS);
  }

  /** Records that {@code task} stops now, and may restart after {@code holdNanos}. */
  public void recordTaskOutage(TaskId task, long holdNanos) {
    outages.add(new Outage(task, scheduler.getNanos(), scheduler.getNanos() + holdNanos));
  }

  boolean isFaulty(String machine) {
    return faultyMachines.contains(machine);
  }

  /** Returns the deadline of an event that passes the tasks of {@code path}. */
  long computeDeadlineNanos(long readableNanos, Collection<TaskId> path) {
    return computeDeadlineNanos(readableNanos, MAX_DELAY_NANOS, path);
  }

  private long computeDeadlineNanos(long readableNanos, long delayNanos, Collection<TaskId> path) {
    long deadlineNanos = readableNanos + delayNanos;
    long previousNanos;
    do {
      previousNanos = deadlineNanos;
      for (Permission permission : permissions) {
        if (permission.startNanos() < deadlineNanos) {
          deadlineNanos = Math.max(deadlineNanos, computeEndNanos(permission, readableNanos));
        }
      }
      for (Outage outage : outages) {
        if (outage.startNanos() < deadlineNanos
            && outage.endNanos() > readableNanos
            && path.contains(outage.task())) {
          // The event is treated as if it had arrived when its task restarts.
          return Math.max(
              deadlineNanos, computeDeadlineNanos(outage.endNanos(), RECOVERY_NANOS, path));
        }
      }
    } while (deadlineNanos > previousNanos);
    return deadlineNanos;
  }

  private void addPermission(long durationNanos, long maxDelayNanos) {
    permissions.add(
        new Permission(scheduler.getNanos(), scheduler.getNanos() + durationNanos, maxDelayNanos));
  }

  private long computeEndNanos(Permission permission, long readableNanos) {
    long startNanos = Math.max(readableNanos, permission.startNanos());
    long endNanos = Math.min(permission.endNanos(), startNanos + permission.maxDelayNanos());
    boolean isAnyTaskDown =
        outages.stream()
            .anyMatch(
                outage ->
                    outage.startNanos() < endNanos && outage.endNanos() > permission.startNanos());
    return isAnyTaskDown ? endNanos + DEPENDENCY_WAIT_NANOS : endNanos;
  }
}
