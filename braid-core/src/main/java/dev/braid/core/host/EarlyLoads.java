package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.task.LoopServices;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The {@link EarlyLoad early loads} of one event loop. They yield to tasks, as recoveries do. */
final class EarlyLoads {
  private final HostEnvironment environment;
  private final LoopServices services;
  private Long2ObjectLinkedOpenHashMap<EarlyLoad> loads = new Long2ObjectLinkedOpenHashMap<>(0);
  private long sliceEndNanos;

  EarlyLoads(HostEnvironment environment, LoopServices services) {
    this.environment = environment;
    this.services = services;
  }

  /** Returns the load with which {@code task} can continue, or null. */
  @Nullable EarlyLoad findLoad(TaskAssignment task, JobPlacement placement) {
    EarlyLoad load = loads.get(TaskHost.packKey(task.jobId(), task.task()));
    return load != null && load.isLoadOf(task.epoch(), placement) ? load : null;
  }

  int countLoads() {
    return loads.size();
  }

  /** Begins the early loads of {@code assignment}, and closes all others. */
  void applyAssignment(HostAssignment assignment, IntFunction<JobPlacement> jobs) {
    Long2ObjectLinkedOpenHashMap<EarlyLoad> assigned = new Long2ObjectLinkedOpenHashMap<>(0);
    for (PreloadAssignment preload : assignment.preloads()) {
      if (preload.isEarlyLoad()) {
        long key = TaskHost.packKey(preload.jobId(), preload.task());
        JobPlacement job = jobs.apply(preload.jobId());
        boolean isKept =
            loads.containsKey(key) && loads.get(key).isLoadOf(preload.earlyEpoch(), job);
        assigned.put(
            key,
            isKept
                ? loads.remove(key)
                : new EarlyLoad(environment, services, assignment.lease(), preload, job));
      }
    }
    closeLoads();
    loads = assigned;
  }

  /** Returns the time of the next call. */
  long step() {
    if (loads.isEmpty()) {
      return Clock.NEVER;
    }
    Clock clock = environment.clock();
    long nowNanos = clock.getNanos();
    long deadlineNanos =
        TimeSlice.stepTasks(
            loads,
            clock,
            nowNanos,
            TimeSlice.computeRecoveryLimitNanos(nowNanos - sliceEndNanos),
            load -> load.isDue(nowNanos),
            load -> load.step(nowNanos));
    sliceEndNanos = clock.getNanos();
    return deadlineNanos;
  }

  void closeLoads() {
    loads.values().forEach(EarlyLoad::close);
    loads.clear();
  }
}
