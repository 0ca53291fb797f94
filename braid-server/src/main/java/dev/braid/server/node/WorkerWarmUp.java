package dev.braid.server.node;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.connectors.kafka.KafkaConnectors;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.source.ChunkBudget;
import dev.braid.core.warmup.WarmUpEnvironment;
import dev.braid.core.warmup.WarmUpJob;
import dev.braid.server.runtime.BackgroundPool;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SystemClock;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link WarmUpJob} once, on a loop of its own, unless a real recovery comes first. On a new
 * worker that compiles the code. On one with tasks it shows the compiler the branches of a
 * recovery, which would otherwise deoptimize the healthy tasks' code just then
 * (journal/recovery-time.md).
 */
final class WorkerWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerWarmUp.class);

  /** After a restart of the cluster a worker learns of a job just before it gets its tasks. */
  private static final long JOIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** All workers see a job start together, and must not all read from Kafka then. */
  private static final long SPREAD_NANOS_PER_WORKER = TimeUnit.MILLISECONDS.toNanos(250);

  /** A worker that has seen the job start waits until the partition has this many offsets. */
  private static final long MIN_OFFSET_COUNT = 100_000;

  /** This many suffice at the second attempt that finds them, since the input is then slow. */
  private static final long MIN_SLOW_INPUT_OFFSET_COUNT = 25_000;

  /** A task loop that has not been idle for this long has no time to spare. */
  private static final long SATURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A worker that joins a running job delays handovers to it for at most this long. */
  private static final long MAX_HANDOVER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(8);

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 32;

  private final EventLoop loop;
  private final Connectors connectors;
  private final ChunkBudget chunkBudget;
  private final TaskLoops taskLoops;
  private final WarmUpEnvironment environment;
  private @Nullable JobTopology topology;
  private @Nullable WarmUpJob job;
  private boolean hasJoinedBeforeJob;
  private long minOffsetCount = MIN_OFFSET_COUNT;
  private int workerCount;
  private long nextAttemptNanos = Clock.NEVER;
  private long startNanos;
  private long pauseEndNanos = Long.MIN_VALUE;
  private volatile long handoverDelayEndNanos = Long.MIN_VALUE;

  WorkerWarmUp(
      EventLoop loop,
      KafkaConnectors kafka,
      BackgroundPool background,
      ChunkBudget chunkBudget,
      TaskLoops taskLoops) {
    this.taskLoops = taskLoops;
    this.loop = loop;
    this.connectors = kafka.createConnectors(loop);
    this.chunkBudget = chunkBudget;
    this.environment =
        new WarmUpEnvironment(
            loop::execute,
            SystemClock.INSTANCE,
            CoreWiring.createRandom(),
            background.bindToLoop(loop),
            MEMORY_BYTES);
    loop.setStateMachine(this::step);
  }

  /** Takes the assignment of any of the worker's loops, on any thread. */
  void handleAssignment(HostAssignment assignment, ClusterState state) {
    loop.execute(
        () -> {
          workerCount = state.getSessions().size();
          if (assignment.tasks().stream().anyMatch(task -> task.epoch() > 1)
              || hasEndedWorkers(state)) {
            endWarmUp();
          } else if (assignment.jobs().isEmpty()) {
            hasJoinedBeforeJob = true;
            topology = null;
          } else {
            if (topology == null) {
              scheduleAttempt(hasJoinedBeforeJob ? drawDelayNanos() : JOIN_DELAY_NANOS);
              handoverDelayEndNanos =
                  environment.clock().getNanos()
                      + (hasJoinedBeforeJob ? 0 : MAX_HANDOVER_DELAY_NANOS);
            }
            topology = assignment.jobs().get(0).getTopology();
          }
        });
  }

  /** Returns whether a handover would end a new worker's warm-up, and run on uncompiled code. */
  boolean isDelayingHandovers() {
    return environment.clock().getNanos() < handoverDelayEndNanos;
  }

  /** A copy of such a job could end this worker too, even after its task was failed. */
  private static boolean hasEndedWorkers(ClusterState state) {
    return state.getJobs().stream()
        .filter(JobState::isRunning)
        .limit(1)
        .anyMatch(job -> !job.listCrashes().isEmpty());
  }

  private long step() {
    long nowNanos = environment.clock().getNanos();
    if (job != null && nowNanos - startNanos >= TIMEOUT_NANOS) {
      endWarmUp();
      return Clock.NEVER;
    }
    // The warm-up takes a core, and makes the compiler discard the running tasks' code.
    if (nowNanos >= pauseEndNanos && taskLoops.measureMaxBusyNanos() > SATURATION_NANOS) {
      pauseEndNanos = nowNanos + PAUSE_NANOS;
    }
    if (nowNanos < pauseEndNanos) {
      return pauseEndNanos;
    }
    if (job != null) {
      long deadlineNanos = job.step();
      if (job.isFinished()) {
        endWarmUp();
      }
      return Math.min(deadlineNanos, startNanos + TIMEOUT_NANOS);
    }
    if (topology == null) {
      return Clock.NEVER;
    }
    if (nowNanos >= nextAttemptNanos) {
      scheduleAttempt(drawDelayNanos());
      if (chunkBudget.hasIdleCore(false)) {
        requestInput(topology);
      }
    }
    return nextAttemptNanos;
  }

  private void scheduleAttempt(long delayNanos) {
    nextAttemptNanos = environment.clock().getNanos() + delayNanos;
  }

  private long drawDelayNanos() {
    return RETRY_INTERVAL_NANOS
        + environment.random().nextLong(1 + workerCount * SPREAD_NANOS_PER_WORKER);
  }

  /** A failure leaves it to the next attempt. */
  private void requestInput(JobTopology runningJob) {
    InputPartition input =
        connectors.openInputPartition(
            runningJob, environment.random().nextInt(runningJob.countSources()));
    input.requestOffsets(
        Callback.of(offsets -> maybeStartJob(runningJob, input, offsets), failure -> {}));
  }

  private void maybeStartJob(
      JobTopology runningJob, InputPartition input, PartitionOffsets offsets) {
    long offsetCount = offsets.stableOffset() - offsets.startOffset();
    if (job == null && offsetCount >= (hasJoinedBeforeJob ? minOffsetCount : 1)) {
      startNanos = environment.clock().getNanos();
      job = new WarmUpJob(environment, runningJob, input, offsets);
    } else if (offsetCount >= MIN_SLOW_INPUT_OFFSET_COUNT) {
      minOffsetCount = MIN_SLOW_INPUT_OFFSET_COUNT;
    }
  }

  private void endWarmUp() {
    handoverDelayEndNanos = Long.MIN_VALUE;
    loop.requestClose(
        () -> {
          if (job != null) {
            LOG.info(
                "The warm-up has ended after {} recoveries in {} ms",
                job.getCompletedRoundCount(),
                TimeUnit.NANOSECONDS.toMillis(environment.clock().getNanos() - startNanos));
            job.close();
            job = null;
          }
        });
  }
}
