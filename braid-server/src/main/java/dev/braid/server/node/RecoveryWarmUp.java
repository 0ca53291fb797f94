package dev.braid.server.node;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.warmup.WarmUp;
import dev.braid.core.warmup.WarmUpEnvironment;
import dev.braid.core.warmup.WarmUpJob;
import dev.braid.server.runtime.SystemClock;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a {@link WarmUpJob} once a job has enough input. On a new worker that compiles the code. On
 * one with tasks it shows the compiler the branches of a recovery, which would otherwise deoptimize
 * the healthy tasks' code just then (journal/recovery-time.md).
 */
final class RecoveryWarmUp implements WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryWarmUp.class);

  /** After a restart of the cluster a worker learns of a job just before it gets its tasks. */
  private static final long JOIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** All workers see a job start together, and must not all read from Kafka then. */
  private static final long SPREAD_NANOS_PER_WORKER = TimeUnit.MILLISECONDS.toNanos(250);

  /** A worker that has seen the job start waits until the partition has this many offsets. */
  private static final long MIN_OFFSET_COUNT = 100_000;

  /** This many suffice at the second attempt that finds them, since the input is then slow. */
  private static final long MIN_SLOW_INPUT_OFFSET_COUNT = 25_000;

  /** A copy that gets no CPU time must not hold its memory and its Kafka reader for good. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final WarmUpEnvironment environment =
      new WarmUpEnvironment(
          SystemClock.INSTANCE, CoreWiring.createRandom(), Runtime.getRuntime().maxMemory() / 32);
  private final Connectors connectors;

  private @Nullable JobTopology topology;
  private @Nullable WarmUpJob job;
  private boolean hasJoinedBeforeJob;
  private boolean isCancelled;
  private long minOffsetCount = MIN_OFFSET_COUNT;
  private int workerCount;
  private long nextAttemptNanos = Clock.NEVER;
  private long startNanos;

  RecoveryWarmUp(Connectors connectors) {
    this.connectors = connectors;
  }

  /** Takes the running jobs, and returns whether this worker has just joined while one runs. */
  boolean updateJobs(List<JobPlacement> jobs, int currentWorkerCount, long nowNanos) {
    workerCount = currentWorkerCount;
    hasJoinedBeforeJob |= jobs.isEmpty();
    boolean isFirstJob = topology == null && !jobs.isEmpty();
    if (isFirstJob) {
      nextAttemptNanos = nowNanos + (hasJoinedBeforeJob ? drawDelayNanos() : JOIN_DELAY_NANOS);
    }
    topology = jobs.isEmpty() ? null : jobs.get(0).getTopology();
    return isFirstJob && !hasJoinedBeforeJob;
  }

  void cancelJob() {
    isCancelled = true;
  }

  @Override
  public long step(long nowNanos) {
    if (job != null) {
      return Math.min(job.step(nowNanos), startNanos + TIMEOUT_NANOS);
    }
    if (topology == null) {
      return Clock.NEVER;
    }
    if (nowNanos >= nextAttemptNanos) {
      nextAttemptNanos = nowNanos + drawDelayNanos();
      requestInput(topology);
    }
    return nextAttemptNanos;
  }

  @Override
  public boolean isFinished() {
    return isCancelled
        || (job != null && (job.isFinished() || measureDurationNanos() >= TIMEOUT_NANOS));
  }

  @Override
  public void close() {
    isCancelled = true;
    if (job != null) {
      LOG.info(
          "The warm-up has ended after {} recoveries in {} ms",
          job.getCompletedRoundCount(),
          TimeUnit.NANOSECONDS.toMillis(measureDurationNanos()));
      job.close();
      job = null;
    }
  }

  private long measureDurationNanos() {
    return environment.clock().getNanos() - startNanos;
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
    if (job == null && !isCancelled && offsetCount >= (hasJoinedBeforeJob ? minOffsetCount : 1)) {
      startNanos = environment.clock().getNanos();
      job = new WarmUpJob(environment, runningJob, input, offsets);
    } else if (offsetCount >= MIN_SLOW_INPUT_OFFSET_COUNT) {
      minOffsetCount = MIN_SLOW_INPUT_OFFSET_COUNT;
    }
  }
}
