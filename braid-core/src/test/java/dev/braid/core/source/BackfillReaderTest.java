package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.task.TaskSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackfillReaderTest {
  private static final int MAX_RECORD_COUNT = TaskSettings.DEFAULT.backfillRecords();

  @Test
  void pieceOfSmallRecordsEndsAtTheRecordLimit() {
    assertThat(pollPiece(100)).hasSize(MAX_RECORD_COUNT);
  }

  @Test
  void pieceOfLargeRecordsEndsAtTheSizeLimit() {
    assertThat(pollPiece(1 << 20)).hasSize(8);
  }

  private static List<RecordBatch> pollPiece(int valueBytes) {
    return new BackfillReader(
            new EndlessPartition(new byte[valueBytes]),
            TaskSettings.DEFAULT,
            TaskSettings.DEFAULT.getMaxDecodingJobBytes(),
            () -> BatchChecksum.NONE,
            () -> {})
        .pollPiece(0, Long.MAX_VALUE);
  }

  /** Always has another batch of one record, as a fetch of highly compressed records does. */
  private record EndlessPartition(byte[] value) implements InputPartition {
    @Override
    public RecordReader openReader(long startOffset, int lastLeaderEpoch, Runnable onAvailable) {
      return new RecordReader() {
        private long nextOffset = startOffset;

        @Override
        public RecordBatch pollBatch() {
          long offset = nextOffset++;
          return new RecordBatch(
              offset,
              offset + 1,
              /* leaderEpoch= */ 0,
              1,
              new long[] {offset},
              /* timestamps= */ new long[1],
              new byte[][] {value},
              new int[1],
              new int[] {value.length});
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void requestOffsetsAndEpochEnd(int leaderEpoch, Callback<PartitionOffsets> callback) {
      throw new UnsupportedOperationException("a backfill requests no offsets");
    }

    @Override
    public void close() {}
  }
}
