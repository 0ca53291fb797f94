package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.retryUntilResult;
import static dev.braid.connectors.kafka.KafkaFixture.waitForPermanentFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import dev.braid.core.connector.InputPartition;
import dev.braid.localkafka.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker whose whole directory returns to an older copy issues its leader epochs again. */
class RestoredBrokerIT extends SingleBrokerTestBase {
  /** It exceeds a reader's read-ahead, so a reader that is not polled fetches nothing further. */
  private static final String LOST_VALUE = "x".repeat(3_000_000);

  @Test
  void readersFailIfTheirLastBatchWasReplacedInTheSameLeaderEpoch(@TempDir Path temporaryDirectory)
      throws Exception {
    KafkaBroker broker = fixture.kafka.getBrokers().get(0);
    Path copyDirectory = temporaryDirectory.resolve("copy");
    String topic = KafkaFixture.generateTopicName();
    fixture.kafka.createTopic(topic, 1, Map.of("max.message.bytes", "8000000"));
    InputPartition partition = fixture.openPartition(topic, 0);
    fixture.produceValues(topic, List.of("kept"));
    BatchChecksum keptBatch = readChecksum(partition, 0);
    broker.stop();
    copyDirectory(broker.getDataDirectory(), copyDirectory);
    startBroker(broker);
    try (KafkaProducer<String, String> producer =
        fixture.createProducer(Map.of("max.request.size", "8000000"))) {
      KafkaFixture.sendValues(producer, topic, List.of(LOST_VALUE));
    }
    BatchChecksum lostBatch = readChecksum(partition, 1);

    try (CheckedReader pausedReader = new CheckedReader(partition, keptBatch)) {
      pausedReader.waitForNotification();
      broker.kill();
      Files.move(broker.getDataDirectory(), temporaryDirectory.resolve("lost"));
      Files.move(copyDirectory, broker.getDataDirectory());
      startBroker(broker);
      fixture.produceValues(topic, List.of("replacement", "new"));

      assertThat(retryUntilResult(partition::requestOffsets).leaderEpoch())
          .isEqualTo(lostBatch.leaderEpoch());
      assertMismatch(waitForPermanentFailure(() -> pausedReader.readThrough(3)));
      assertThat(pausedReader.getValues()).hasSize(1).doesNotContain("replacement");
    }
    try (CheckedReader reader = new CheckedReader(partition, lostBatch)) {
      assertMismatch(waitForPermanentFailure(() -> reader.readThrough(3)));
      assertThat(reader.getValues()).isEmpty();
    }
    try (CheckedReader reader = new CheckedReader(partition, keptBatch)) {
      assertThat(reader.readThrough(3)).containsExactly("replacement", "new");
    }
    assertThat(requestStatus(partition, keptBatch)).isEqualTo(BatchStatus.PRESENT);
    assertThat(requestStatus(partition, lostBatch)).isEqualTo(BatchStatus.REPLACED);
    assertThat(requestStatus(partition, lostBatch.withLastOffset(0)))
        .isEqualTo(BatchStatus.REPLACED);
    assertThat(requestStatus(partition, keptBatch.withLastOffset(1)))
        .isEqualTo(BatchStatus.INCOMPARABLE);
    for (long offset : new long[] {3, 100}) {
      assertThat(requestStatus(partition, lostBatch.withLastOffset(offset)))
          .isEqualTo(BatchStatus.MISSING);
      assertThat(requestStatus(partition, keptBatch.withLastOffset(offset)))
          .isEqualTo(BatchStatus.INCOMPARABLE);
    }
    try (CheckedReader backfill = new CheckedReader(partition, 0, lostBatch)) {
      assertMismatch(waitForPermanentFailure(() -> backfill.readThrough(3)));
      assertThat(backfill.getValues()).doesNotContain("replacement");
    }
    try (CheckedReader backfill = new CheckedReader(partition, 0, keptBatch.withLastOffset(100))) {
      assertThat(backfill.readThrough(3)).containsExactly("kept", "replacement", "new");
    }
  }

  @Test
  void readerContinuesIfItsLastBatchWasDeleted() throws Exception {
    String topic = fixture.createTopic(1);
    InputPartition partition = fixture.openPartition(topic, 0);
    fixture.produceValues(topic, List.of("deleted"));
    BatchChecksum deletedBatch = readChecksum(partition, 0);
    fixture.produceValues(topic, List.of("kept"));
    fixture
        .admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();

    try (CheckedReader reader = new CheckedReader(partition, deletedBatch)) {
      assertThat(reader.readThrough(2)).containsExactly("kept");
    }
    assertThat(requestStatus(partition, deletedBatch)).isEqualTo(BatchStatus.DELETED);
  }

  @Test
  void readerNamesItsPrefetchedBatchBeforeThePoll() throws Exception {
    String topic = fixture.createTopic(1);
    InputPartition partition = fixture.openPartition(topic, 0);
    fixture.produceValues(topic, List.of("prefetched"));

    try (CheckedReader reader = new CheckedReader(partition, 0)) {
      reader.waitForNotification();

      assertThat(reader.getLastChecksum()).isEqualTo(BatchChecksum.NONE);
      assertThat(reader.getFetchedChecksum()).isEqualTo(readChecksum(partition, 0));
    }
  }

  private BatchStatus requestStatus(InputPartition partition, BatchChecksum checksum)
      throws Exception {
    return retryUntilResult(callback -> partition.requestBatchStatus(checksum, callback));
  }

  private static BatchChecksum readChecksum(InputPartition partition, long offset)
      throws InterruptedException {
    try (CheckedReader reader = new CheckedReader(partition, offset)) {
      reader.readThrough(offset + 1);
      return reader.getLastChecksum();
    }
  }

  private static void assertMismatch(PermanentFailureException failure) {
    assertThat(failure).hasMessageContaining("restore of Kafka from an older copy");
    assertThat(BatchChecksum.isMismatch(failure.getDiagnosis())).isTrue();
  }

  private static void startBroker(KafkaBroker broker) throws IOException {
    broker.start();
    broker.waitUntilReady();
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
