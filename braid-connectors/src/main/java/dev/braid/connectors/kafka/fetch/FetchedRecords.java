package dev.braid.connectors.kafka.fetch;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.BatchChecksum;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Utils;

/**
 * One partition's part of a fetch response, which covers the offsets {@code [fromOffset,
 * toOffset)}.
 *
 * @param batches the committed data batches; the first may start before {@code fromOffset}
 * @param sizeBytes the memory that the batches retain, and that their decompressor needs
 * @param lastLeaderEpoch the leader epoch in which the range was written
 * @param lastChecksum that of the range's last batch, or {@link BatchChecksum#NONE}
 * @param hasMissingOffsets whether the log lacks an offset of the range, as after compaction
 * @param hasBacklog whether the broker had committed records beyond {@code toOffset}
 */
public record FetchedRecords(
    long fromOffset,
    long toOffset,
    List<Batch> batches,
    int sizeBytes,
    int lastLeaderEpoch,
    BatchChecksum lastChecksum,
    boolean hasMissingOffsets,
    boolean hasBacklog) {

  /** About what the buffers of the largest decompressor, zstd's, take. */
  private static final int MAX_DECOMPRESSOR_BYTES = 256 << 10;

  private static final int HIGH_COMPRESSION_RATIO = 32;

  /** A batch whose records, compressed or not, start at {@code recordsStart} in {@code array}. */
  record Batch(DefaultRecordBatch header, byte[] array, int recordsStart) {}

  /**
   * Verifies the checksums, and leaves out transaction markers and aborted batches. The range ends
   * where the leader epoch changes, and before a batch that is unreadable. If it {@code
   * isolatesLosses}, it also ends where batches with missing offsets begin or end.
   */
  static FetchedRecords parseResponse(
      PartitionData response, long fromOffset, boolean isolatesLosses) {
    return parseResponse(response, fromOffset, Long.MAX_VALUE, isolatesLosses);
  }

  /** Also ends the range before the batch at {@code limitOffset}. */
  static FetchedRecords parseResponse(
      PartitionData response, long fromOffset, long limitOffset, boolean isolatesLosses) {
    MemoryRecords records = detachRecords((MemoryRecords) FetchResponse.recordsOrFail(response));
    byte[] array = records.buffer().array();
    int batchStart = records.buffer().arrayOffset() + records.buffer().position();
    AbortFilter aborts = new AbortFilter(response);
    List<Batch> batches = new ArrayList<>();
    long toOffset = fromOffset;
    int lastLeaderEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;
    DefaultRecordBatch lastBatch = null;
    boolean hasMissingOffsets = false;
    for (RecordBatch untypedBatch : records.batches()) {
      if (!(untypedBatch instanceof DefaultRecordBatch batch)) {
        if (toOffset > fromOffset) {
          break;
        }
        throw new PermanentFailureException(
            "offset %d has message format %d, expected format 2"
                .formatted(untypedBatch.lastOffset(), untypedBatch.magic()),
            Diagnosis.ofRange(Diagnosis.Kind.UNREADABLE, fromOffset, findOldFormatEnd(records)));
      }
      boolean lacksOffsets =
          batch.baseOffset() > toOffset
              || batch.countOrNull() != batch.nextOffset() - batch.baseOffset();
      if (toOffset > fromOffset
          && (batch.partitionLeaderEpoch() != lastLeaderEpoch
              || batch.baseOffset() >= limitOffset
              || (isolatesLosses && lacksOffsets != hasMissingOffsets))) {
        break;
      }
      if (!batch.isValid()) {
        if (toOffset > fromOffset) {
          break;
        }
        throw new PermanentFailureException(
            "the batch at offset " + batch.baseOffset() + " has a wrong checksum",
            Diagnosis.ofRange(
                Diagnosis.Kind.UNREADABLE,
                fromOffset,
                Math.max(fromOffset + 1, findBatchEnd(response, batch))));
      }
      boolean isCommittedData = aborts.acceptBatch(batch);
      if (batch.nextOffset() > toOffset) {
        hasMissingOffsets |= lacksOffsets;
        toOffset = batch.nextOffset();
        lastLeaderEpoch = batch.partitionLeaderEpoch();
        lastBatch = batch;
        if (isCommittedData) {
          batches.add(
              new Batch(batch, array, batchStart + DefaultRecordBatch.RECORD_BATCH_OVERHEAD));
        }
      }
      batchStart += batch.sizeInBytes();
    }
    return new FetchedRecords(
        fromOffset,
        toOffset,
        batches,
        array.length + estimateDecompressorBytes(batches),
        lastLeaderEpoch,
        lastBatch == null ? BatchChecksum.NONE : ReplacementCheck.readChecksum(lastBatch),
        hasMissingOffsets,
        toOffset < response.lastStableOffset());
  }

  /** Returns the checksum of the first of {@link #batches}, or else {@link #lastChecksum}. */
  BatchChecksum readFirstChecksum() {
    return batches.isEmpty()
        ? lastChecksum
        : ReplacementCheck.readChecksum(batches.get(0).header());
  }

  /** Returns the response for a range that retention has deleted. */
  static FetchedRecords ofDeletedRange(long fromOffset, long toOffset) {
    return new FetchedRecords(
        fromOffset,
        toOffset,
        List.of(),
        /* sizeBytes= */ 0,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        BatchChecksum.NONE,
        /* hasMissingOffsets= */ true,
        /* hasBacklog= */ true);
  }

  /** Copies records that share their array, so that one slow reader cannot retain all of it. */
  private static MemoryRecords detachRecords(MemoryRecords records) {
    ByteBuffer buffer = records.buffer();
    int precedingBytes = buffer.arrayOffset() + buffer.position();
    int followingBytes = buffer.array().length - precedingBytes - buffer.remaining();
    return precedingBytes + followingBytes <= buffer.remaining() / 8
        ? records
        : MemoryRecords.readableRecords(ByteBuffer.wrap(Utils.toArray(buffer)));
  }

  /** A small batch is read in one call, so its decompressor does not stay open. */
  private static int estimateDecompressorBytes(List<Batch> batches) {
    long compressedBytes = 0;
    for (Batch batch : batches) {
      compressedBytes += batch.header().isCompressed() ? batch.header().sizeInBytes() : 0;
    }
    return (int) Math.min(compressedBytes * HIGH_COMPRESSION_RATIO, MAX_DECOMPRESSOR_BYTES);
  }

  /** Prefers the start of the next batch, because the corrupt one's length may be wrong. */
  private static long findBatchEnd(PartitionData response, RecordBatch corrupt) {
    for (RecordBatch batch : FetchResponse.recordsOrFail(response).batches()) {
      if (batch.baseOffset() > corrupt.baseOffset()) {
        return batch.baseOffset();
      }
    }
    return Math.min(corrupt.nextOffset(), response.lastStableOffset());
  }

  private static long findOldFormatEnd(MemoryRecords records) {
    long endOffset = 0;
    for (RecordBatch batch : records.batches()) {
      if (!(batch instanceof DefaultRecordBatch)) {
        endOffset = batch.nextOffset();
      }
    }
    return endOffset;
  }

  /** Tracks which producers are inside an aborted transaction, for batches in offset order. */
  private static final class AbortFilter {
    private final PriorityQueue<AbortedTransaction> upcoming =
        new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    private final Set<Long> abortingProducerIds = new HashSet<>();

    AbortFilter(PartitionData response) {
      if (response.abortedTransactions() != null) {
        upcoming.addAll(response.abortedTransactions());
      }
    }

    /** Returns true if {@code batch} holds committed records. */
    boolean acceptBatch(DefaultRecordBatch batch) {
      while (!upcoming.isEmpty() && upcoming.element().firstOffset() <= batch.lastOffset()) {
        abortingProducerIds.add(upcoming.remove().producerId());
      }
      if (!batch.isControlBatch()) {
        return !batch.isTransactional() || !abortingProducerIds.contains(batch.producerId());
      }
      Iterator<Record> marker = batch.iterator();
      if (marker.hasNext()
          && ControlRecordType.parse(marker.next().key()) == ControlRecordType.ABORT) {
        abortingProducerIds.remove(batch.producerId());
      }
      return false;
    }
  }
}
