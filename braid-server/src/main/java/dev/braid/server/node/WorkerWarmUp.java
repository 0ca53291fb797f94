package dev.braid.server.node;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.connectors.kafka.KafkaConnectors;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.job.JobTopology;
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
 * Runs a {@link WarmUpJob} once, on a loop of its own, if a job runs while this worker has never
 * had a task. It ends when the worker gets one.
 */
final class WorkerWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerWarmUp.class);

  /** A new job's tasks are placed in several changes, so a worker may be about to get some. */
  private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MEMORY_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private final EventLoop loop;
  private final Connectors connectors;
  private final WarmUpEnvironment environment;
  private @Nullable JobTopology topology;
  private @Nullable WarmUpJob job;
  private long startNanos = Clock.NEVER;
  private boolean isRequesting;

  WorkerWarmUp(EventLoop loop, KafkaConnectors kafka, BackgroundPool background) {
    this.loop = loop;
    this.connectors = kafka.createConnectors(loop);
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
  void handleAssignment(HostAssignment assignment) {
    if (!assignment.tasks().isEmpty()) {
      loop.execute(this::endWarmUp);
    } else if (!assignment.jobs().isEmpty()) {
      loop.execute(() -> scheduleWarmUp(assignment.jobs().get(0).getTopology()));
    }
  }

  private void scheduleWarmUp(JobTopology runningJob) {
    if (topology == null) {
      topology = runningJob;
      startNanos = environment.clock().getNanos() + START_DELAY_NANOS;
    }
  }

  private long step() {
    long nowNanos = environment.clock().getNanos();
    if (topology == null || nowNanos < startNanos) {
      return startNanos;
    }
    if (!isRequesting) {
      requestInput(topology);
    }
    long deadlineNanos = job == null ? Clock.NEVER : job.step();
    if (nowNanos - startNanos >= TIMEOUT_NANOS || (job != null && job.isFinished())) {
      endWarmUp();
    }
    return Math.min(deadlineNanos, startNanos + TIMEOUT_NANOS);
  }

  private void requestInput(JobTopology runningJob) {
    isRequesting = true;
    InputPartition input =
        connectors.openInputPartition(
            runningJob, environment.random().nextInt(runningJob.countSources()));
    input.requestOffsets(
        Callback.of(
            offsets -> job = new WarmUpJob(environment, runningJob, input, offsets),
            failure -> endWarmUp()));
  }

  private void endWarmUp() {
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
