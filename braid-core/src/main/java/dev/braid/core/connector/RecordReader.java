package dev.braid.core.connector;

import org.jspecify.annotations.Nullable;

/** Reads one partition in order. Transient failures are retried without limit. */
public interface RecordReader {
  /**
   * Returns the batch that starts where the previous one ended, or null if none is available yet.
   *
   * @throws dev.braid.base.runtime.PermanentFailureException if the next offset was deleted, or the
   *     topic was truncated, recreated or compacted
   */
  @Nullable RecordBatch pollBatch();

  /**
   * Declares that the caller no longer holds the last batch. A record that exceeds the reader's
   * share of memory is a batch by itself, so a caller that releases each batch that it has passed
   * never holds such a record while it pauses.
   */
  default void releaseBatch() {}

  /**
   * Returns the checksum of the last Kafka batch that was fetched together with the last polled
   * batch. It ends with that batch or beyond it.
   */
  default BatchChecksum getLastChecksum() {
    return BatchChecksum.NONE;
  }

  /** Like {@link #getLastChecksum}, but includes the batches that later polls will return. */
  default BatchChecksum getFetchedChecksum() {
    return getLastChecksum();
  }

  /** Like {@link #getLastChecksum}, for the first Kafka batch with committed records. */
  default BatchChecksum getFirstChecksum() {
    return BatchChecksum.NONE;
  }

  /** Returns an offset that the partition is known to have reached, or 0. It makes no request. */
  default long getKnownEndOffset() {
    return 0;
  }

  /** Returns why the reader's fetches are failing, or null if the last one has succeeded. */
  default @Nullable InputStall findStall() {
    return null;
  }

  /**
   * Returns whether the next record waits for an Avro schema that the job had not stored at some
   * time after {@code sinceNanos}. No reader of the job has then passed it before that time (R7).
   */
  default boolean isAtUnreadRecord(long sinceNanos) {
    return false;
  }

  void close();
}
