package dev.braid.connectors.kafka.result;

import dev.braid.core.job.ResultTopic;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/**
 * The time after a transaction in which a writer appends its rows without one (R10). An append
 * takes one replication round in place of four, and needs no transaction coordinator. Only a marker
 * with the same producer id fences it, so the window is open only while a successor would write
 * such a marker to each partition. See journal/idempotent-appends.md.
 */
final class AppendWindow {
  /** With fewer partitions, transactions involve few brokers and are a small load for them. */
  private static final int MIN_PARTITION_COUNT = 32;

  /** Kafka expires a transactional id without transactions, and then assigns a new producer id. */
  private static final long DURATION_NANOS = Duration.ofMinutes(30).toNanos();

  /** Kafka assigns a new producer id at epoch 32,766, and each failed fence uses up epochs. */
  private static final int MAX_EPOCH = 30_000;

  private final boolean isEnabled;
  private final Map<Integer, Integer> nextSequences = new HashMap<>();
  private boolean isOpen;
  private long startNanos;

  AppendWindow(ResultTopic topic) {
    isEnabled = topic.startOffsets().size() >= MIN_PARTITION_COUNT;
  }

  /** Returns whether any writer of the topic may append without a transaction. */
  boolean isEnabled() {
    return isEnabled;
  }

  /** Opens the window after a transaction that began at {@code transactionStartNanos}. */
  void open(ProducerIdAndEpoch nextProducer, long transactionStartNanos) {
    isOpen = isEnabled && nextProducer.epoch <= MAX_EPOCH;
    startNanos = transactionStartNanos;
  }

  /** Closes the window, and returns whether appends have used the epoch's sequence numbers. */
  boolean close() {
    boolean hasAppended = !nextSequences.isEmpty();
    isOpen = false;
    nextSequences.clear();
    return hasAppended;
  }

  /** A successor writes no marker to a partition whose element of {@code endOffsets} is 0. */
  boolean permitsAppend(long[] endOffsets, long nowNanos) {
    return isOpen
        && nowNanos - startNanos < DURATION_NANOS
        && Arrays.stream(endOffsets).allMatch(offset -> offset > 0);
  }

  ProducerSequences getSequences(ProducerIdAndEpoch producer) {
    return new ProducerSequences(producer, /* isTransactional= */ false, Map.copyOf(nextSequences));
  }

  /** Adds the acknowledged {@code recordCounts}. Sequence numbers wrap around from 2^31 to 0. */
  void recordAppend(Map<Integer, Integer> recordCounts) {
    recordCounts.forEach(
        (partition, count) ->
            nextSequences.merge(partition, count, DefaultRecordBatch::incrementSequence));
  }
}
