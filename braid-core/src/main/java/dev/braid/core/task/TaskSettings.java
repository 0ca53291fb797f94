package dev.braid.core.task;

import java.util.concurrent.TimeUnit;

/**
 * The intervals and limits of the data plane. None of them affects routing or results, so workers
 * may differ in them. {@link SendIntervals} stretches some intervals for a large job.
 *
 * @param flushIntervalNanos the period of the batches of a busy source, and of the frames of a
 *     partial task
 * @param maxBatchDeltas a batch with this many combined deltas is sent at once
 * @param maxFrameBytes the size at which a replayed frame or a row frame ends
 * @param creditBytes the delta bytes in flight to one receiver, from all sources together
 * @param progressIntervalNanos the period of progress notices and of end-offset requests
 * @param statusIntervalNanos the period at which a receiver repeats its status
 * @param retryIntervalNanos the first delay before an unanswered request is repeated
 * @param activityTimeoutNanos a source paces itself only on receivers that it heard within this
 *     time (R4)
 * @param checkpointIntervalNanos the period of a task's checkpoints by age, unless its job's {@link
 *     CheckpointBudget} needs a longer one
 * @param minCheckpointIntervalNanos the shortest time between two checkpoints by volume
 * @param replayBudget the number of offsets of one partition, or of deltas, that triggers a
 *     checkpoint
 * @param backlogThresholdOffsets a source that lags by more stores an emit limit (R7)
 * @param backfillRecords the number of records that one background job derives again
 * @param refillDelayNanos a restarted source refills its output buffer after this time (R3)
 * @param crashHoldNanos the delay before a task that threw an exception gets a new epoch
 * @param spillRowCount an edge with this many unconfirmed rows spills further ones to the store
 *     while its sink is stalled or memory is short
 * @param maxHotSetCount a source forgets the hot sets beyond this many, and a backfill derives them
 *     again (R8)
 * @param maxDirectReadWorkerCount a cluster with more workers reads through relays
 */
public record TaskSettings(
    long flushIntervalNanos,
    int maxBatchDeltas,
    int maxFrameBytes,
    int creditBytes,
    long progressIntervalNanos,
    long statusIntervalNanos,
    long retryIntervalNanos,
    long activityTimeoutNanos,
    long checkpointIntervalNanos,
    long minCheckpointIntervalNanos,
    long replayBudget,
    long backlogThresholdOffsets,
    int backfillRecords,
    long refillDelayNanos,
    long crashHoldNanos,
    int spillRowCount,
    int maxHotSetCount,
    int maxDirectReadWorkerCount) {

  public static final TaskSettings DEFAULT =
      new TaskSettings(
          /* flushIntervalNanos= */ TimeUnit.MILLISECONDS.toNanos(10),
          /* maxBatchDeltas= */ 16_384,
          /* maxFrameBytes= */ 1 << 20,
          /* creditBytes= */ 2 << 20,
          /* progressIntervalNanos= */ TimeUnit.MILLISECONDS.toNanos(250),
          /* statusIntervalNanos= */ TimeUnit.SECONDS.toNanos(2),
          /* retryIntervalNanos= */ TimeUnit.MILLISECONDS.toNanos(10),
          /* activityTimeoutNanos= */ TimeUnit.MILLISECONDS.toNanos(500),
          /* checkpointIntervalNanos= */ TimeUnit.SECONDS.toNanos(30),
          /* minCheckpointIntervalNanos= */ TimeUnit.SECONDS.toNanos(1),
          /* replayBudget= */ 100_000,
          /* backlogThresholdOffsets= */ 1_000_000,
          /* backfillRecords= */ 32_768,
          /* refillDelayNanos= */ TimeUnit.SECONDS.toNanos(5),
          /* crashHoldNanos= */ TimeUnit.SECONDS.toNanos(1),
          /* spillRowCount= */ 65_536,
          /* maxHotSetCount= */ 4096,
          /* maxDirectReadWorkerCount= */ 32);

  /** Returns the time without a record after which a partition holds back no expiry (R13). */
  public long getIdleTimeoutNanos() {
    return 5 * statusIntervalNanos;
  }

  /** Returns how far the expiry of windows may lag before it causes checkpoints of its own. */
  public long getExpiryLagNanos() {
    return checkpointIntervalNanos / 3;
  }

  /** Below this heap size, {@link #forHeap} shrinks the limits in proportion. */
  private static final long FULL_SIZE_HEAP_BYTES = 1L << 30;

  private static final int FRAMES_PER_DECODING_JOB = 8;
  private static final int MIN_DECODING_JOB_BYTES = 1 << 20;

  /** Returns the defaults, with buffers that fit a worker with a heap of {@code heapBytes}. */
  public static TaskSettings forHeap(long heapBytes) {
    double scale = Math.min(1, (double) heapBytes / FULL_SIZE_HEAP_BYTES);
    return new TaskSettings(
        DEFAULT.flushIntervalNanos,
        DEFAULT.maxBatchDeltas,
        (int) (scale * DEFAULT.maxFrameBytes),
        (int) (scale * DEFAULT.creditBytes),
        DEFAULT.progressIntervalNanos,
        DEFAULT.statusIntervalNanos,
        DEFAULT.retryIntervalNanos,
        DEFAULT.activityTimeoutNanos,
        DEFAULT.checkpointIntervalNanos,
        DEFAULT.minCheckpointIntervalNanos,
        DEFAULT.replayBudget,
        DEFAULT.backlogThresholdOffsets,
        DEFAULT.backfillRecords,
        DEFAULT.refillDelayNanos,
        DEFAULT.crashHoldNanos,
        DEFAULT.spillRowCount,
        DEFAULT.maxHotSetCount,
        DEFAULT.maxDirectReadWorkerCount);
  }

  /** Returns the size of the records at which a chunk or a piece of a backfill ends. */
  public int getMaxDecodingJobBytes() {
    return Math.max(MIN_DECODING_JOB_BYTES, FRAMES_PER_DECODING_JOB * maxFrameBytes);
  }

  /** Returns the longest delay of an exponential back-off. */
  public long getMaxRetryIntervalNanos() {
    return 16 * retryIntervalNanos;
  }
}
