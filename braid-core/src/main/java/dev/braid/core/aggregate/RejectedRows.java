package dev.braid.core.aggregate;

import dev.braid.core.channel.RejectedRow;
import dev.braid.core.job.DeliveryProblem;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The rows that are too large for one sink's topic. They stay unconfirmed (R10), but outside the
 * edges' queues, so that they delay no other row. The sink tasks limit their number.
 */
final class RejectedRows {
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Map<ByteBuffer, RejectedRow> rowsByKey = new LinkedHashMap<>();

  /** The keys that were sent again. Queuing one of them could make the sink repeat a version. */
  private final Map<ByteBuffer, Integer> edgesBySentKey = new LinkedHashMap<>();

  private long firstRejectionNanos;
  private long retryNanos;

  boolean isEmpty() {
    return rowsByKey.isEmpty();
  }

  List<byte[]> listKeys() {
    return rowsByKey.values().stream().map(RejectedRow::key).toList();
  }

  /** Records that a frame on {@code edge} has the row of {@code key}. */
  void recordSentRow(int edge, byte[] key) {
    if (rowsByKey.containsKey(ByteBuffer.wrap(key))) {
      edgesBySentKey.put(ByteBuffer.wrap(key), edge);
    }
  }

  /** Replaces the rows that were sent on {@code edge} with those that its sink has rejected. */
  void recordConfirmation(int edge, List<RejectedRow> rejectedRows, long nowNanos) {
    if (isEmpty()) {
      firstRejectionNanos = nowNanos;
      retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
    }
    rowsByKey.keySet().removeIf(key -> edgesBySentKey.remove(key, edge));
    rejectedRows.forEach(row -> rowsByKey.put(ByteBuffer.wrap(row.key()), row));
  }

  /** Returns the keys to queue now, because the topic's limit may have been raised. */
  List<byte[]> pollRetries(long nowNanos) {
    if (isEmpty() || nowNanos < retryNanos) {
      return List.of();
    }
    retryNanos = nowNanos + RETRY_INTERVAL_NANOS;
    return listKeys().stream()
        .filter(key -> !edgesBySentKey.containsKey(ByteBuffer.wrap(key)))
        .toList();
  }

  /** Names the largest row. */
  Optional<DeliveryProblem> findProblem(String topic, long nowNanos) {
    return rowsByKey.values().stream()
        .max(Comparator.comparingInt(RejectedRow::requiredBytes))
        .map(
            row ->
                new DeliveryProblem(
                    DeliveryProblem.Cause.KAFKA_REFUSED,
                    TimeUnit.NANOSECONDS.toMillis(nowNanos - firstRejectionNanos),
                    row.describeRejection(topic, rowsByKey.size())));
  }
}
