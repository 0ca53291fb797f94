package dev.braid.core.source;

import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Derives the batches of a chunk, which is a range of whole blocks, without the source's state. The
 * first hot set depends only on the sample of the block before (R8), so it decodes that sample too.
 * One thread at a time may use it.
 */
public final class ChunkDecoder {
  /**
   * The outcome for the offsets from the first batch's start to the last one's end.
   *
   * @param observer has the hot sets and the rejected records of those offsets
   */
  public record Chunk(List<DeltaBatch> batches, PartitionObserver observer, long recordCount) {
    long getEndOffset() {
      return batches.get(batches.size() - 1).toOffset();
    }
  }

  private final JobTopology topology;
  private final int partition;
  private final DecodingLimits limits;
  private final BatchBuilder builder;
  private PartitionObserver observer;
  private long fromOffset;

  /** Creates a decoder without a limit on a chunk's output. */
  public ChunkDecoder(JobTopology topology, int partition, int maxBatchDeltas) {
    this(
        topology,
        partition,
        new DecodingLimits(
            maxBatchDeltas,
            BatchBuilder.DEFAULT_MAX_BATCH_BYTES,
            Integer.MAX_VALUE,
            Long.MAX_VALUE,
            Long.MAX_VALUE));
  }

  ChunkDecoder(JobTopology topology, int partition, DecodingLimits limits) {
    this.topology = topology;
    this.partition = partition;
    this.limits = limits;
    this.observer = new PartitionObserver(topology, partition, 0);
    this.builder = new BatchBuilder(topology, partition, observer, 0);
  }

  /**
   * Decodes from {@code chunkOffset} to the last of {@code cuts}, at each of which a batch ends.
   * The chunk ends earlier if it exceeds the output limit.
   *
   * @param records cover the chunk and the block before it, which lies wholly within the job's
   *     input
   */
  public Chunk decodeChunk(List<RecordBatch> records, long chunkOffset, LongSortedSet cuts) {
    long sampleOffset = chunkOffset - topology.hotKeyPolicy().blockSize();
    fromOffset = chunkOffset;
    observer = new PartitionObserver(topology, partition, sampleOffset);
    builder.seek(observer, observer.getHistory(), sampleOffset);
    List<RecordBatch> sample =
        records.stream()
            .filter(batch -> batch.fromOffset() < chunkOffset)
            .map(batch -> selectSample(batch, sampleOffset))
            .toList();
    BatchCutter.observeRecords(builder, sample, chunkOffset, limits);
    observer.clearRejections();
    long previousRecordCount = builder.getRecordCount();
    List<DeltaBatch> batches = BatchCutter.buildBatches(builder, records, cuts, limits);
    return new Chunk(batches, observer, builder.getRecordCount() - previousRecordCount);
  }

  /** See {@link BatchBuilder#setWholeJob}. */
  void setWholeJob(JobTopology wholeJob, TaskId source) {
    builder.setWholeJob(wholeJob, source);
  }

  /** See {@link BatchBuilder#setCombining}. */
  void setCombining(boolean isCombining) {
    builder.setCombining(isCombining);
  }

  long getMemoryBytes() {
    return builder.getMemoryBytes();
  }

  private RecordBatch selectSample(RecordBatch batch, long sampleOffset) {
    long[] offsets = batch.offsets();
    int[] indexes =
        IntStream.range(0, batch.recordCount())
            .filter(
                index ->
                    offsets[index] >= sampleOffset
                        && offsets[index] < fromOffset
                        && observer.computeSampleBit(offsets[index]) == 1)
            .toArray();
    return new RecordBatch(
        batch.fromOffset(),
        batch.toOffset(),
        batch.leaderEpoch(),
        indexes.length,
        Arrays.stream(indexes).mapToLong(index -> offsets[index]).toArray(),
        Arrays.stream(indexes).mapToLong(index -> batch.timestamps()[index]).toArray(),
        Arrays.stream(indexes).mapToObj(index -> batch.valueArrays()[index]).toArray(byte[][]::new),
        Arrays.stream(indexes).map(index -> batch.valueStarts()[index]).toArray(),
        Arrays.stream(indexes).map(index -> batch.valueLengths()[index]).toArray(),
        batch.schemas());
  }
}
