package dev.braid.core.host;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import dev.braid.core.lease.Lease;
import dev.braid.core.source.SourceTask;
import dev.braid.core.task.LoopServices;
import dev.braid.core.task.Task;
import dev.braid.core.task.TaskContext;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The load of a task's next epoch, begun while its silent worker is not revoked yet. It restores
 * the checkpoint, and a source also reads ahead into its buffer. It gets no message and is never
 * started, so the current epoch does not notice it (R6).
 *
 * <p>The target of a source's planned move has one of epoch 0, which only refills the output
 * buffer.
 */
final class EarlyLoad {
  private static final Logger LOGGER = LoggerFactory.getLogger(EarlyLoad.class);

  private final PreloadAssignment assignment;
  private final JobTopology topology;
  private final TaskExecutors.TaskExecutor executor;
  private @Nullable LoadedTask loaded;
  private Consumer<Runnable> eventHandler = this::handleEvent;
  private long deadlineNanos;

  EarlyLoad(
      HostEnvironment environment,
      LoopServices services,
      Lease lease,
      PreloadAssignment assignment,
      JobPlacement placement) {
    this.assignment = assignment;
    topology = placement.getTopology();
    int epoch = assignment.earlyEpoch();
    executor =
        environment
            .taskExecutors()
            .createExecutor(
                new TaskAssignment(assignment.jobId(), assignment.task(), epoch, false, false));
    loaded =
        topology.awaitsStart() || topology.parallelism().awaitsSplit(assignment.task())
            ? null
            : new LoadedTask(
                environment,
                new TaskContext(
                    services,
                    lease,
                    placement,
                    assignment.task(),
                    epoch,
                    /* isLoadedAfterFence= */ false,
                    action -> eventHandler.accept(action)),
                /* isLoadedAfterFence= */ false);
  }

  /** Returns whether this is the load that {@code epoch} would begin with in {@code placement}. */
  boolean isLoadOf(int epoch, JobPlacement placement) {
    return assignment.earlyEpoch() == epoch && topology.equals(placement.getTopology());
  }

  /** Passes the load and its later events on to its epoch. Returns null if it has failed. */
  @Nullable LoadedTask transferLoad(Consumer<Runnable> epochEventHandler) {
    LoadedTask transferred = loaded;
    loaded = null;
    eventHandler = epochEventHandler;
    return transferred;
  }

  /** Returns the source task, or null while it is restored and after a failure. */
  @Nullable SourceTask findSource() {
    return loaded != null && loaded.getTask() instanceof SourceTask source ? source : null;
  }

  boolean isRefilling() {
    SourceTask source = findSource();
    return loaded != null && (source == null || !source.hasEndedRefill());
  }

  boolean isDue(long nowNanos) {
    return nowNanos >= deadlineNanos;
  }

  /** Returns the time of the next call. */
  long step(long nowNanos) {
    if (isDue(nowNanos)) {
      deadlineNanos = Clock.NEVER;
      runGuarded(() -> stepLoad(nowNanos));
    }
    return deadlineNanos;
  }

  void close() {
    if (loaded != null) {
      loaded.close();
      loaded = null;
    }
  }

  private void stepLoad(long nowNanos) {
    if (loaded == null) {
      return;
    }
    // Any other kind of task would subscribe, and so take its senders from the current epoch.
    long nextNanos =
        assignment.task().kind() == TaskKind.SOURCE
            ? loaded.stepStore(nowNanos)
            : loaded.stepStoreWithoutTask(nowNanos);
    Task task = loaded.getTask();
    if (task instanceof SourceTask source && !assignment.isEarlyLoad()) {
      nextNanos = Math.min(nextNanos, source.stepRefill(nowNanos));
    } else if (task != null) {
      nextNanos = Math.min(nextNanos, task.step(nowNanos));
    }
    deadlineNanos = Math.min(deadlineNanos, nextNanos);
  }

  private void handleEvent(Runnable action) {
    deadlineNanos = 0;
    runGuarded(action);
  }

  private void runGuarded(Runnable action) {
    try {
      executor.execute(action);
    } catch (RuntimeException failure) {
      // The current epoch may have deleted what this was reading. A real fault recurs in the epoch.
      LOGGER.info(
          "Task {}/{} cannot be loaded ahead: {}",
          topology.name(),
          topology.getTaskName(assignment.task()),
          failure.toString());
      close();
    }
  }
}
