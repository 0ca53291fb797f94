package dev.braid.connectors.kafka.fetch;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.BatchChecksum;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class LostMarkerCheckTest {
  private final LostMarkerCheck check = new LostMarkerCheck();

  @Test
  void interleavedTransactionsWithTheirMarkersPassAcrossResponses() {
    PartitionData first = createResponse(createBatch(0, 1, 0), createBatch(1, 2, 5));
    PartitionData second =
        createResponse(
            createBatch(2, 1, 0),
            createMarker(3, 1, 1),
            createBatch(4, 1, 1),
            createBatch(5, 2, 5));

    assertThat(check.findReadLimit(first, 0)).isEqualTo(Long.MAX_VALUE);
    check.recordResponse(first, 2);
    assertThat(check.findReadLimit(second, 2)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void readerStopsBeforeOneRangeWithAllTransactionsThatLackAMarker() {
    MemoryRecords[] batches = {
      createBatch(0, 3, 0),
      createBatch(1, 1, 0),
      createBatch(2, 2, 0),
      createBatch(3, 1, 0),
      createMarker(4, 3, 1),
      createBatch(5, 1, 1),
      createBatch(6, 2, 1)
    };

    assertThat(check.findReadLimit(createResponse(batches), 0)).isOne();
    check.recordResponse(createResponse(batches), 1);

    assertThat(diagnoseFailure(createResponse(Arrays.copyOfRange(batches, 1, 7)), 1))
        .isEqualTo(Diagnosis.ofRange(Diagnosis.Kind.UNREADABLE, 1, 4));
  }

  @Test
  void transactionOfAnEarlierResponseIsALossThatNoRestartClears() {
    check.recordResponse(createResponse(createBatch(0, 1, 0)), 1);

    assertThat(diagnoseFailure(createResponse(createBatch(1, 1, 1)), 1))
        .matches(BatchChecksum::isMismatch);
  }

  /** Without transaction.version=2 in the client, the log equals that of one longer transaction. */
  @Test
  void readerStopsBeforeALostMarkerOfAProducerThatKeepsItsEpoch() {
    PartitionData response =
        createResponse(
            createBatch(0, 2, 0),
            createBatch(1, 1, 0),
            createBatch(2, 1, 0),
            createMarker(3, 1, 0));

    expectFailure(
        "Kafka 4.3 and 4.4.0 can change the outcome of input transactions",
        String.valueOf(Long.MAX_VALUE),
        () -> assertThat(check.findReadLimit(response, 0)).isOne());
  }

  private Diagnosis diagnoseFailure(PartitionData response, long fromOffset) {
    return catchThrowableOfType(
            PermanentFailureException.class, () -> check.findReadLimit(response, fromOffset))
        .getDiagnosis();
  }

  private static MemoryRecords createBatch(long offset, long producerId, int producerEpoch) {
    return MemoryRecords.withTransactionalRecords(
        offset,
        Compression.NONE,
        producerId,
        (short) producerEpoch,
        /* baseSequence= */ 0,
        /* partitionLeaderEpoch= */ 0,
        new SimpleRecord(new byte[1]));
  }

  private static MemoryRecords createMarker(long offset, long producerId, int producerEpoch) {
    return MemoryRecords.withEndTransactionMarker(
        offset,
        /* timestamp= */ 0,
        /* partitionLeaderEpoch= */ 0,
        producerId,
        (short) producerEpoch,
        new EndTransactionMarker(ControlRecordType.COMMIT, 0));
  }

  private static PartitionData createResponse(MemoryRecords... batches) {
    ByteBuffer buffer =
        ByteBuffer.allocate(Arrays.stream(batches).mapToInt(MemoryRecords::sizeInBytes).sum());
    Arrays.stream(batches).forEach(batch -> buffer.put(batch.buffer()));
    return new PartitionData().setRecords(MemoryRecords.readableRecords(buffer.flip()));
  }
}
