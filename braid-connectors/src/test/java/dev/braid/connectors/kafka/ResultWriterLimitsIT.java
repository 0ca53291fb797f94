package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.addRecords;
import static dev.braid.connectors.kafka.KafkaFixture.commitValues;
import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static dev.braid.connectors.kafka.KafkaFixture.waitUntil;
import static dev.braid.connectors.kafka.ResultWriterIT.formatTransactionalId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.junit.jupiter.api.Test;

/** A writer at Kafka's limits: the last producer epoch, and a quota of produced bytes. */
class ResultWriterLimitsIT extends SingleBrokerTestBase {
  /** Kafka 4.0.0 cannot abort a transaction that is open at this epoch (KAFKA-19367). */
  private static final int LAST_EPOCH = 32_766;

  private final String topic = generateTopicName();

  @Test
  void opensNoTransactionAtTheLastEpoch() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    String id = formatTransactionalId(job);
    int epoch = 0;
    while (epoch < LAST_EPOCH - 50) {
      epoch = fixture.admin.fenceProducers(List.of(id)).epochId(id).get();
    }
    ResultWriter writer = fixture.openWriter(job, 0);
    waitForResult(writer::initialize);
    List<String> values = generateValues("v", 60);
    Set<Long> producerIds = new HashSet<>();

    for (String value : values) {
      commitValues(writer, 0, List.of(value));
      TransactionDescription next =
          fixture.admin.describeTransactions(List.of(id)).description(id).get();
      assertThat(next.producerEpoch()).isLessThan(LAST_EPOCH);
      producerIds.add(next.producerId());
    }

    assertThat(producerIds).hasSize(2);
    assertThat(fixture.consumeValues(topic, 0)).isEqualTo(values);
  }

  /** At the quota, the batch takes longer than Kafka lets one transaction stay open. */
  @Test
  void commitsALargeBatchUnderAQuotaWhileInputIsRead() throws Exception {
    String inputTopic = fixture.createTopic(1);
    List<String> events = generateValues("event", 10);
    fixture.produceValues(inputTopic, events);
    InputPartition input = fixture.openPartition(inputTopic, 0);
    ResultWriter writer = fixture.openWriter(fixture.createUncompressedResultJob(topic, 2), 0);
    waitForResult(writer::initialize);
    List<String> values = generateValues("x".repeat(100), 24_000);
    ResultBatch batch = addRecords(addRecords(new ResultBatch(), 0, values), 1, values);
    CompletableFuture<long[]> commit = new CompletableFuture<>();

    setProducerByteRate(fixture, 200_000.0);
    try {
      writer.commitBatch(batch, Callback.of(commit::complete, commit::completeExceptionally));
      waitUntil(() -> !fixture.consumeValues(topic, 0).isEmpty() || commit.isDone());
      for (int round = 0; round < 20; round++) {
        try (CheckedReader reader = new CheckedReader(input, 0)) {
          assertThat(reader.readThrough(waitForResult(input::requestOffsets).endOffset()))
              .isEqualTo(events);
        }
      }
      assertThat(commit).isNotDone();
      waitUntil(commit::isDone);
    } finally {
      setProducerByteRate(fixture, null);
    }

    assertThat(commit).isCompleted();
    assertThat(fixture.consumeValues(topic, 0)).isEqualTo(values);
    assertThat(fixture.consumeValues(topic, 1)).isEqualTo(values);
  }

  /** The quota admits 1 MB in the broker's window, and another reader keeps using a part of it. */
  @Test
  void scansUnderAConsumerQuotaThatAdmitsNoFullResponse() throws Exception {
    String inputTopic = fixture.createTopic(1);
    fixture.produceValues(inputTopic, List.of("x".repeat(20_000)));
    InputPartition input = fixture.openPartition(inputTopic, 0);
    ResultWriter writer = fixture.openWriter(fixture.createUncompressedResultJob(topic, 1), 0);
    long[] endOffsets = waitForResult(writer::initialize);
    for (int index = 0; index < 55; index++) {
      endOffsets = commitValues(writer, 0, List.of("x".repeat(10_000)));
    }
    AtomicLong recordCount = new AtomicLong();
    CompletableFuture<Long> scan = CompletableFuture.completedFuture(0L);
    setByteRate(fixture, "consumer_byte_rate", 100_000.0);
    try {
      for (int round = 0; round < 120 && recordCount.get() < 55; round++) {
        try (CheckedReader reader = new CheckedReader(input, 0)) {
          reader.readThrough(1);
        }
        // Like a sink, it resumes a scan that has timed out. Each record is followed by a marker.
        if (round >= 10 && scan.isDone()) {
          scan = new CompletableFuture<>();
          writer.scanRecords(
              new long[] {2 * recordCount.get()},
              endOffsets,
              (key, value) -> recordCount.incrementAndGet(),
              Callback.of(scan::complete, scan::completeExceptionally));
        }
        Thread.sleep(500);
      }
      assertThat(recordCount).hasValue(55);
    } finally {
      setByteRate(fixture, "consumer_byte_rate", null);
    }
  }

  @Test
  void repeatsARefusedWriteOnceASecond() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    ResultWriter writer = fixture.openWriter(job, 0);
    waitForResult(writer::initialize);
    long startNanos = System.nanoTime();

    for (int attempt = 0; attempt < 4; attempt++) {
      fixture.admin.fenceProducers(List.of(formatTransactionalId(job))).all().get();
      assertThatThrownBy(() -> commitValues(writer, 0, List.of("refused")))
          .isInstanceOf(KafkaException.class);
      waitForResult(writer::initialize);
    }

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(3));
  }

  /** A null {@code bytesPerSecond} removes the quota. */
  static void setProducerByteRate(KafkaFixture kafka, Double bytesPerSecond) throws Exception {
    setByteRate(kafka, "producer_byte_rate", bytesPerSecond);
  }

  static void setByteRate(KafkaFixture kafka, String quotaName, Double bytesPerSecond)
      throws Exception {
    ClientQuotaAlteration change =
        new ClientQuotaAlteration(
            new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "braid")),
            List.of(new ClientQuotaAlteration.Op(quotaName, bytesPerSecond)));
    kafka.admin.alterClientQuotas(List.of(change)).all().get();
  }
}
