package dev.braid.core.source;

import dev.braid.core.connector.InputStall;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.DeliveryProblem.Cause;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.task.TaskContext;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Tells how far a source is behind, and why it gets no input. */
final class InputHealth {
  /** The lag is unknown if the partition's end was last seen longer ago than this. */
  private static final long MAX_OFFSETS_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * Open transactions and pauses for slow receivers are normal while they are shorter than this.
   */
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final TaskContext context;
  private final PartitionMonitor monitor;
  private final RecordReader reader;
  private long lastPosition = -1;
  private long offsetsNanos;

  /** When the source last advanced, or was at the partition's end. */
  private long progressNanos;

  /** When the topic last forbade unclean elections, or the source started. */
  private long cleanSettingNanos;

  /** When Kafka last did not refuse the check of the partition count, or the source started. */
  private long permittedNanos;

  InputHealth(TaskContext context, PartitionMonitor monitor, RecordReader reader) {
    this.context = context;
    this.monitor = monitor;
    this.reader = reader;
    this.offsetsNanos = context.getNanos();
    this.progressNanos = offsetsNanos;
    this.cleanSettingNanos = offsetsNanos;
    this.permittedNanos = offsetsNanos;
  }

  void recordOffsets(PartitionOffsets offsets, long position) {
    long nowNanos = context.getNanos();
    // An outage of Kafka does not count as a pause of the source.
    if (position != lastPosition
        || position >= offsets.endOffset()
        || !hasRecentOffsets(nowNanos)) {
      progressNanos = nowNanos;
    }
    if (!offsets.permitsUncleanElection()) {
      cleanSettingNanos = nowNanos;
    }
    if (!offsets.isPartitionCountRefused()) {
      permittedNanos = nowNanos;
    }
    lastPosition = position;
    offsetsNanos = nowNanos;
  }

  void collectStatistics(TaskStatistics statistics, long position) {
    long nowNanos = context.getNanos();
    PartitionOffsets offsets = monitor.getOffsets();
    if (offsets != null && hasRecentOffsets(nowNanos)) {
      long endOffset = isPaused() ? offsets.endOffset() : offsets.stableOffset();
      statistics.values().put(TaskMetric.LAG_OFFSETS, Math.max(0, endOffset - position));
    }
    findLeaseProblem(nowNanos)
        .or(() -> Optional.ofNullable(reader.findStall()).flatMap(this::describeStall))
        .or(() -> describeStall(monitor.describeStall(nowNanos)))
        .or(() -> offsets != null && isPaused() ? describePause(offsets) : Optional.empty())
        .ifPresent(statistics.problems()::add);
    if (offsets != null && offsets.isPartitionCountRefused()) {
      DeliveryProblem.createIfLasting(
              Cause.KAFKA_REFUSED,
              nowNanos - permittedNanos,
              "complete_through waits for the permission Describe on the Kafka cluster, without which a partition that is added to topic '%s' can be missed"
                  .formatted(context.getTopology().getInputTopicName(context.getId().index())))
          .ifPresent(statistics.problems()::add);
    }
    if (offsets != null && offsets.permitsUncleanElection()) {
      DeliveryProblem.createIfLasting(
              Cause.UNCLEAN_ELECTION_ENABLED,
              nowNanos - cleanSettingNanos,
              "Input topic '%s' has unclean.leader.election.enable=true, so Kafka can lose published events. Set it to false"
                  .formatted(context.getTopology().getInputTopicName(context.getId().index())))
          .ifPresent(statistics.problems()::add);
    }
  }

  private boolean hasRecentOffsets(long nowNanos) {
    return nowNanos - offsetsNanos <= MAX_OFFSETS_AGE_NANOS;
  }

  private boolean isPaused() {
    return offsetsNanos - progressNanos > MAX_PAUSE_NANOS;
  }

  /**
   * A task without a lease is not stepped, so it has requested no offsets since the lease ended.
   */
  private Optional<DeliveryProblem> findLeaseProblem(long nowNanos) {
    return context.getLease().isValid()
        ? Optional.empty()
        : DeliveryProblem.createIfLasting(
            Cause.LEASE_LAPSED,
            nowNanos - offsetsNanos,
            "The worker gets no lease from a majority of the coordinators");
  }

  private Optional<DeliveryProblem> describeStall(InputStall stall) {
    Cause cause =
        switch (stall.cause()) {
          case UNREACHABLE -> Cause.KAFKA_UNREACHABLE;
          case REFUSED -> Cause.KAFKA_REFUSED;
          case THROTTLED -> Cause.KAFKA_THROTTLED;
          case SCHEMA_UNAVAILABLE -> Cause.SCHEMA_UNAVAILABLE;
        };
    return createProblem(cause, stall.durationNanos(), stall.message());
  }

  private Optional<DeliveryProblem> describePause(PartitionOffsets offsets) {
    long pauseNanos = offsetsNanos - progressNanos;
    long kafkaOffset = JobOffsets.toKafkaOffset(lastPosition);
    return lastPosition >= offsets.stableOffset()
        ? createProblem(
            Cause.INPUT_BLOCKED,
            pauseNanos,
            "A producer's open transaction withholds the records from offset "
                + kafkaOffset
                + " on")
        : createProblem(
            Cause.SOURCE_STALLED,
            pauseNanos,
            "The source waits at offset "
                + kafkaOffset
                + " for its receivers, for memory or for a checkpoint");
  }

  private Optional<DeliveryProblem> createProblem(Cause cause, long durationNanos, String detail) {
    String message =
        "Cannot read %s: %s"
            .formatted(context.getTopology().describePartition(context.getId().index()), detail);
    return DeliveryProblem.createIfLasting(cause, durationNanos, message);
  }
}
