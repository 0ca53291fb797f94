package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Says when to list the objects of a deleted job again. A fence does not stop the PUTs that a
 * worker has queued, and a paused worker completes them at any later time, just before it joins
 * again.
 */
final class SweepSchedule {
  private static final long MIN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_DELAY_NANOS = TimeUnit.HOURS.toNanos(1);
  static final int MAX_JOB_COUNT = 256;

  private record Sweep(long dueNanos, long delayNanos) {}

  private final Clock clock;

  /** By the unique names of the jobs that were deleted last, oldest first. */
  private final Map<String, Sweep> sweeps = new LinkedHashMap<>();

  SweepSchedule(Clock clock) {
    this.clock = clock;
  }

  void handleStateChange(ClusterState previous, ClusterState current) {
    for (JobState job : previous.getJobs()) {
      if (job.getDefinition().phase() == JobDefinition.Phase.DELETING
          && current.findJob(job.getId()) == null) {
        sweeps.put(job.getTopology().uniqueName(), createSweep(MIN_DELAY_NANOS));
      }
    }
    // A restored backup of the state can bring a job back.
    current.getJobs().forEach(job -> sweeps.remove(job.getTopology().uniqueName()));
    while (sweeps.size() > MAX_JOB_COUNT) {
      sweeps.remove(sweeps.keySet().iterator().next());
    }
    if (current.getHeader().lastSessionId() > previous.getHeader().lastSessionId()) {
      sweeps.replaceAll((name, sweep) -> createSweep(MIN_DELAY_NANOS));
    }
  }

  /** Adds a job that was deleted before this process started, unless {@code state} has it. */
  void addDeletedJob(String uniqueName, ClusterState state) {
    if (state.getJobs().stream()
        .noneMatch(job -> job.getTopology().uniqueName().equals(uniqueName))) {
      sweeps.putIfAbsent(uniqueName, createSweep(MIN_DELAY_NANOS));
    }
  }

  /** Returns the unique name of a job that is due, and doubles its delay. */
  Optional<String> pollDueJob() {
    for (Map.Entry<String, Sweep> entry : sweeps.entrySet()) {
      if (clock.getNanos() >= entry.getValue().dueNanos()) {
        entry.setValue(createSweep(2 * entry.getValue().delayNanos()));
        return Optional.of(entry.getKey());
      }
    }
    return Optional.empty();
  }

  private Sweep createSweep(long delayNanos) {
    return new Sweep(
        delayNanos > MAX_DELAY_NANOS ? Clock.NEVER : clock.getNanos() + delayNanos, delayNanos);
  }
}
