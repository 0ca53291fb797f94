package dev.braid.connectors.kafka.fetch;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.fetch.PartitionFetcher.MissingOffsets;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.InputStall;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.record.RecordLimits;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Cuts fetch responses into batches on the caller's thread, so that decompression scales with the
 * event loops and leaves the records in that core's cache.
 */
final class KafkaRecordReader implements RecordReader {
  private static final int MAX_BATCH_RECORDS = 4096;

  /** The size of a record's entries in the arrays of a {@link RecordBatch}. */
  private static final int INDEX_BYTES_PER_RECORD = 28;

  private final TopicClient client;
  private final int partition;
  private final FetchScheduler scheduler;
  private final Executor loop;
  private final Runnable onAvailable;
  private final FetchBudget.Share share;
  private volatile boolean isClosed;
  private volatile long lastPollNanos = System.nanoTime();

  // The following fields are guarded by lock, since the client thread may discard the responses.
  private final ReentrantLock lock = new ReentrantLock();
  private @Nullable Prefetcher prefetcher;
  private @Nullable RecordCursor cursor;
  private FetchBudget.@Nullable Reservation cursorReservation;
  private @Nullable PermanentFailureException failure;
  private long nextOffset;
  private int lastLeaderEpoch;

  /** The batch that a new prefetcher verifies. */
  private BatchChecksum lastChecksum = BatchChecksum.NONE;

  // These two describe the response of the last polled batch, and only the polling thread uses
  // them.
  private BatchChecksum firstChecksum = BatchChecksum.NONE;
  private BatchChecksum responseChecksum = BatchChecksum.NONE;

  KafkaRecordReader(
      TopicClient client,
      int partition,
      FetchScheduler scheduler,
      int jobId,
      Executor loop,
      Runnable onAvailable) {
    this.client = client;
    this.partition = partition;
    this.scheduler = scheduler;
    this.loop = loop;
    this.onAvailable = onAvailable;
    this.share = scheduler.getBudget().openShare(jobId, this::maybeDiscardResponses);
  }

  /**
   * Starts to fetch at {@code offset}, whose preceding record must have {@code leaderEpoch}. The
   * partition must not have replaced {@code lastBatch}.
   */
  void startReading(long offset, int leaderEpoch, BatchChecksum lastBatch) {
    lock.lock();
    try {
      nextOffset = offset;
      lastLeaderEpoch = leaderEpoch;
      lastChecksum = lastBatch;
      prefetcher = startPrefetcher();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public @Nullable RecordBatch pollBatch() {
    lock.lock();
    try {
      return isClosed ? null : pollBatchLocked();
    } finally {
      lastPollNanos = System.nanoTime();
      lock.unlock();
    }
  }

  @Override
  public void releaseBatch() {
    share.setLastBatchBytes(0);
  }

  @Override
  public BatchChecksum getLastChecksum() {
    return responseChecksum;
  }

  @Override
  public BatchChecksum getFetchedChecksum() {
    lock.lock();
    try {
      return prefetcher == null
          ? responseChecksum
          : responseChecksum.selectLater(prefetcher.getLastChecksum());
    } finally {
      lock.unlock();
    }
  }

  @Override
  public BatchChecksum getFirstChecksum() {
    return firstChecksum;
  }

  @Override
  public long getKnownEndOffset() {
    lock.lock();
    try {
      return prefetcher == null ? 0 : prefetcher.getLastStableOffset();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public @Nullable InputStall findStall() {
    lock.lock();
    try {
      return prefetcher == null ? null : prefetcher.findStall();
    } finally {
      lock.unlock();
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      isClosed = true;
      discardResponses();
      share.close();
    } finally {
      lock.unlock();
    }
  }

  private @Nullable RecordBatch pollBatchLocked() {
    if (failure != null) {
      throw failure;
    }
    if (prefetcher == null) {
      prefetcher = startPrefetcher();
    }
    if (cursor == null) {
      Prefetcher.Response response = prefetcher.pollResponse();
      if (response == null) {
        share.setLastBatchBytes(0);
        return null;
      }
      cursor = new RecordCursor(response.records(), SharedBufferSupplier.INSTANCE);
      // The decoder rejects a longer value by its length alone, so the rest cannot matter (R1).
      cursor.limitValueBytes(RecordLimits.MAX_RECORD_BYTES + 1);
      cursorReservation = response.reservation();
      firstChecksum = response.records().readFirstChecksum();
      responseChecksum = response.records().lastChecksum();
    }
    RecordBatch batch = readBatch(cursor);
    if (failure != null && batch.toOffset() == batch.fromOffset()) {
      throw failure;
    }
    return batch;
  }

  private Prefetcher startPrefetcher() {
    PartitionFetcher fetcher =
        new PartitionFetcher(client, partition, nextOffset, MissingOffsets.FAIL);
    fetcher.expectLastLeaderEpoch(lastLeaderEpoch);
    fetcher.expectLastBatch(lastChecksum);
    Prefetcher started =
        new Prefetcher(scheduler, share, fetcher, () -> loop.execute(this::notifyCaller));
    started.startFetching();
    return started;
  }

  private void notifyCaller() {
    if (!isClosed) {
      onAvailable.run();
    }
  }

  /**
   * Frees the memory of a reader that is not being polled. Its next poll fetches the records again.
   */
  private void maybeDiscardResponses() {
    if (System.nanoTime() - lastPollNanos < FetchBudget.MAX_IDLE_NANOS || !lock.tryLock()) {
      return;
    }
    try {
      if (cursor != null || (prefetcher != null && prefetcher.hasUnreadResponses())) {
        discardResponses();
      }
    } finally {
      lock.unlock();
    }
  }

  private void discardResponses() {
    closeCursor();
    if (prefetcher != null) {
      prefetcher.close();
      prefetcher = null;
    }
  }

  private void closeCursor() {
    if (cursor != null && cursorReservation != null) {
      cursor.close();
      cursorReservation.release();
    }
    cursor = null;
    cursorReservation = null;
  }

  private RecordBatch readBatch(RecordCursor records) {
    int maxBytes = share.computeMaxBatchBytes();
    records.limitWindowBytes(maxBytes);
    int maxRecordCount = Math.min(MAX_BATCH_RECORDS, maxBytes / 4 / INDEX_BYTES_PER_RECORD);
    int capacity = (int) Math.min(records.getRemainingCount(), maxRecordCount);
    long[] offsets = new long[capacity];
    long[] timestamps = new long[capacity];
    byte[][] valueArrays = new byte[capacity][];
    int[] valueStarts = new int[capacity];
    int[] valueLengths = new int[capacity];
    int recordCount = 0;
    int recordBytes = 0;
    long arrayBytes = 0;
    byte[] lastArray = null;
    try {
      while (recordCount < capacity
          && recordBytes < maxBytes
          && records.advanceRecord(recordCount == 0 ? Long.MAX_VALUE : maxBytes)) {
        if (records.getArray() != lastArray) {
          lastArray = records.getArray();
          arrayBytes += lastArray.length;
        }
        offsets[recordCount] = records.getOffset();
        timestamps[recordCount] = records.getTimestamp();
        valueArrays[recordCount] = records.getArray();
        valueStarts[recordCount] = records.getValueStart();
        valueLengths[recordCount] = records.getValueLength();
        recordBytes += records.getRecordLength();
        recordCount++;
      }
    } catch (KafkaException | PermanentFailureException cause) {
      failure =
          new PermanentFailureException(
              "Cannot read "
                  + client.getTopic().describePartition(partition)
                  + ": "
                  + cause.getMessage(),
              cause instanceof KafkaException ? records.diagnoseBatch() : Diagnosis.EXTERNAL,
              cause);
    }
    long fromOffset = nextOffset;
    if (failure != null) {
      nextOffset = Math.max(nextOffset, records.diagnoseBatch().fromOffset());
    } else if (records.getRemainingCount() == 0) {
      nextOffset = records.getRecords().toOffset();
      lastChecksum = lastChecksum.selectLater(responseChecksum);
      closeCursor();
    } else {
      nextOffset = records.getOffset() + 1;
      records.releaseLargeWindow();
    }
    lastLeaderEpoch = records.getRecords().lastLeaderEpoch();
    RecordBatch batch =
        new RecordBatch(
            fromOffset,
            nextOffset,
            lastLeaderEpoch,
            recordCount,
            offsets,
            timestamps,
            valueArrays,
            valueStarts,
            valueLengths);
    long retainedBytes = arrayBytes > maxBytes ? ValueArrays.trimArrays(batch) : arrayBytes;
    share.setLastBatchBytes(retainedBytes + (long) capacity * INDEX_BYTES_PER_RECORD);
    return batch;
  }
}
