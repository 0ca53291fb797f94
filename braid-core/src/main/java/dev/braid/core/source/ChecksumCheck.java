package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Withholds a receiver's status until Kafka has shown that it still has the batches of the status's
 * checksums (R7). One epoch of a source has read one log, so the highest batch of an epoch vouches
 * for all its others. See journal/reused-leader-epochs.md.
 */
final class ChecksumCheck {
  private static final Comparator<SourceChecksum> OFFSET_ORDER =
      Comparator.<SourceChecksum>comparingLong(checksum -> checksum.batch().lastOffset())
          .thenComparingInt(SourceChecksum::sourceEpoch)
          .thenComparingInt(checksum -> checksum.batch().leaderEpoch())
          .thenComparingInt(checksum -> checksum.batch().crc());

  private record WithheldStatus(Message message, DeltaStatus status) {}

  private final TaskContext context;
  private final InputPartition input;
  private final Consumer<Message> onReleased;

  /** By source epoch, the highest offset up to which its batches need no lookup. */
  private final Map<Integer, Long> checkedOffsets = new HashMap<>();

  /** The batches whose lookup has ended, but says nothing about any other. */
  private final Set<SourceChecksum> comparedChecksums = new HashSet<>();

  private final NavigableSet<SourceChecksum> pendingChecksums = new TreeSet<>(OFFSET_ORDER);

  /**
   * The batches whose last lookup was {@link BatchStatus#MISSING}. Their statuses stay withheld,
   * because the partition can regrow in the same leader epoch.
   */
  private final NavigableSet<SourceChecksum> missingChecksums = new TreeSet<>(OFFSET_ORDER);

  /** The present batches beyond {@link #readOffset}, which no reader verifies yet. */
  private final List<SourceChecksum> unreadChecksums = new ArrayList<>();

  private final Map<TaskId, WithheldStatus> withheldStatuses = new LinkedHashMap<>();
  private BatchChecksum lastPresentBatch = BatchChecksum.NONE;
  private @Nullable SourceChecksum repeatedChecksum;
  private long readOffset = Long.MAX_VALUE;
  private boolean isRequesting;
  private long retryNanos = Long.MIN_VALUE;

  /** {@code onReleased} gets the last withheld status of each receiver. */
  ChecksumCheck(TaskContext context, InputPartition input, Consumer<Message> onReleased) {
    this.context = context;
    this.input = input;
    this.onReleased = onReleased;
  }

  /** Declares that the caller's readers verify what its epoch has sent. */
  void trustOwnEpoch() {
    checkedOffsets.put(context.getEpoch(), Long.MAX_VALUE);
  }

  /** Returns whether {@code status}, the payload of {@code message}, has to wait for a lookup. */
  boolean withholdStatus(Message message, DeltaStatus status) {
    if (areChecksumsChecked(status)) {
      if (!withheldStatuses.isEmpty()) {
        withheldStatuses.remove(message.header().sender());
      }
      return false;
    }
    addChecksum(status.checksum());
    addChecksum(findSlotChecksum(status));
    withheldStatuses.put(
        message.header().sender(), new WithheldStatus(message.copyPayload(), status));
    return true;
  }

  /** Looks up {@code batch} although no status has named it. */
  void addBatch(BatchChecksum batch) {
    addChecksum(SourceChecksum.ofBatch(SourceChecksum.REPLAY_EPOCH, batch));
  }

  /** Looks up {@code batch}, even if the last call has done so. */
  void repeatLookup(BatchChecksum batch) {
    if (repeatedChecksum != null) {
      comparedChecksums.remove(repeatedChecksum);
    }
    repeatedChecksum = SourceChecksum.ofBatch(SourceChecksum.REPLAY_EPOCH, batch);
    addChecksum(repeatedChecksum);
  }

  boolean awaitsRepeatedLookup() {
    return !isChecked(repeatedChecksum);
  }

  /**
   * Takes the last offset that the source has fetched. A batch that was present before the source
   * reached it is looked up again, because a restore can lie in between.
   */
  void recordReadOffset(long lastOffset) {
    readOffset = lastOffset;
    for (var iterator = unreadChecksums.iterator(); iterator.hasNext(); ) {
      SourceChecksum checksum = iterator.next();
      if (checksum.batch().lastOffset() <= lastOffset) {
        pendingChecksums.add(checksum);
        iterator.remove();
      }
    }
  }

  boolean hasPendingLookups() {
    return pendingChecksums.stream()
        .anyMatch(checksum -> !isChecked(checksum) && !missingChecksums.contains(checksum));
  }

  /** Returns the end offset of the highest batch that is {@link BatchStatus#MISSING}, or 0. */
  long getMissingEndOffset() {
    return missingChecksums.isEmpty() ? 0 : missingChecksums.last().batch().lastOffset() + 1;
  }

  BatchChecksum getLastPresentBatch() {
    return lastPresentBatch;
  }

  /** Returns the time of the next call. */
  long step(long nowNanos) {
    if (isRequesting || (pendingChecksums.isEmpty() && missingChecksums.isEmpty())) {
      return Clock.NEVER;
    }
    if (nowNanos < retryNanos) {
      return retryNanos;
    }
    if (pendingChecksums.isEmpty()) {
      pendingChecksums.addAll(missingChecksums);
    }
    SourceChecksum checksum = pendingChecksums.last();
    isRequesting = true;
    input.requestBatchStatus(
        checksum.batch(),
        context.createCallback(
            status -> handleStatus(checksum, status), failure -> handleFailure(checksum, failure)));
    return isRequesting ? Clock.NEVER : nowNanos;
  }

  private void handleStatus(SourceChecksum checksum, BatchStatus status) {
    isRequesting = false;
    BatchChecksum batch = checksum.batch();
    if (status == BatchStatus.REPLACED) {
      throw batch
          .withLastOffset(JobOffsets.toKafkaOffset(batch.lastOffset()))
          .createMismatchFailure(context.getTopology().describePartition(context.getId().index()));
    }
    boolean coversEarlierBatches = status == BatchStatus.PRESENT || status == BatchStatus.DELETED;
    missingChecksums.remove(checksum);
    if (status == BatchStatus.MISSING) {
      missingChecksums.add(checksum);
    } else if (coversEarlierBatches && checksum.sourceEpoch() != SourceChecksum.REPLAY_EPOCH) {
      checkedOffsets.merge(checksum.sourceEpoch(), batch.lastOffset(), Math::max);
    } else {
      comparedChecksums.add(checksum);
    }
    if (status == BatchStatus.PRESENT) {
      lastPresentBatch = lastPresentBatch.selectLater(batch);
      if (batch.lastOffset() > readOffset) {
        unreadChecksums.add(checksum);
      }
    }
    pendingChecksums.remove(checksum);
    pendingChecksums.removeIf(
        other ->
            coversEarlierBatches
                && other.sourceEpoch() == checksum.sourceEpoch()
                && isCoveredByLaterBatch(other));
    if (pendingChecksums.isEmpty() && !missingChecksums.isEmpty()) {
      retryNanos = context.getNanos() + context.getSettings().retryIntervalNanos();
    }
    releaseStatuses();
  }

  private void handleFailure(SourceChecksum checksum, Exception failure) {
    if (failure instanceof PermanentFailureException) {
      // The topic was recreated, which the monitor reports.
      handleStatus(checksum, BatchStatus.DELETED);
    } else {
      isRequesting = false;
      retryNanos = context.getNanos() + context.getSettings().retryIntervalNanos();
    }
  }

  private void releaseStatuses() {
    List<Message> messages = new ArrayList<>();
    for (var iterator = withheldStatuses.values().iterator(); iterator.hasNext(); ) {
      WithheldStatus withheld = iterator.next();
      if (areChecksumsChecked(withheld.status())) {
        messages.add(withheld.message());
        iterator.remove();
      }
    }
    messages.forEach(onReleased);
  }

  void addChecksum(@Nullable SourceChecksum checksum) {
    if (checksum != null && !isChecked(checksum) && !missingChecksums.contains(checksum)) {
      pendingChecksums.add(checksum);
    }
  }

  private boolean areChecksumsChecked(DeltaStatus status) {
    return isChecked(status.checksum()) && isChecked(findSlotChecksum(status));
  }

  boolean isChecked(@Nullable SourceChecksum checksum) {
    return checksum == null
        || isCoveredByLaterBatch(checksum)
        || comparedChecksums.contains(checksum);
  }

  boolean isCoveredByLaterBatch(SourceChecksum checksum) {
    return checksum.batch().lastOffset()
        <= checkedOffsets.getOrDefault(checksum.sourceEpoch(), -1L);
  }

  private static @Nullable SourceChecksum findSlotChecksum(DeltaStatus status) {
    return status.slotPosition() == null ? null : status.slotPosition().checksum();
  }
}
