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
   * Returns the checksum of a Kafka batch at or shortly before the end of the last polled batch. A
   * reader that withholds records may return one beyond it.
   */
  default BatchChecksum getLastChecksum() {
    return BatchChecksum.NONE;
  }

  /** Returns why the reader's fetches are failing, or null if the last one has succeeded. */
  default @Nullable InputStall findStall() {
    return null;
  }

  void close();
}
