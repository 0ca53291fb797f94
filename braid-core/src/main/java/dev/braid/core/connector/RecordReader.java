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

  /** Returns why the reader's fetches are failing, or null if the last one has succeeded. */
  default @Nullable InputStall findStall() {
    return null;
  }

  void close();
}
