package dev.braid.core.host;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.source.RepairedPartition;
import dev.braid.core.source.SourceWarmUp;
import dev.braid.core.task.TaskSettings;
import dev.braid.state.BackupSpecification;
import dev.braid.state.StatePreloader;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this worker ready for a task that runs elsewhere: its runs are in the disk cache, and its
 * Kafka connections are open. A moving source also fills its output buffer. It is no epoch and
 * starts no task, so it cannot subscribe, publish, write or acknowledge (R6).
 *
 * <p>A preload that throws is skipped. If the fault is real, it recurs in the next epoch and fails
 * only that task.
 */
final class TaskPreloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskPreloader.class);

  /** The second refresh fetches what has changed during the first, which may have been long. */
  private static final int READY_REFRESH_COUNT = 2;

  /** A single failure is normal, because the running epoch deletes what it has compacted. */
  private static final int WARNING_FAILURE_COUNT = 5;

  private static final int STANDBY_REFRESHES_PER_CHECKPOINT_INTERVAL = 3;

  private final HostEnvironment environment;
  private final JobTopology topology;
  private final Runnable onReady;
  private @Nullable StatePreloader state;
  private @Nullable InputPartition input;
  private @Nullable ResultWriter writer;
  private @Nullable SourceWarmUp warmUp;
  private @Nullable EarlyLoad refill;

  /** Until then the move waits for {@link #refill}, which the next epoch otherwise continues. */
  private long refillDeadlineNanos;

  private PreloadAssignment assignment;
  private boolean isRefreshing;
  private boolean isClosed;
  private int refreshCount;
  private int failureCount;
  private long nextRefreshNanos;
  private long deadlineNanos;

  TaskPreloader(HostEnvironment environment, JobTopology topology, PreloadAssignment assignment) {
    this(
        environment,
        topology,
        assignment,
        () -> environment.listener().handlePreload(assignment.jobId(), assignment.task()));
  }

  /** {@code onReady} runs after each refresh from which the task could start at once. */
  TaskPreloader(
      HostEnvironment environment,
      JobTopology topology,
      PreloadAssignment assignment,
      Runnable onReady) {
    this.onReady = onReady;
    this.environment = environment;
    this.topology = topology;
    this.assignment = assignment;
    runGuarded(this::openResources);
  }

  private void openResources() {
    TaskId task = assignment.task();
    Connectors connectors = environment.connectors();
    boolean isSink = task.kind() == TaskKind.SINK;
    state =
        isSink
            ? null
            : environment
                .stores()
                .openPreloader(
                    LoadedTask.specifyStore(topology, task, 0, BackupSpecification.Fallback.NONE),
                    this::requestStep);
    input =
        task.kind() == TaskKind.SOURCE
            ? RepairedPartition.openPartition(
                connectors, topology.selectGroup(task.stage()), task.index())
            : null;
    writer = isSink ? connectors.openResultWriter(topology, task) : null;
  }

  /** Returns whether the job's definition, which has its sinks and Kafka addresses, has changed. */
  boolean isOutdated(JobTopology current) {
    // The split of another task changes nothing here.
    return !topology.withParallelism(current.parallelism()).equals(current)
        || !topology
            .getStoragePrefix(assignment.task())
            .equals(current.getStoragePrefix(assignment.task()));
  }

  void handleAssignment(PreloadAssignment newAssignment) {
    if (!newAssignment.equals(assignment)) {
      assignment = newAssignment;
      nextRefreshNanos = 0;
      requestStep();
    }
  }

  /** Fills the output buffer of a moving source with a load from {@code loadFactory}, once. */
  void maybeStartRefill(Supplier<EarlyLoad> loadFactory) {
    if (refill == null && input != null && !assignment.isStandby()) {
      refillDeadlineNanos =
          environment.clock().getNanos() + environment.settings().refillDelayNanos();
      runGuarded(() -> refill = loadFactory.get());
    }
  }

  /** Returns the load of {@link #maybeStartRefill}, which the caller must then close, or null. */
  @Nullable EarlyLoad transferRefill() {
    EarlyLoad transferred = refill;
    refill = null;
    return transferred;
  }

  boolean isDue(long nowNanos) {
    return nowNanos >= deadlineNanos;
  }

  /** Returns the time of the next call. */
  long step(long nowNanos) {
    if (nowNanos >= deadlineNanos) {
      deadlineNanos = Clock.NEVER;
      runGuarded(() -> advancePreload(nowNanos));
    }
    return refill == null ? deadlineNanos : Math.min(deadlineNanos, refill.step(nowNanos));
  }

  private void advancePreload(long nowNanos) {
    if (warmUp != null && !warmUp.isFinished()) {
      if (warmUp.processRecords()) {
        requestStep();
      }
    } else {
      if (!isRefreshing && nowNanos >= nextRefreshNanos) {
        startRefresh();
      }
      long stateDeadline = state == null ? Clock.NEVER : state.step(nowNanos);
      deadlineNanos = Math.min(deadlineNanos, isRefreshing ? stateDeadline : nextRefreshNanos);
    }
  }

  void close() {
    isClosed = true;
    if (state != null) {
      state.close();
    }
    if (warmUp != null) {
      warmUp.close();
    }
    if (input != null) {
      input.close();
    }
    if (writer != null) {
      writer.close();
    }
    if (refill != null) {
      refill.close();
    }
    refill = null;
    state = null;
    warmUp = null;
    input = null;
    writer = null;
  }

  /** After a failure there is nothing left to refresh, so the task is reported as ready to move. */
  private void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException failure) {
      LOGGER.warn(
          "Task {}/{} is not preloaded: {}",
          topology.name(),
          topology.getTaskName(assignment.task()),
          failure.toString());
      close();
      scheduleRefresh(0);
    }
  }

  private void startRefresh() {
    isRefreshing = true;
    if (input != null && warmUp == null) {
      InputPartition partition = input;
      partition.requestOffsets(
          Callback.of(
              offsets -> runGuarded(() -> startWarmUp(partition, offsets)), this::handleFailure));
    } else if (state != null) {
      state.startRefresh(Callback.of(byteCount -> handleRefresh(), this::handleFailure));
    } else {
      handleRefresh();
    }
  }

  private void startWarmUp(InputPartition partition, PartitionOffsets offsets) {
    if (!isClosed) {
      warmUp =
          new SourceWarmUp(
              environment.clock(),
              topology.selectGroup(assignment.task().stage()),
              assignment.task().index(),
              partition,
              offsets,
              environment.settings().replayBudget(),
              this::requestStep);
      scheduleRefresh(0);
    }
  }

  private void handleRefresh() {
    failureCount = 0;
    if (++refreshCount < READY_REFRESH_COUNT) {
      scheduleRefresh(0);
    } else {
      if (refill == null
          || !refill.isRefilling()
          || environment.clock().getNanos() >= refillDeadlineNanos) {
        onReady.run();
      }
      scheduleRefresh(drawRefreshIntervalNanos());
    }
  }

  private void handleFailure(Exception failure) {
    if (++failureCount == WARNING_FAILURE_COUNT) {
      LOGGER.warn(
          "Task {}/{} cannot be preloaded, and will be retried: {}",
          topology.name(),
          topology.getTaskName(assignment.task()),
          failure.toString());
    }
    scheduleRefresh(drawRefreshIntervalNanos());
  }

  private long drawRefreshIntervalNanos() {
    TaskSettings settings = environment.settings();
    long meanNanos =
        assignment.isStandby()
            ? settings.checkpointIntervalNanos() / STANDBY_REFRESHES_PER_CHECKPOINT_INTERVAL
            : settings.progressIntervalNanos();
    return meanNanos / 2 + environment.random().nextLong(meanNanos + 1);
  }

  private void scheduleRefresh(long delayNanos) {
    isRefreshing = false;
    nextRefreshNanos = environment.clock().getNanos() + delayNanos;
    requestStep();
  }

  private void requestStep() {
    deadlineNanos = 0;
  }
}
