package dev.braid.core.sink;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.InputPosition;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.task.TaskContext;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks Kafka whether the input still has the positions that result transactions have stored (R7).
 * Versions alone miss a loss once new events have replaced the lost ones.
 */
final class PublishedInputCheck {
  private final TaskContext context;
  private final InputPositionSet uncheckedPositions = new InputPositionSet();

  /** The partitions with a request in flight. */
  private final Map<Integer, InputPartition> openPartitions = new TreeMap<>();

  private long retryNanos = Long.MIN_VALUE;

  PublishedInputCheck(TaskContext context) {
    this.context = context;
  }

  void addPosition(InputPosition position) {
    uncheckedPositions.addPosition(position);
  }

  Collection<InputPosition> getUncheckedPositions() {
    return uncheckedPositions.getPositions();
  }

  boolean hasUncheckedPosition(BitSet partitions) {
    return uncheckedPositions.getPositions().stream()
        .anyMatch(position -> partitions.get(position.partition()));
  }

  /** Returns the time of the next call. */
  long step(long nowNanos) {
    if (nowNanos < retryNanos) {
      return retryNanos;
    }
    uncheckedPositions.getPositions().removeIf(this::isLossHandledBySource);
    for (InputPosition position : List.copyOf(uncheckedPositions.getPositions())) {
      if (!openPartitions.containsKey(position.partition())) {
        requestEpochEnd(position);
      }
    }
    return Clock.NEVER;
  }

  void close() {
    openPartitions.values().forEach(InputPartition::close);
    openPartitions.clear();
  }

  private void requestEpochEnd(InputPosition position) {
    InputPartition input =
        context.getServices().connectors().openInputPartition(selectGroup(), position.partition());
    openPartitions.put(position.partition(), input);
    input.requestOffsetsAndEpochEnd(
        position.leaderEpoch(),
        context.createCallback(
            offsets -> handleOffsets(input, position, offsets),
            failure -> handleFailure(position, failure)));
  }

  /** A restored Kafka reuses leader epochs, so only the checksum can reveal its loss. */
  private void handleOffsets(
      InputPartition input, InputPosition position, PartitionOffsets offsets) {
    long publishedOffset = JobOffsets.toKafkaOffset(position.offset());
    SourceChecksum checksum = position.checksum();
    if (publishedOffset > offsets.epochEndOffset()) {
      finishCheck(
          position, "has lost those records from offset " + offsets.epochEndOffset() + " on");
    } else if (checksum == null
        || JobOffsets.getGeneration(checksum.batch().lastOffset())
            != JobOffsets.getGeneration(position.offset())) {
      finishCheck(position, null);
    } else {
      BatchChecksum batch = checksum.batch();
      input.requestBatchStatus(
          batch.withLastOffset(JobOffsets.toKafkaOffset(batch.lastOffset())),
          context.createCallback(
              status -> {
                boolean isLost =
                    status == BatchStatus.REPLACED
                        || (status == BatchStatus.MISSING && publishedOffset > offsets.endOffset());
                finishCheck(
                    position,
                    isLost ? "has lost such records, as in a restore from an older copy" : null);
              },
              failure -> handleFailure(position, failure)));
    }
  }

  private void handleFailure(InputPosition position, Exception failure) {
    closePartition(position);
    if (failure instanceof PermanentFailureException) {
      // The topic was recreated or is compacted, which stops its sources.
      uncheckedPositions.removePosition(position);
    } else {
      retryNanos = context.getNanos() + context.getSettings().retryIntervalNanos();
    }
  }

  /** {@code lossDescription} is null if Kafka still has the records before {@code position}. */
  private void finishCheck(InputPosition position, @Nullable String lossDescription) {
    closePartition(position);
    if (lossDescription != null && !isLossHandledBySource(position)) {
      JobTopology job = context.getTopology();
      throw new PermanentFailureException(
          "Result topic '%s' has rows that cover %s up to offset %d, but Kafka %s"
              .formatted(
                  job.plan().sinks().get(context.getId().stage()).topic(),
                  job.describePartition(position.partition()),
                  JobOffsets.toKafkaOffset(position.offset()),
                  lossDescription),
          Diagnosis.ofKind(Diagnosis.Kind.DIVERGED));
    }
    uncheckedPositions.removePosition(position);
  }

  private void closePartition(InputPosition position) {
    InputPartition input = openPartitions.remove(position.partition());
    if (input != null) {
      input.close();
    }
  }

  /**
   * Returns whether the partition's source has reported a loss, or has skipped one after {@code
   * position}. Stopping the sink too would prevent a skip that lowers no row (R14).
   */
  boolean isLossHandledBySource(InputPosition position) {
    TaskId source = new TaskId(TaskKind.SOURCE, findGroup(), position.partition());
    return context.getPlacement().findInputLoss(source).isPresent()
        || JobOffsets.getGeneration(position.offset())
            != new PartitionGaps(selectGroup(), position.partition()).getGeneration();
  }

  private JobTopology selectGroup() {
    return context.getTopology().selectGroup(findGroup());
  }

  private int findGroup() {
    JobTopology job = context.getTopology();
    return job.findGroup(job.plan().sinks().get(context.getId().stage()).view());
  }
}
