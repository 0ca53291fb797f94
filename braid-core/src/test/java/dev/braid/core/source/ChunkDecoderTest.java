package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.SampleRecords;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.longs.LongSortedSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkDecoderTest {
  private static final JobTopology TOPOLOGY =
      SampleTopologies.createTopology(Parallelism.ofAggregateCount(8), 4, 4);
  private static final int BLOCK_SIZE = TOPOLOGY.hotKeyPolicy().blockSize();
  private static final int END_OFFSET = 20 * BLOCK_SIZE;
  private static final DecodingLimits LIMITS =
      new DecodingLimits(
          1 << 20,
          BatchBuilder.DEFAULT_MAX_BATCH_BYTES,
          Integer.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void chunksGiveTheBatchesAndTheCheckpointOfSequentialReading(int seed) {
    Random random = new Random(seed);
    List<RecordBatch> records = createRecords(random);
    PartitionObserver expectedObserver = new PartitionObserver(TOPOLOGY, 0, 0);
    PartitionObserver observer = new PartitionObserver(TOPOLOGY, 0, 0);
    BatchBuilder sequential = new BatchBuilder(TOPOLOGY, 0, expectedObserver, 0);
    LongSortedSet firstBlockEnd = LongSortedSets.singleton(BLOCK_SIZE);
    BatchCutter.buildBatches(sequential, records, firstBlockEnd, LIMITS);
    BatchCutter.buildBatches(
        new BatchBuilder(TOPOLOGY, 0, observer, 0), records, firstBlockEnd, LIMITS);
    ChunkDecoder decoder = new ChunkDecoder(TOPOLOGY, 0, LIMITS);

    for (long from = BLOCK_SIZE; from < END_OFFSET; from = sequential.getPosition()) {
      long to = Math.min(END_OFFSET, from + BLOCK_SIZE * random.nextLong(1, 5));
      LongSortedSet cuts = new LongRBTreeSet(new long[] {random.nextLong(from + 1, to), to});
      long previousRecordCount = sequential.getRecordCount();
      List<DeltaBatch> expected = BatchCutter.buildBatches(sequential, records, cuts, LIMITS);

      ChunkDecoder.Chunk chunk = decoder.decodeChunk(records, from, cuts);
      observer.appendBlocks(
          chunk.observer(), from / BLOCK_SIZE, to / BLOCK_SIZE, /* droppedViewMask= */ 0);

      assertThat(chunk.batches()).usingRecursiveComparison().isEqualTo(expected);
      assertThat(chunk.recordCount()).isEqualTo(sequential.getRecordCount() - previousRecordCount);
      assertThat(captureMetadata(observer)).isEqualTo(captureMetadata(expectedObserver));
    }
  }

  @Test
  void chunkEndsWithTheBatchThatExceedsTheOutputLimit() {
    DecodingLimits limits =
        new DecodingLimits(1 << 20, 500, Integer.MAX_VALUE, Long.MAX_VALUE, 5000);
    ChunkDecoder.Chunk chunk =
        new ChunkDecoder(TOPOLOGY, 0, limits)
            .decodeChunk(
                createRecords(new Random(1)), BLOCK_SIZE, LongSortedSets.singleton(END_OFFSET));
    List<DeltaBatch> batches = chunk.batches();
    assertThat(chunk.getEndOffset()).isLessThan(END_OFFSET);
    assertThat(DeltaBatch.sumMemoryBytes(batches)).isGreaterThan(5000);
    assertThat(DeltaBatch.sumMemoryBytes(batches.subList(0, batches.size() - 1)))
        .isLessThanOrEqualTo(5000);
  }

  private static byte[] captureMetadata(PartitionObserver observer) {
    ByteWriter metadata = new ByteWriter();
    observer.captureHotKeys().writeTo(metadata);
    observer.getRejections().captureState().writeTo(metadata);
    return metadata.toByteArray();
  }

  /** The records have gaps, invalid values, a changing hot key, and keys near the threshold. */
  private static List<RecordBatch> createRecords(Random random) {
    List<RecordBatch> batches = new ArrayList<>();
    for (long from = 0; from < END_OFFSET; from = batches.get(batches.size() - 1).toOffset()) {
      long to = from + random.nextInt(1, 3000);
      double density = random.nextInt(6) == 0 ? 0 : 0.9;
      long[] offsets =
          LongStream.range(from, to).filter(offset -> random.nextDouble() < density).toArray();
      batches.add(
          SampleRecords.createBatch(
              offsets,
              from,
              to,
              offset ->
                  random.nextInt(200) == 0
                      ? "invalid"
                      : SampleRecords.formatClick(
                          random.nextInt(4) == 0
                              ? "hot-" + offset / 5000
                              : "s-" + random.nextInt(40),
                          "i-" + random.nextInt(60))));
    }
    return batches;
  }
}
