package dev.braid.connectors.kafka.result;

/**
 * Limits the size of a writer's transactions while a quota or a slow link delays its uploads. A
 * transaction that outlasts its timeout is aborted, so one of a fixed size might never commit.
 */
final class TransactionLimit {
  private static final int MIN_BYTES = 16 << 10;

  /** A limit that has grown to this size is lifted. */
  private static final int MAX_BYTES = 16 << 20;

  private int limitBytes = MAX_BYTES;

  boolean isActive() {
    return limitBytes < MAX_BYTES;
  }

  /** Returns the size of the keys and values at which a transaction ends. */
  int getLimitBytes() {
    return isActive() ? limitBytes : Integer.MAX_VALUE;
  }

  /** Halves the size after an upload that {@code wasDelayed}, and otherwise adds a quarter. */
  void recordUpload(long sentBytes, boolean wasDelayed) {
    long nextBytes =
        wasDelayed ? Math.min(limitBytes, sentBytes) / 2 : limitBytes + limitBytes / 4L;
    limitBytes = (int) Math.max(MIN_BYTES, Math.min(nextBytes, MAX_BYTES));
  }
}
