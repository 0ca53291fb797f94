package dev.braid.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Checks that batches are contiguous, and polls again only when the reader has asked for it. */
final class CheckedReader implements AutoCloseable {
  private final Semaphore notifications = new Semaphore(0);
  private final RecordReader reader;
  private final List<String> values = new ArrayList<>();
  private final List<Integer> leaderEpochs = new ArrayList<>();
  private long nextOffset;

  CheckedReader(InputPartition partition, long offset) {
    this(partition, offset, RecordBatch.UNKNOWN_LEADER_EPOCH);
  }

  CheckedReader(InputPartition partition, long offset, int lastLeaderEpoch) {
    this.reader = partition.openReader(offset, lastLeaderEpoch, notifications::release);
    this.nextOffset = offset;
  }

  /** Opens a reader at the offset after {@code lastBatch}. */
  CheckedReader(InputPartition partition, BatchChecksum lastBatch) {
    this.nextOffset = lastBatch.lastOffset() + 1;
    this.reader =
        partition.openReader(
            nextOffset, lastBatch.leaderEpoch(), lastBatch, notifications::release);
  }

  /** Opens a reader that verifies {@code laterBatch}, as a backfill does. */
  CheckedReader(InputPartition partition, long offset, BatchChecksum laterBatch) {
    this.nextOffset = offset;
    this.reader =
        partition.openReader(
            offset, RecordBatch.UNKNOWN_LEADER_EPOCH, laterBatch, notifications::release);
  }

  BatchChecksum getLastChecksum() {
    return reader.getLastChecksum();
  }

  BatchChecksum getFetchedChecksum() {
    return reader.getFetchedChecksum();
  }

  /** Reads until {@code endOffset} is reached, and returns all values since the start. */
  List<String> readThrough(long endOffset) throws InterruptedException {
    while (nextOffset < endOffset) {
      RecordBatch batch = reader.pollBatch();
      if (batch == null) {
        waitForNotification();
      } else {
        addBatch(batch);
      }
    }
    return values;
  }

  void waitForNotification() throws InterruptedException {
    assertThat(notifications.tryAcquire(KafkaFixture.TIMEOUT.toSeconds(), SECONDS))
        .as("a notification at offset %d", nextOffset)
        .isTrue();
  }

  void releaseBatch() {
    reader.releaseBatch();
  }

  List<String> getValues() {
    return values;
  }

  /** Returns the leader epoch of each value. */
  List<Integer> getLeaderEpochs() {
    return leaderEpochs;
  }

  @Override
  public void close() {
    reader.close();
  }

  private void addBatch(RecordBatch batch) {
    assertThat(batch.fromOffset()).isEqualTo(nextOffset).isLessThan(batch.toOffset());
    assertThat(batch.recordCount()).isLessThanOrEqualTo(4096);
    for (int index = 0; index < batch.recordCount(); index++) {
      assertThat(batch.offsets()[index]).isBetween(nextOffset, batch.toOffset() - 1);
      nextOffset = batch.offsets()[index] + 1;
      leaderEpochs.add(batch.leaderEpoch());
      values.add(
          new String(
              batch.valueArrays()[index],
              batch.valueStarts()[index],
              batch.valueLengths()[index],
              UTF_8));
    }
    nextOffset = batch.toOffset();
  }
}
