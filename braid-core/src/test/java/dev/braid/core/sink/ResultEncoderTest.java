package dev.braid.core.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.EntryCodec;
import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.RecordSizeLimit;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.Blobs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultEncoderTest {
  private static final int FRAME_ROW_COUNT = 100;
  private static final JobTopology TOPOLOGY =
      SampleTopologies.createTopology(Parallelism.ofAggregateCount(16), 1, 1);

  @Test
  void transactionIsLimitedByTheSizeOfItsRecordsAndNotOfItsFrames() {
    List<SinkFrame> frames =
        IntStream.range(0, 16).mapToObj(ResultEncoderTest::createFrame).toList();
    int maxBytes = frames.stream().mapToInt(frame -> frame.frame().rows().getRemaining()).sum();

    ResultEncoder.Transaction transaction =
        new ResultEncoder(TOPOLOGY, new TaskId(TaskKind.SINK, 0, 0), new VersionHasher(1))
            .encodeFrames(frames, maxBytes, maxBytes, RecordSizeLimit.NONE);

    int frameCount = transaction.frameCount();
    int sizeBytes = transaction.batch().getSizeBytes();
    assertThat(frameCount).isBetween(1, 4);
    assertThat(transaction.batch().getRecordCount()).isEqualTo(frameCount * FRAME_ROW_COUNT);
    assertThat(sizeBytes).isBetween(maxBytes, maxBytes + sizeBytes / frameCount);
    assertThat(frames.get(frameCount).frame().rows().getPosition()).isZero();
  }

  @Test
  void frameWhoseRecordsExceedTheLimitSpansSeveralTransactions() {
    int maxBytes = 1000;
    SinkFrame frame = createFrame(0);
    ResultEncoder encoder =
        new ResultEncoder(TOPOLOGY, new TaskId(TaskKind.SINK, 0, 0), new VersionHasher(1));
    List<String> keys = new ArrayList<>();

    while (frame.frame().rows().hasRemaining()) {
      ResultBatch batch =
          encoder.encodeFrames(List.of(frame), maxBytes, maxBytes, RecordSizeLimit.NONE).batch();
      assertThat(batch.getSizeBytes()).isBetween(1, maxBytes + 100);
      batch.readRecords(
          (partition, bytes, keyOffset, keyLength, valueOffset, valueLength) ->
              keys.add(new String(bytes, keyOffset, keyLength, UTF_8)));
    }

    assertThat(keys).hasSize(FRAME_ROW_COUNT).doesNotHaveDuplicates();
  }

  private static SinkFrame createFrame(int edge) {
    long[] row = new long[TOPOLOGY.plan().views().get(0).layout().getWidth()];
    row[RowLayout.VERSION] = 1;
    ByteWriter entries = new ByteWriter();
    for (int index = 0; index < FRAME_ROW_COUNT; index++) {
      byte[] key = ("s-" + (10_000 + edge * FRAME_ROW_COUNT + index)).getBytes(UTF_8);
      EntryCodec.writeEntry(entries, key, 0, key.length, row, 0, row.length, Blobs.NONE);
    }
    ByteReader rows = new ByteReader(entries.toByteArray());
    return new SinkFrame(
        edge,
        new RowFrame(
            1,
            2,
            false,
            true,
            false,
            false,
            new long[0],
            List.of(),
            false,
            0,
            new long[0],
            ResultPosition.NONE,
            OffsetRanges.NONE,
            null,
            0,
            new long[0],
            rows),
        List.of());
  }
}
