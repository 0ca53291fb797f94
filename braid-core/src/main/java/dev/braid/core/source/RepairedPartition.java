package dev.braid.core.source;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.InputStall;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A partition without the records that its accepted gaps omit, and with {@link JobOffsets}. */
public final class RepairedPartition implements InputPartition {
  private final InputPartition input;
  private final PartitionGaps gaps;

  private RepairedPartition(InputPartition input, PartitionGaps gaps) {
    this.input = input;
    this.gaps = gaps;
  }

  /** Opens a partition of the job's input. One without gaps is the connector's own. */
  public static InputPartition openPartition(
      Connectors connectors, JobTopology topology, int partition) {
    InputPartition input = connectors.openInputPartition(topology, partition);
    PartitionGaps gaps = new PartitionGaps(topology, partition);
    return gaps.isEmpty() ? input : new RepairedPartition(input, gaps);
  }

  @Override
  public RecordReader openReader(long offset, int lastLeaderEpoch, Runnable onAvailable) {
    return openReader(offset, lastLeaderEpoch, BatchChecksum.NONE, onAvailable);
  }

  @Override
  public RecordReader openReader(
      long offset, int lastLeaderEpoch, BatchChecksum lastBatch, Runnable onAvailable) {
    return new Reader(offset, lastLeaderEpoch, convertChecksum(lastBatch), onAvailable);
  }

  @Override
  public void requestBatchStatus(BatchChecksum checksum, Callback<BatchStatus> callback) {
    BatchChecksum kafkaBatch = convertChecksum(checksum);
    if (kafkaBatch.isNone()) {
      callback.handleSuccess(BatchStatus.DELETED);
    } else {
      input.requestBatchStatus(kafkaBatch, callback);
    }
  }

  /** A batch of an earlier generation may be among the records whose loss was accepted. */
  private BatchChecksum convertChecksum(BatchChecksum checksum) {
    return checksum.isNone()
            || JobOffsets.getGeneration(checksum.lastOffset()) != gaps.getGeneration()
        ? BatchChecksum.NONE
        : checksum.withLastOffset(JobOffsets.toKafkaOffset(checksum.lastOffset()));
  }

  @Override
  public void requestOffsetsAndEpochEnd(int leaderEpoch, Callback<PartitionOffsets> callback) {
    long generation = gaps.getGeneration();
    input.requestOffsetsAndEpochEnd(
        leaderEpoch,
        Callback.of(
            offsets ->
                callback.handleSuccess(
                    new PartitionOffsets(
                        gaps.findJobOffset(offsets.startOffset()),
                        JobOffsets.fromKafkaOffset(generation, offsets.stableOffset()),
                        JobOffsets.fromKafkaOffset(generation, offsets.endOffset()),
                        offsets.partitionCount(),
                        offsets.leaderEpoch(),
                        offsets.epochEndOffset(),
                        offsets.isPartitionCountCurrent(),
                        offsets.isPartitionCountRefused(),
                        offsets.permitsUncleanElection())),
            callback::handleFailure));
  }

  @Override
  public InputStall.Cause classifyFailure(Exception failure) {
    return input.classifyFailure(failure);
  }

  @Override
  public InputPartition withSchemaIdChecks() {
    return new RepairedPartition(input.withSchemaIdChecks(), gaps);
  }

  @Override
  public void close() {
    input.close();
  }

  private final class Reader implements RecordReader {
    private final Runnable onAvailable;
    private final BatchChecksum kafkaBatch;
    private @Nullable RecordReader kafkaReader;
    private long nextOffset;
    private int lastLeaderEpoch;

    Reader(long offset, int lastLeaderEpoch, BatchChecksum kafkaBatch, Runnable onAvailable) {
      this.kafkaBatch = kafkaBatch;
      this.nextOffset = offset;
      this.lastLeaderEpoch = lastLeaderEpoch;
      this.onAvailable = onAvailable;
    }

    @Override
    public @Nullable RecordBatch pollBatch() {
      long readOffset = gaps.skipOmitted(nextOffset);
      RecordBatch batch = readOffset > nextOffset ? skipTo(readOffset) : pollKafka();
      if (batch != null) {
        nextOffset = batch.toOffset();
        lastLeaderEpoch = batch.leaderEpoch();
      }
      return batch;
    }

    @Override
    public void releaseBatch() {
      if (kafkaReader != null) {
        kafkaReader.releaseBatch();
      }
    }

    @Override
    public BatchChecksum getLastChecksum() {
      return kafkaReader == null
          ? BatchChecksum.NONE
          : addGeneration(kafkaReader.getLastChecksum());
    }

    @Override
    public BatchChecksum getFetchedChecksum() {
      return kafkaReader == null
          ? BatchChecksum.NONE
          : addGeneration(kafkaReader.getFetchedChecksum());
    }

    @Override
    public BatchChecksum getFirstChecksum() {
      return kafkaReader == null
          ? BatchChecksum.NONE
          : addGeneration(kafkaReader.getFirstChecksum());
    }

    private BatchChecksum addGeneration(BatchChecksum checksum) {
      long shift = nextOffset - JobOffsets.toKafkaOffset(nextOffset);
      return checksum.isNone() ? checksum : checksum.withLastOffset(checksum.lastOffset() + shift);
    }

    @Override
    public @Nullable InputStall findStall() {
      return kafkaReader == null ? null : kafkaReader.findStall();
    }

    @Override
    public boolean isAtUnreadRecord(long sinceNanos) {
      return kafkaReader != null
          && gaps.skipOmitted(nextOffset) == nextOffset
          && kafkaReader.isAtUnreadRecord(sinceNanos);
    }

    @Override
    public void close() {
      if (kafkaReader != null) {
        kafkaReader.close();
        kafkaReader = null;
      }
    }

    private RecordBatch skipTo(long readOffset) {
      close();
      return new RecordBatch(
          nextOffset,
          readOffset,
          RecordBatch.UNKNOWN_LEADER_EPOCH,
          0,
          new long[0],
          new long[0],
          new byte[0][],
          new int[0],
          new int[0]);
    }

    private @Nullable RecordBatch pollKafka() {
      long kafkaOffset = JobOffsets.toKafkaOffset(nextOffset);
      long shift = nextOffset - kafkaOffset;
      if (kafkaReader == null) {
        kafkaReader = input.openReader(kafkaOffset, lastLeaderEpoch, kafkaBatch, onAvailable);
      }
      try {
        RecordBatch batch = kafkaReader.pollBatch();
        return batch == null ? null : convertBatch(batch, shift);
      } catch (PermanentFailureException failure) {
        Diagnosis diagnosis = failure.getDiagnosis();
        throw failure.withDiagnosis(
            Diagnosis.ofRange(
                    diagnosis.kind(), diagnosis.fromOffset() + shift, diagnosis.toOffset() + shift)
                .withLastRead(diagnosis.lastRead()));
      }
    }

    /** Adds {@code shift} to the offsets, and ends the batch at the next gap. */
    private RecordBatch convertBatch(RecordBatch batch, long shift) {
      long toOffset = Math.min(batch.toOffset() + shift, gaps.findNextGap(nextOffset));
      long[] offsets = new long[batch.findIndex(toOffset - shift)];
      Arrays.setAll(offsets, index -> batch.offsets()[index] + shift);
      return new RecordBatch(
          nextOffset,
          toOffset,
          batch.leaderEpoch(),
          offsets.length,
          offsets,
          batch.timestamps(),
          batch.valueArrays(),
          batch.valueStarts(),
          batch.valueLengths(),
          batch.schemas());
    }
  }
}
