package dev.braid.connectors.kafka.result;

import dev.braid.core.job.ResultTopic;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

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
  static final int MAX_EPOCH = 30_000;

  private final boolean isEnabled;
  private final Map<Integer, Integer> nextSequences = new HashMap<>();

  /** Null while the window is closed. */
  private @Nullable AppendRoute route;

  private long startNanos;

  AppendWindow(ResultTopic topic) {
    isEnabled = topic.startOffsets().size() >= MIN_PARTITION_COUNT;
  }

  /** Returns whether any writer of the topic may append without a transaction. */
  boolean isEnabled() {
    return isEnabled;
  }

  /** Opens the window after a transaction whose commit began at {@code commitRoute}'s time. */
  void open(ProducerIdAndEpoch nextProducer, AppendRoute commitRoute) {
    route = isEnabled && nextProducer.epoch <= MAX_EPOCH ? commitRoute : null;
    startNanos = commitRoute.unfencedNanos();
  }

  /** Closes the window, and returns whether appends have used the epoch's sequence numbers. */
  boolean close() {
    boolean hasAppended = !nextSequences.isEmpty();
    route = null;
    nextSequences.clear();
    return hasAppended;
  }

  /**
   * Returns null unless the window is open. A successor writes no marker to a partition whose
   * element of {@code endOffsets} is 0.
   */
  @Nullable AppendRoute findRoute(long[] endOffsets, long nowNanos) {
    return nowNanos - startNanos < DURATION_NANOS
            && Arrays.stream(endOffsets).allMatch(offset -> offset > 0)
        ? route
        : null;
  }

  ProducerSequences getSequences(ProducerIdAndEpoch producer) {
    return new ProducerSequences(producer, /* isTransactional= */ false, Map.copyOf(nextSequences));
  }

  /** Adds the acknowledged {@code recordCounts}. Sequence numbers wrap around from 2^31 to 0. */
  void recordAppend(Map<Integer, Integer> recordCounts, long appendStartNanos) {
    if (route != null && recordCounts.size() == route.leaderEpochs().size()) {
      route = new AppendRoute(appendStartNanos, route.leaderEpochs());
    }
    recordCounts.forEach(
        (partition, count) ->
            nextSequences.merge(partition, count, DefaultRecordBatch::incrementSequence));
  }
}
