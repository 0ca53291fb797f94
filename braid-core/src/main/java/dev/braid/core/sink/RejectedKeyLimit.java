package dev.braid.core.sink;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.channel.RejectedRow;
import dev.braid.state.table.KeyHash;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Stops a sink task that rejects the rows of many keys, because their owners keep those keys in
 * memory.
 */
final class RejectedKeyLimit {
  private static final int MAX_KEY_COUNT = 100;

  /** Owners send each rejected row several times in this period. */
  private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final String topic;
  private final Set<Long> keyHashes = new HashSet<>();
  private long periodEndNanos = Long.MIN_VALUE;

  RejectedKeyLimit(String topic) {
    this.topic = topic;
  }

  /** Counts {@code row}, and throws if that exceeds the limit. */
  void checkRow(RejectedRow row, long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + PERIOD_NANOS;
      keyHashes.clear();
    }
    keyHashes.add(KeyHash.hashKey(row.key(), 0, row.key().length));
    if (keyHashes.size() > MAX_KEY_COUNT) {
      throw new PermanentFailureException(row.describeRejection(topic, keyHashes.size()));
    }
  }
}
