package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.addRecords;
import static dev.braid.connectors.kafka.KafkaFixture.commitValues;
import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.retryUntilResult;
import static dev.braid.connectors.kafka.KafkaFixture.sendValues;
import static dev.braid.connectors.kafka.KafkaFixture.waitUntil;
import static dev.braid.connectors.kafka.ResultWriterIT.formatTransactionalId;
import static dev.braid.connectors.kafka.ResultWriterIT.scanValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Kafka drops a transaction's marker if the partition has no leader at that moment (KAFKA-20734).
 * Broker 0 is the controller and the transaction coordinator. Brokers 1 and 2 have the only
 * replicas of the result partitions 0 and 1. Other cases that need such brokers share them.
 */
class LostMarkerIT {
  @TempDir static Path directory;
  private static KafkaFixture fixture;

  private final String topic = generateTopicName();
  private JobTopology job;

  @BeforeAll
  static void startKafka() throws IOException {
    fixture = new KafkaFixture(LocalKafka.openCluster(directory, 3));
    startBroker(0);
    // This creates the transaction log while broker 0 is the only one.
    fixture.createTransactionalProducer().close();
    startBroker(2);
  }

  @AfterAll
  static void stopKafka() throws IOException {
    fixture.close();
  }

  @BeforeEach
  void createJob() throws Exception {
    startBroker(1);
    NewTopic newTopic = new NewTopic(topic, Map.of(0, List.of(1), 1, List.of(2)));
    fixture.admin.createTopics(List.of(newTopic)).all().get();
    job = fixture.createResultJob(topic, 2, 1);
  }

  /** The writer cannot know which marker was lost, so it commits the records in both cases. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void initializationCommitsTheTransactionThatLostItsMarker(boolean isCommitted) throws Exception {
    try (KafkaProducer<String, String> predecessor =
        fixture.createProducer(Map.of("transactional.id", formatTransactionalId(job)))) {
      predecessor.initTransactions();
      predecessor.beginTransaction();
      sendValues(predecessor, topic, List.of("without marker"));
      stopLeaderOfFirstPartition();
      if (isCommitted) {
        predecessor.commitTransaction();
      } else {
        predecessor.abortTransaction();
      }
    }
    startBroker(1);
    assertThat(readEndOffset(IsolationLevel.READ_COMMITTED)).isZero();

    ResultWriter writer = fixture.openWriter(job, 0);
    long[] endOffsets = retryUntilResult(writer::initialize);

    assertThat(scanValues(writer, new long[2], endOffsets)).containsExactly("without marker");
    commitValues(writer, 0, List.of("later"));
    assertThat(fixture.consumeValues(topic, 0)).containsExactly("without marker", "later");
  }

  /** Kafka shows the aborted record as committed, with the producer's next transaction. */
  @Test
  void readerStopsBeforeAnInputTransactionThatLostItsMarker() throws Exception {
    try (KafkaProducer<String, String> producer = fixture.createTransactionalProducer()) {
      producer.beginTransaction();
      sendValues(producer, topic, List.of("committed"));
      producer.commitTransaction();
      producer.beginTransaction();
      sendValues(producer, topic, List.of("aborted"));
      stopLeaderOfFirstPartition();
      producer.abortTransaction();
      // This transaction begins only once the coordinator has completed the abort.
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, 1, null, "other partition")).get();
      producer.commitTransaction();
      startBroker(1);
      producer.beginTransaction();
      sendValues(producer, topic, List.of("later"));
      producer.commitTransaction();
    }
    waitUntil(() -> readEndOffset(IsolationLevel.READ_COMMITTED) == 5);
    assertThat(fixture.consumeValues(topic, 0)).containsExactly("committed", "aborted", "later");
    InputPartition input = fixture.openPartition(topic, 0);

    try (CheckedReader reader = new CheckedReader(input, 0)) {
      PermanentFailureException failure =
          KafkaFixture.waitForPermanentFailure(() -> reader.readThrough(5));

      assertThat(reader.getValues()).containsExactly("committed");
      assertThat(failure).hasMessageContaining("lost the marker of a transaction");
      assertThat(failure.getDiagnosis())
          .isEqualTo(Diagnosis.ofRange(Diagnosis.Kind.UNREADABLE, 2, 3));
    }
    try (CheckedReader reader = new CheckedReader(input, 3)) {
      assertThat(reader.readThrough(5)).containsExactly("later");
    }
  }

  /** The paused leader of partition 1 delays the commit until partition 0 has no leader. */
  @Test
  void commitFailsIfItsMarkerIsLost() throws Exception {
    ResultWriter writer = fixture.openWriter(job, 0);
    retryUntilResult(writer::initialize);
    ResultBatch batch = addRecords(addRecords(new ResultBatch(), 0, List.of("a")), 1, List.of("b"));
    CompletableFuture<long[]> commit = new CompletableFuture<>();
    List<KafkaBroker> secondLeader = List.of(fixture.kafka.getBrokers().get(2));

    ReplicatedKafkaIT.sendSignal("STOP", secondLeader);
    try {
      writer.commitBatch(batch, Callback.of(commit::complete, commit::completeExceptionally));
      Path segment =
          fixture
              .kafka
              .getBrokers()
              .get(1)
              .getDataDirectory()
              .resolve(topic + "-0/" + "0".repeat(20) + ".log");
      waitUntil(() -> segment.toFile().length() > 0);
      fixture.kafka.getBrokers().get(1).stop();
    } finally {
      ReplicatedKafkaIT.sendSignal("CONT", secondLeader);
    }
    waitUntil(commit::isDone);

    assertThat(commit).isCompletedExceptionally();
    startBroker(1);
    List<String> scannedValues =
        scanValues(writer, new long[2], new long[] {retryUntilResult(writer::initialize)[0], 0});
    assertThat(fixture.consumeValues(topic, 0)).isEqualTo(scannedValues);
  }

  @Test
  void batchForTwoThrottledLeadersIsSplitWithoutLossOrRepetition() throws Exception {
    ResultWriterLimitsIT.setProducerByteRate(fixture, 400_000.0);
    List<String> values = KafkaFixture.generateValues("x".repeat(100), 36_000);
    ResultBatch batch = addRecords(addRecords(new ResultBatch(), 0, values), 1, values);
    long[] endOffsets;
    try {
      ResultWriter writer = fixture.openWriter(job, 0);
      retryUntilResult(writer::initialize);
      endOffsets = KafkaFixture.waitForResult(callback -> writer.commitBatch(batch, callback));
    } finally {
      ResultWriterLimitsIT.setProducerByteRate(fixture, null);
    }

    for (int partition = 0; partition < 2; partition++) {
      assertThat(endOffsets[partition] - values.size()).as("marker count").isGreaterThan(1);
      assertThat(fixture.consumeValues(topic, partition)).isEqualTo(values);
    }
  }

  @Test
  void newResultTopicHasAtLeastTheReplicationOfTheInput() throws Exception {
    String input = generateTopicName();
    String results = generateTopicName();
    NewTopic inputTopic =
        new NewTopic(input, 1, (short) 3).configs(Map.of("min.insync.replicas", "2"));
    fixture.admin.createTopics(List.of(inputTopic)).all().get();
    fixture.produceValues(input, List.of("event"));

    fixture.administrator.prepareResultTopic(
        fixture.createSourcePlan(input), null, fixture.createSinkPlan(results), 2, 1);

    assertThat(
            fixture
                .admin
                .describeTopics(List.of(results))
                .allTopicNames()
                .get()
                .get(results)
                .partitions())
        .hasSize(2)
        .allSatisfy(partition -> assertThat(partition.replicas()).hasSize(3));
    assertThat(ResultTopicSettingsIT.readSettings(fixture, results, "min.insync.replicas"))
        .isEqualTo("2");
  }

  @ParameterizedTest
  @CsvSource({"1, 2, 1800000, 1, 0", "3, 1, -1, 1, 0", "3, 2, 1799999, 0, 1", "3, 2, -1, 0, 0"})
  void inputTopicThatCanLoseNeededRecordsGetsAWarning(
      short replicaCount,
      String minInSyncReplicas,
      String retentionMillis,
      int replicationWarningCount,
      int retentionWarningCount)
      throws Exception {
    String input = generateTopicName();
    NewTopic inputTopic =
        new NewTopic(input, 1, replicaCount)
            .configs(
                Map.of("min.insync.replicas", minInSyncReplicas, "retention.ms", retentionMillis));
    fixture.admin.createTopics(List.of(inputTopic)).all().get();
    fixture.produceValues(input, List.of("event"));

    List<String> warnings =
        fixture.administrator.listInputWarnings(fixture.createSourcePlan(input));

    assertThat(warnings)
        .filteredOn(warning -> warning.contains("min.insync.replicas=1"))
        .hasSize(replicationWarningCount);
    assertThat(warnings).hasSize(replicationWarningCount + retentionWarningCount);
  }

  private void stopLeaderOfFirstPartition() throws Exception {
    fixture.kafka.getBrokers().get(1).stop();
    waitUntil(
        () -> {
          Node leader =
              fixture
                  .admin
                  .describeTopics(List.of(topic))
                  .allTopicNames()
                  .get()
                  .get(topic)
                  .partitions()
                  .get(0)
                  .leader();
          return leader == null || leader.isEmpty();
        });
  }

  private long readEndOffset(IsolationLevel isolation) throws Exception {
    TopicPartition partition = new TopicPartition(topic, 0);
    return fixture
        .admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()), new ListOffsetsOptions(isolation))
        .partitionResult(partition)
        .get()
        .offset();
  }

  private static void startBroker(int nodeId) throws IOException {
    List<KafkaBroker> brokers = fixture.kafka.getBrokers();
    Map<String, String> settings = new HashMap<>();
    settings.put(
        "controller.quorum.voters", "0@127.0.0.1:" + brokers.get(0).getAddress().controllerPort());
    settings.put("transaction.state.log.replication.factor", "1");
    settings.put("transaction.state.log.min.isr", "1");
    settings.put("default.replication.factor", "1");
    settings.put("min.insync.replicas", "1");
    if (nodeId > 0) {
      String listener = "PLAINTEXT://" + brokers.get(nodeId).getAddress().formatHostAndPort();
      settings.put("process.roles", "broker");
      settings.put("listeners", listener);
      settings.put("advertised.listeners", listener);
    }
    brokers.get(nodeId).start(settings);
    brokers.get(nodeId).waitUntilReady();
  }
}
