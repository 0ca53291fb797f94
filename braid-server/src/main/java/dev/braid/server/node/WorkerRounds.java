package dev.braid.server.node;

import dev.braid.connectors.kafka.KafkaConnectors;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskKind;
import dev.braid.core.task.SendIntervals;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.transport.Transport;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a worker of a large cluster read its peers' packets in rounds, each of which wakes a task
 * loop once. It runs on the heartbeat thread, whose own connections have no rounds.
 */
final class WorkerRounds {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerRounds.class);

  /** A worker with a source relays reads, which pass it twice, so its rounds are shorter. */
  private static final int SOURCE_ROUND_DIVISOR = 4;

  /** Five fetches then precede each batch, and add at most a fifth of its interval to freshness. */
  private static final int ROUNDS_PER_FETCH = 2;

  /** A batch follows the last after ten rounds, or a little later on a slow machine. */
  private static final int CONGESTED_WRITE_DELAY_ROUNDS = 12;

  private static final Set<TaskKind> RECEIVER_KINDS = Set.of(TaskKind.AGGREGATE, TaskKind.PARTIAL);

  private final KafkaConnectors kafka;
  private final Transport transport;
  private final EventLoop networkLoop;
  private final List<EventLoop> taskLoops;
  private final BitSet loopsWithReceivers = new BitSet();
  private final BitSet loopsWithSources = new BitSet();
  private final CongestionDetector congestion = new CongestionDetector();
  private boolean isCongested;
  private long roundNanos;
  private volatile long writeDelayNanos;

  WorkerRounds(
      KafkaConnectors kafka,
      Transport transport,
      EventLoop networkLoop,
      List<EventLoop> taskLoops) {
    this.kafka = kafka;
    this.transport = transport;
    this.networkLoop = networkLoop;
    this.taskLoops = taskLoops;
  }

  void handleAssignment(int loopIndex, HostAssignment assignment) {
    loopsWithReceivers.set(
        loopIndex,
        assignment.tasks().stream().anyMatch(task -> RECEIVER_KINDS.contains(task.task().kind())));
    loopsWithSources.set(
        loopIndex,
        assignment.tasks().stream().anyMatch(task -> task.task().kind() == TaskKind.SOURCE));
    int workerCount = 0;
    for (JobPlacement job : assignment.jobs()) {
      workerCount = Math.max(workerCount, job.countWorkers());
    }
    roundNanos = SendIntervals.computeRoundNanos(workerCount);
    networkLoop.setRoundInterval(
        Duration.ofNanos(
            loopsWithSources.isEmpty() ? roundNanos : roundNanos / SOURCE_ROUND_DIVISOR));
    // A worker that also receives deltas must notice a silent source itself.
    transport.setRarePings(
        roundNanos > 0 && !loopsWithSources.isEmpty() && loopsWithReceivers.isEmpty());
    updateWriteDelay();
    kafka.setMinLiveFetchInterval(ROUNDS_PER_FETCH * roundNanos);
    networkLoop.batchWakeUps(roundNanos == 0 ? Set.of() : Set.copyOf(taskLoops));
    taskLoops.get(loopIndex).batchWakeUps(roundNanos == 0 ? Set.of() : Set.of(networkLoop));
  }

  /** Takes the median round trip to other workers. */
  void recordRoundTrip(int roundTripMillis, long nowNanos) {
    if (congestion.recordRoundTrip(roundTripMillis, nowNanos) != isCongested) {
      isCongested = !isCongested;
      if (roundNanos > 0 && !loopsWithSources.isEmpty()) {
        LOG.info(
            "The round trip to other workers takes {} ms, so sources send {}",
            roundTripMillis,
            isCongested ? "two batches in each write" : "each batch at once again");
      }
      updateWriteDelay();
    }
  }

  /**
   * TCP cannot slow down thousands of connections that each have one segment in flight. So a
   * congested worker with sources sends two batches in one segment. See journal/slow-sources.md.
   */
  private void updateWriteDelay() {
    if (isCongested && !loopsWithSources.isEmpty()) {
      writeDelayNanos = CONGESTED_WRITE_DELAY_ROUNDS * roundNanos;
    } else {
      writeDelayNanos = loopsWithSources.cardinality() > 1 ? roundNanos / SOURCE_ROUND_DIVISOR : 0;
    }
  }

  /**
   * Returns how long {@code packet} may wait for those of other loops, whose sources send to the
   * same peers at the same tick. Reads do not wait. Safe on any thread.
   */
  long selectWriteDelayNanos(byte[] packet) {
    long delayNanos = writeDelayNanos;
    return delayNanos == 0
            || PacketFormat.collectTypes(packet).stream().anyMatch(MessageType::isRead)
        ? 0
        : delayNanos;
  }

  /**
   * Returns whether the worker receives deltas and has no source, in a cluster with rounds. A lost
   * worker's tasks spread over many such workers, so a warm-up would cost more than the recoveries
   * it helps.
   */
  boolean isLightWorker() {
    return roundNanos > 0 && !loopsWithReceivers.isEmpty() && loopsWithSources.isEmpty();
  }
}
