package dev.braid.connectors.kafka.result;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.connectors.kafka.topic.TopicSettings;
import dev.braid.core.connector.ResultBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchEncoderTest {
  /** The second column is the number of random bytes in a value. The others are zero. */
  @ParameterizedTest
  @CsvSource({
    "100, 10, 30000, 1000000, 1",
    "100, 100, 30000, 1000000, 4",
    "100, 0, 80000, 1000000, 3",
    "200000, 200000, 10, 1000000, 3",
    "400, 400, 10, 1000, 5",
    "0, 0, 3, 1000, 1"
  })
  void kafkaReadsCompressedBatchesThatStayWithinTheLimit(
      int valueBytes, int randomBytes, int recordCount, int limitBytes, int expectedBatchCount) {
    Random random = new Random(1);
    ResultBatch rows = new ResultBatch();
    List<ByteBuffer> expectedValues = new ArrayList<>();
    for (int index = 0; index < recordCount; index++) {
      byte[] prefix = new byte[randomBytes];
      random.nextBytes(prefix);
      ByteWriter value = new ByteWriter();
      value.writeBytes(prefix, 0, randomBytes);
      value.writeBytes(new byte[valueBytes], 0, valueBytes - randomBytes);
      rows.addRecord(0, new byte[1], 0, 1, value);
      expectedValues.add(valueBytes == 0 ? null : ByteBuffer.wrap(value.toByteArray()));
    }

    UncommittedRecords remaining = new UncommittedRecords(rows);
    List<ByteBuffer> values = new ArrayList<>();
    int batchCount = 0;
    for (; !remaining.isEmpty(); batchCount++) {
      RecordBatch batch =
          BatchEncoder.encodeTransaction(
                  remaining,
                  Integer.MAX_VALUE,
                  new ProducerIdAndEpoch(1, (short) 0),
                  0,
                  1,
                  new BatchSizeLimit(new TopicSettings("compact", limitBytes, "lz4", false), false))
              .get(0)
              .firstBatch();
      remaining.removeRecords(Map.of(0, batch.countOrNull()));
      batch.ensureValid();
      assertThat(batch.compressionType()).isEqualTo(CompressionType.LZ4);
      assertThat(batch.sizeInBytes()).isLessThanOrEqualTo(limitBytes);
      assertThat(batch.baseSequence()).isZero();
      for (Record row : batch) {
        values.add(row.value());
      }
    }
    assertThat(values).isEqualTo(expectedValues);
    assertThat(batchCount).isEqualTo(expectedBatchCount);
  }
}
