package dev.braid.core.sink;

import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.task.TaskContext;
import java.util.List;

/** Looks up the leader epochs of the input partitions. Every truncation raises one of them. */
final class InputLeaderEpochs {
  private final TaskContext context;

  /** The result of the last successful lookup, and when that lookup started. */
  private int[] leaderEpochs = new int[0];

  private long lookupNanos = Long.MIN_VALUE;
  private long retryNanos = Long.MIN_VALUE;
  private int pendingRequestCount;
  private boolean hasFailedRequest;

  InputLeaderEpochs(TaskContext context) {
    this.context = context;
  }

  /** Returns whether a lookup from {@code minNanos} or later has succeeded, or else starts one. */
  boolean pollLookup(long minNanos) {
    if (lookupNanos < minNanos && pendingRequestCount == 0 && context.getNanos() >= retryNanos) {
      startLookup();
    }
    return lookupNanos >= minNanos;
  }

  /** A partition that was added after {@code earlierEpochs} has started with leader epoch 0. */
  boolean hasEpochAfter(List<Integer> earlierEpochs) {
    for (int partition = 0; partition < leaderEpochs.length; partition++) {
      int earlierEpoch = partition < earlierEpochs.size() ? earlierEpochs.get(partition) : 0;
      if (earlierEpoch != RecordBatch.UNKNOWN_LEADER_EPOCH
          && leaderEpochs[partition] > earlierEpoch) {
        return true;
      }
    }
    return false;
  }

  private void startLookup() {
    long startNanos = context.getNanos();
    int[] epochs = new int[context.getTopology().countSources()];
    pendingRequestCount = epochs.length;
    hasFailedRequest = false;
    for (int partition = 0; partition < epochs.length; partition++) {
      requestEpoch(partition, epochs, startNanos);
    }
  }

  /** A permanent failure is retried too, because the sources report it. */
  private void requestEpoch(int partition, int[] epochs, long startNanos) {
    InputPartition input =
        context.getServices().connectors().openInputPartition(context.getTopology(), partition);
    input.requestOffsets(
        context.createCallback(
            offsets -> {
              epochs[partition] = offsets.leaderEpoch();
              finishRequest(epochs, startNanos);
            },
            failure -> {
              hasFailedRequest = true;
              retryNanos = context.getNanos() + context.getSettings().getMaxRetryIntervalNanos();
              finishRequest(epochs, startNanos);
            }));
    input.close();
  }

  private void finishRequest(int[] epochs, long startNanos) {
    pendingRequestCount--;
    if (pendingRequestCount == 0 && !hasFailedRequest) {
      leaderEpochs = epochs;
      lookupNanos = startNanos;
    }
  }
}
