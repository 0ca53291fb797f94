package dev.braid.core.connector;

import dev.braid.base.runtime.Callback;

/** One partition of a job's input topic. */
public interface InputPartition {
  /**
   * Starts to read committed records at {@code offset}, a bounded amount ahead of the caller.
   * {@code onAvailable} is run on the event loop when a poll that returned null would now return or
   * throw.
   */
  RecordReader openReader(long offset, Runnable onAvailable);

  /**
   * Requests offsets that are at least as new as this call: an answer from a deposed leader is
   * never passed on (R7). A {@link dev.braid.base.runtime.PermanentFailureException} means that the
   * topic was recreated or is compacted; any other failure is transient. The request always
   * completes.
   */
  void requestOffsets(Callback<PartitionOffsets> callback);

  /** Releases the partition. The caller closes its readers itself. */
  void close();
}
