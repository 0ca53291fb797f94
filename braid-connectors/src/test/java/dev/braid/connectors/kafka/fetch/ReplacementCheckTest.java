package dev.braid.connectors.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.junit.jupiter.api.Test;

class ReplacementCheckTest {
  @Test
  void batchThatTheLogCleanerHasGivenADeleteHorizonIsNoEvidence() {
    BatchChecksum checksum =
        ReplacementCheck.readChecksum(createTombstoneBatch(1, RecordBatch.NO_TIMESTAMP));

    assertThat(ReplacementCheck.classifyBatch(createTombstoneBatch(1, 1000), checksum))
        .isEqualTo(BatchStatus.INCOMPARABLE);
    assertThat(
            ReplacementCheck.classifyBatch(
                createTombstoneBatch(2, RecordBatch.NO_TIMESTAMP), checksum))
        .isEqualTo(BatchStatus.REPLACED);
  }

  /** No lookup of an epoch's end reveals it, because the restored leader may lack that epoch. */
  @Test
  void batchOfAnEarlierLeaderEpochIsAReplacement() {
    RecordBatch batch = createTombstoneBatch(1, RecordBatch.NO_TIMESTAMP);

    assertThat(ReplacementCheck.classifyBatch(batch, new BatchChecksum(0, 2, 0)))
        .isEqualTo(BatchStatus.REPLACED);
  }

  private static RecordBatch createTombstoneBatch(long timestampMillis, long deleteHorizonMillis) {
    try (MemoryRecordsBuilder builder =
        new MemoryRecordsBuilder(
            new ByteBufferOutputStream(ByteBuffer.allocate(256)),
            RecordBatch.CURRENT_MAGIC_VALUE,
            Compression.NONE,
            TimestampType.CREATE_TIME,
            /* baseOffset= */ 0,
            RecordBatch.NO_TIMESTAMP,
            RecordBatch.NO_PRODUCER_ID,
            RecordBatch.NO_PRODUCER_EPOCH,
            RecordBatch.NO_SEQUENCE,
            /* isTransactional= */ false,
            /* isControlBatch= */ false,
            /* partitionLeaderEpoch= */ 0,
            /* writeLimit= */ 256,
            deleteHorizonMillis)) {
      builder.append(timestampMillis, new byte[1], null);
      return builder.build().firstBatch();
    }
  }
}
