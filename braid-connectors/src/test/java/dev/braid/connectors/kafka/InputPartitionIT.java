package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.retryUntilResult;
import static dev.braid.connectors.kafka.KafkaFixture.sendValues;
import static dev.braid.connectors.kafka.KafkaFixture.waitForPermanentFailure;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.localkafka.KafkaBroker;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputPartitionIT extends SingleBrokerTestBase {

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void readsEveryRecordFromAnOffsetInsideABatch(String compression) throws Exception {
    String topic = fixture.createTopic(1);
    List<String> values = generateValues("x".repeat(100), 50_000);
    try (KafkaProducer<String, String> producer =
        fixture.createProducer(
            Map.of("compression.type", compression, "batch.size", "900000", "linger.ms", "1000"))) {
      sendValues(producer, topic, values);
    }
    InputPartition partition = fixture.openPartition(topic, 0);

    for (int offset : new int[] {0, 4097, 49_999}) {
      try (CheckedReader reader = new CheckedReader(partition, offset)) {
        assertThat(reader.readThrough(values.size()))
            .isEqualTo(values.subList(offset, values.size()));
      }
    }
  }

  @Test
  void readsTombstonesNullKeysHeadersAndARecordLargerThanAFetch() throws Exception {
    String topic = generateTopicName();
    fixture.kafka.createTopic(topic, 1, Map.of("max.message.bytes", "8000000"));
    String largeValue = "x".repeat(5_000_000);
    try (KafkaProducer<String, String> producer =
        fixture.createProducer(Map.of("max.request.size", "8000000"))) {
      ProducerRecord<String, String> withHeader = new ProducerRecord<>(topic, 0, 1L, null, "first");
      withHeader.headers().add("trace", new byte[300]);
      producer.send(withHeader).get();
      sendValues(producer, topic, Arrays.asList(null, "", largeValue, "last"));
    }

    try (CheckedReader reader = new CheckedReader(fixture.openPartition(topic, 0), 0)) {
      assertThat(reader.readThrough(5)).containsExactly("first", "", "", largeValue, "last");
    }
  }

  @Test
  void agreesWithKafkasConsumerOnInterleavedCommittedAndAbortedTransactions() throws Exception {
    String topic = fixture.createTopic(1);
    InputPartition partition = fixture.openPartition(topic, 0);
    Random random = new Random(7);
    try (KafkaProducer<String, String> first = fixture.createTransactionalProducer();
        KafkaProducer<String, String> second = fixture.createTransactionalProducer();
        CheckedReader liveReader = new CheckedReader(partition, 0)) {
      for (int round = 0; round < 20; round++) {
        first.beginTransaction();
        second.beginTransaction();
        for (KafkaProducer<String, String> producer : List.of(first, second, first)) {
          String prefix = "x".repeat(500) + random.nextInt() + "-";
          sendValues(producer, topic, generateValues(prefix, 1 + random.nextInt(300)));
        }
        for (KafkaProducer<String, String> producer : List.of(second, first)) {
          if (round < 19 && random.nextBoolean()) {
            producer.commitTransaction();
          } else {
            producer.abortTransaction();
          }
        }
      }
      List<String> expected = fixture.consumeValues(topic, 0);
      long endOffset = waitForResult(partition::requestOffsets).endOffset();

      assertThat(liveReader.readThrough(endOffset)).isNotEmpty().isEqualTo(expected);
      for (int attempt = 0; attempt < 10; attempt++) {
        try (CheckedReader reader = new CheckedReader(partition, random.nextLong(endOffset))) {
          List<String> suffix = reader.readThrough(endOffset);
          assertThat(suffix)
              .isEqualTo(expected.subList(expected.size() - suffix.size(), expected.size()));
        }
      }
    }
  }

  @Test
  void reportsAnOpenTransactionInTheEndOffsetOnlyAndAdvancesOverItsMarker() throws Exception {
    String topic = fixture.createTopic(2);
    fixture.produceValues(topic, List.of("a", "b"));
    InputPartition partition = fixture.openPartition(topic, 0);
    try (KafkaProducer<String, String> producer = fixture.createTransactionalProducer();
        CheckedReader reader = new CheckedReader(partition, 0)) {
      producer.beginTransaction();
      sendValues(producer, topic, List.of("aborted"));
      assertThat(waitForResult(partition::requestOffsets))
          .isEqualTo(new PartitionOffsets(0, 2, 3, 2, 0, Long.MAX_VALUE));

      producer.abortTransaction();
      assertThat(reader.readThrough(4)).containsExactly("a", "b");
    }
  }

  @Test
  void reportsAddedPartitions() throws Exception {
    String topic = fixture.createTopic(1);
    JobTopology job = fixture.createInputJob(topic);
    InputPartition partition = fixture.openPartition(job, 0);
    assertThat(waitForResult(partition::requestOffsets).partitionCount()).isEqualTo(1);

    fixture.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(3))).all().get();

    JobTopology grownJob = job.withPartitionCount(0, 3);
    assertThat(retryUntilResult(fixture.openPartition(grownJob, 2)::requestOffsets))
        .isEqualTo(new PartitionOffsets(0, 0, 0, 3, 0, Long.MAX_VALUE));
    assertThat(waitForResult(partition::requestOffsets).partitionCount()).isEqualTo(3);
  }

  @Test
  void failsOnDeletedOffsetsButReadsFromTheNewStart() throws Exception {
    String topic = fixture.createTopic(1);
    fixture.produceValues(topic, generateValues("v", 10));
    InputPartition partition = fixture.openPartition(topic, 0);
    fixture
        .admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(8)))
        .all()
        .get();

    try (CheckedReader behind = new CheckedReader(partition, 7);
        CheckedReader atStart = new CheckedReader(partition, 8)) {
      assertThatThrownBy(() -> behind.readThrough(10))
          .isInstanceOf(PermanentFailureException.class)
          .hasMessageContaining(
              "Offsets 7 to 7 of partition 0 of topic '" + topic + "' were deleted");
      assertThat(behind.getValues()).isEmpty();
      assertThat(atStart.readThrough(10)).containsExactly("v8", "v9");
    }
    assertThat(waitForResult(partition::requestOffsets).startOffset()).isEqualTo(8);
  }

  @Test
  void continuesWhenEverythingThatItHasReadIsDeleted() throws Exception {
    String topic = fixture.createTopic(1);
    fixture.produceValues(topic, List.of("a", "b"));
    try (CheckedReader reader = new CheckedReader(fixture.openPartition(topic, 0), 0)) {
      reader.readThrough(2);
      fixture
          .admin
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();
      restartBroker();
      fixture.produceValues(topic, List.of("c"));

      assertThat(reader.readThrough(3)).containsExactly("a", "b", "c");
    }
  }

  @Test
  void reportsWhereAnEarlierLeaderEpochHasEnded() throws Exception {
    String topic = fixture.createTopic(1);
    fixture.produceValues(topic, List.of("a", "b"));
    restartBroker();
    fixture.produceValues(topic, List.of("c"));
    InputPartition partition = fixture.openPartition(topic, 0);

    PartitionOffsets earlier =
        retryUntilResult(callback -> partition.requestOffsetsAndEpochEnd(0, callback));
    PartitionOffsets current =
        retryUntilResult(
            callback -> partition.requestOffsetsAndEpochEnd(earlier.leaderEpoch(), callback));

    assertThat(earlier.epochEndOffset()).isEqualTo(2);
    assertThat(
            fixture
                .administrator
                .captureTopics(fixture.createSourcePlan(topic), Map.of())
                .leaderEpochs())
        .containsExactly(earlier.leaderEpoch());
    assertThat(current.epochEndOffset()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void neverDeliversARecordOfARecreatedTopic() throws Exception {
    String topic = fixture.createTopic(1);
    fixture.produceValues(topic, List.of("old"));
    InputPartition partition = fixture.openPartition(topic, 0);
    try (CheckedReader reader = new CheckedReader(partition, 0)) {
      reader.readThrough(1);
      fixture.recreateTopic(topic, 1);
      fixture.produceValues(topic, generateValues("new", 10));

      assertThatThrownBy(() -> reader.readThrough(2))
          .isInstanceOf(PermanentFailureException.class)
          .hasMessageContaining("was recreated");
      assertThat(reader.getValues()).containsExactly("old");
    }
    assertThatThrownBy(() -> retryUntilResult(partition::requestOffsets))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("was recreated");
  }

  @Test
  void failsOnADeletedTopic() throws Exception {
    String topic = fixture.createTopic(1);
    InputPartition partition = fixture.openPartition(topic, 0);
    fixture.admin.deleteTopics(List.of(topic)).all().get();

    assertThat(waitForPermanentFailure(() -> retryUntilResult(partition::requestOffsets)))
        .hasMessageContaining("was deleted");
  }

  @Test
  void failsOnATopicThatBecomesCompacted() throws Exception {
    String topic = fixture.createTopic(1);
    InputPartition partition = fixture.openPartition(topic, 0);
    waitForResult(partition::requestOffsets);
    AlterConfigOp compaction =
        new AlterConfigOp(
            new ConfigEntry("cleanup.policy", "compact,delete"), AlterConfigOp.OpType.SET);
    fixture
        .admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(compaction)))
        .all()
        .get();

    assertThat(waitForPermanentFailure(() -> waitForResult(partition::requestOffsets)))
        .hasMessageContaining("is compacted");
  }

  @Test
  void failsOnAnOffsetBeyondTheEnd() throws Exception {
    String topic = fixture.createTopic(1);
    fixture.produceValues(topic, List.of("a"));

    try (CheckedReader reader = new CheckedReader(fixture.openPartition(topic, 0), 5)) {
      assertThatThrownBy(() -> reader.readThrough(6))
          .isInstanceOf(PermanentFailureException.class)
          .hasMessageContaining("truncated");
    }
  }

  @Test
  void failsWhenTheBrokerLosesRecordsThatWereReadAndReusesTheirOffsets() throws Exception {
    String topic = fixture.createTopic(1);
    KafkaBroker broker = fixture.kafka.getBrokers().get(0);
    Path segment = broker.getDataDirectory().resolve(topic + "-0").resolve("0".repeat(20) + ".log");
    fixture.produceValues(topic, List.of("kept"));
    long keptBytes = Files.size(segment);
    // More than the read-ahead, so that the reader fetches again only after the offsets are reused.
    List<String> lostValues = generateValues("x".repeat(1000), 10_000);
    fixture.produceValues(topic, lostValues);
    try (CheckedReader reader = new CheckedReader(fixture.openPartition(topic, 0), 0)) {
      reader.readThrough(2);
      broker.kill();
      try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
        file.truncate(keptBytes);
      }
      restartBroker();
      fixture.produceValues(topic, generateValues("reused", 20_000));

      assertThatThrownBy(() -> reader.readThrough(20_001))
          .isInstanceOf(PermanentFailureException.class)
          .hasMessageContaining("truncated");
      assertThat(reader.getValues()).noneMatch(value -> value.startsWith("reused"));
    }
  }

  @Test
  void newReaderFailsOnlyIfTheOffsetBeforeItsStartWasReused() throws Exception {
    String topic = fixture.createTopic(1);
    KafkaBroker broker = fixture.kafka.getBrokers().get(0);
    Path segment = broker.getDataDirectory().resolve(topic + "-0").resolve("0".repeat(20) + ".log");
    fixture.produceValues(topic, List.of("kept"));
    long keptBytes = Files.size(segment);
    fixture.produceValues(topic, List.of("lost"));
    InputPartition partition = fixture.openPartition(topic, 0);
    int oldEpoch;
    try (CheckedReader reader = new CheckedReader(partition, 0)) {
      reader.readThrough(2);
      oldEpoch = reader.getLeaderEpochs().get(1);
    }
    broker.kill();
    try (FileChannel file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.truncate(keptBytes);
    }
    restartBroker();
    fixture.produceValues(topic, List.of("reused", "new"));

    try (CheckedReader afterLost = new CheckedReader(partition, 2, oldEpoch);
        CheckedReader afterKept = new CheckedReader(partition, 1, oldEpoch);
        CheckedReader whole = new CheckedReader(partition, 0)) {
      assertThatThrownBy(() -> afterLost.readThrough(3))
          .isInstanceOf(PermanentFailureException.class)
          .hasMessageContaining("truncated");
      assertThat(afterKept.readThrough(3)).containsExactly("reused", "new");
      assertThat(whole.readThrough(3)).containsExactly("kept", "reused", "new");
      assertThat(whole.getLeaderEpochs().get(0)).isEqualTo(oldEpoch);
      assertThat(whole.getLeaderEpochs().get(1)).isGreaterThan(oldEpoch);
    }
  }

  @Test
  void treatsAnUnavailableBrokerAsTransient() throws Exception {
    String topic = fixture.createTopic(1);
    fixture.produceValues(topic, List.of("before"));
    InputPartition partition = fixture.openPartition(topic, 0);
    try (CheckedReader reader = new CheckedReader(partition, 0)) {
      reader.readThrough(1);
      fixture.kafka.getBrokers().get(0).stop();
      assertThatThrownBy(() -> waitForResult(partition::requestOffsets))
          .isInstanceOf(RetriableException.class);
      restartBroker();
      fixture.produceValues(topic, List.of("after"));

      assertThat(reader.readThrough(2)).containsExactly("before", "after");
      assertThat(retryUntilResult(partition::requestOffsets).endOffset()).isEqualTo(2);
    }
  }

  private static void restartBroker() throws IOException {
    KafkaBroker broker = fixture.kafka.getBrokers().get(0);
    broker.stop();
    broker.start();
    broker.waitUntilReady();
  }
}
