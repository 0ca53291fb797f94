package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.commitValues;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.sendValues;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static dev.braid.connectors.kafka.KafkaFixture.waitUntil;
import static dev.braid.connectors.kafka.ResultWriterIT.formatTransactionalId;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.localkafka.KafkaBroker;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The only broker loses the end of its transaction log, and the result partitions lose nothing. */
class TransactionLogLossIT extends SingleBrokerTestBase {
  /** The state of a sink's transactional id in what remains of the log. */
  enum RemainingState {
    COMPLETE_COMMIT,
    ONGOING,
    PREPARE_COMMIT,
    /** As after the id's expiration. */
    ABSENT,
    /** The id is absent, but a writer that has obtained its producer id still runs. */
    ABSENT_WITH_RUNNING_WRITER
  }

  private static final Map<RemainingState, JobTopology> JOBS = new EnumMap<>(RemainingState.class);

  private static final Map<RemainingState, ResultWriter> FIRST_WRITERS =
      new EnumMap<>(RemainingState.class);

  @BeforeAll
  static void truncateTransactionLog() throws Exception {
    KafkaBroker broker = fixture.kafka.getBrokers().get(0);
    Path log =
        broker.getDataDirectory().resolve("__transaction_state-0/" + "0".repeat(20) + ".log");
    Map<RemainingState, KafkaProducer<String, String>> producers =
        new EnumMap<>(RemainingState.class);
    long remainingBytes = 0;
    for (RemainingState state : RemainingState.values()) {
      if (state == RemainingState.ABSENT) {
        remainingBytes = findLastBatchPosition(log);
      }
      JOBS.put(state, fixture.createResultJob(state.name(), 1, 1));
      ResultWriter writer = fixture.openWriter(JOBS.get(state), 0);
      FIRST_WRITERS.put(state, writer);
      if (state == RemainingState.ABSENT_WITH_RUNNING_WRITER) {
        initializeWriter(writer);
      }
      String id = formatTransactionalId(JOBS.get(state));
      KafkaProducer<String, String> producer =
          fixture.createProducer(
              Map.of("transactional.id", id, "transaction.timeout.ms", "600000"));
      producers.put(state, producer);
      producer.initTransactions();
      producer.beginTransaction();
      sendValues(producer, state.name(), List.of("v0"));
      if (state != RemainingState.ONGOING) {
        producer.commitTransaction();
        producer.beginTransaction();
        waitUntil(
            () ->
                fixture.admin.describeTransactions(List.of(id)).description(id).get().state()
                    == TransactionState.COMPLETE_COMMIT);
      }
    }
    for (RemainingState state : RemainingState.values()) {
      KafkaProducer<String, String> producer = producers.get(state);
      for (int index = 1; index < 5; index++) {
        sendValues(producer, state.name(), List.of("v" + index));
        producer.commitTransaction();
        producer.beginTransaction();
      }
      sendValues(producer, state.name(), List.of("v5"));
    }
    broker.kill();
    producers.values().forEach(producer -> producer.close(Duration.ZERO));
    try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
      file.truncate(remainingBytes);
    }
    broker.start();
    broker.waitUntilReady();
  }

  @ParameterizedTest
  @EnumSource(value = RemainingState.class, names = "ABSENT", mode = EnumSource.Mode.EXCLUDE)
  void writerContinuesAndIsFencedByItsSuccessor(RemainingState state) throws Exception {
    ResultWriter writer = initializeWriter(FIRST_WRITERS.get(state));
    commitValues(writer, 0, List.of("v6"));
    ResultWriter successor = initializeWriter(fixture.openWriter(JOBS.get(state), 0));

    assertThatThrownBy(() -> commitValues(writer, 0, List.of("fenced")))
        .isInstanceOf(KafkaException.class);
    commitValues(successor, 0, List.of("v7"));
    assertThat(fixture.consumeValues(state.name(), 0)).isEqualTo(generateValues("v", 8));
  }

  @Test
  void coordinatorFencesAWriterThatHasReplacedAStuckId() throws Exception {
    JobTopology job = JOBS.get(RemainingState.PREPARE_COMMIT);
    ResultWriter writer = initializeWriter(fixture.openWriter(job, 0));

    fixture.administrator.fenceSinkProducers(job, 0);

    assertThatThrownBy(() -> commitValues(writer, 0, List.of("fenced")))
        .isInstanceOf(KafkaException.class);
  }

  @Test
  void writerCommitsNoTransactionOfAnUnknownProducer() throws Exception {
    ResultWriter writer = FIRST_WRITERS.get(RemainingState.ABSENT);
    waitUntil(
        () ->
            !(catchThrowable(() -> waitForResult(writer::initialize))
                instanceof RetriableException));

    TopicPartition partition = new TopicPartition(RemainingState.ABSENT.name(), 0);
    long stableOffset =
        fixture
            .admin
            .listOffsets(
                Map.of(partition, OffsetSpec.latest()),
                new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
            .partitionResult(partition)
            .get()
            .offset();
    assertThat(stableOffset).as("the offset after five records and their markers").isEqualTo(10);
    expectFailure(
        "A sink cannot always end its own hanging transaction",
        "BlockedPartitionException",
        () -> KafkaFixture.retryUntilResult(writer::initialize));
  }

  private static ResultWriter initializeWriter(ResultWriter writer) throws Exception {
    waitUntil(() -> catchThrowable(() -> waitForResult(writer::initialize)) == null);
    return writer;
  }

  static int findLastBatchPosition(Path log) throws IOException {
    MemoryRecords records = MemoryRecords.readableRecords(ByteBuffer.wrap(Files.readAllBytes(log)));
    return records.sizeInBytes() - records.lastBatch().orElseThrow().sizeInBytes();
  }
}
