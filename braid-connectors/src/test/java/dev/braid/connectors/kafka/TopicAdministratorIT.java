package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.SourcePlan;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;

class TopicAdministratorIT extends SingleBrokerTestBase {

  private final String topic = generateTopicName();

  @Test
  void startsTheInputAtItsEarliestOffsets() throws Exception {
    fixture.kafka.createTopic(topic, 2);
    fixture.produceValues(topic, generateValues("v", 5));
    fixture
        .admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(3)))
        .all()
        .get();
    String topicId =
        fixture
            .admin
            .describeTopics(List.of(topic))
            .allTopicNames()
            .get()
            .get(topic)
            .topicId()
            .toString();

    assertThat(fixture.administrator.describeInputTopic(fixture.createSourcePlan(topic)))
        .isEqualTo(
            new InputTopic(
                topicId,
                List.of(3L, 0L),
                "file:///store",
                fixture.admin.describeCluster().clusterId().get(),
                List.of(),
                List.of()));
  }

  @Test
  void stableOffsetsOfSeveralTopicsWaitUntilTheJobListsEveryPartition() throws Exception {
    fixture.kafka.createTopic(topic, 1);
    String second = fixture.createTopic(1);
    fixture.produceValues(topic, generateValues("v", 5));
    fixture.produceValues(second, generateValues("v", 2));
    JobTopology job = fixture.createInputJob(topic + ";" + second);
    fixture.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
    // The producer waits until a broker knows the added partition.
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", fixture.kafka.getBootstrapServers()),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      producer.send(new ProducerRecord<>(topic, 1, null, new byte[1])).get();
    }

    assertThatThrownBy(() -> fixture.administrator.listStableInputOffsets(job))
        .isInstanceOfSatisfying(
            TopicException.class, failure -> assertThat(failure.isTransient()).isTrue());
    JobTopology grown = job.withPartitionCount(0, 2);
    assertThat(fixture.administrator.listStableInputOffsets(grown)).containsExactly(5L, 2L, 1L);
    fixture.recreateTopic(topic, 1);
    assertThat(fixture.administrator.listStableInputOffsets(grown)).containsExactly(0L, 2L, 0L);
  }

  @Test
  void startsAtATimeOrBeforeOpenTransactions() throws Exception {
    fixture.kafka.createTopic(topic, 2);
    long baseMillis = System.currentTimeMillis() - 60_000;
    Map<String, Object> settings =
        Map.of("bootstrap.servers", fixture.kafka.getBootstrapServers(), "transactional.id", topic);
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      for (int index = 0; index < 4; index++) {
        producer
            .send(new ProducerRecord<>(topic, 0, baseMillis + 10L * index, null, new byte[1]))
            .get();
      }
      producer.commitTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, 0, baseMillis + 50, null, new byte[1])).get();

      waitUntil(() -> resolveStart(SourcePlan.LATEST).equals(List.of(5L, 0L)));
      assertThat(resolveStart(baseMillis - 1)).containsExactly(0L, 0L);
      assertThat(resolveStart(baseMillis + 20)).containsExactly(2L, 0L);
      // Offset 4 is the commit marker, which has the current time.
      assertThat(resolveStart(baseMillis + 40)).containsExactly(4L, 0L);
    }
    fixture
        .admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
        .all()
        .get();
    assertThat(resolveStart(baseMillis + 21)).containsExactly(3L, 0L);
    assertThatThrownBy(() -> resolveStart(baseMillis + 5))
        .hasMessageContaining("offsets before 2 were deleted");
    assertThatThrownBy(() -> resolveStart(baseMillis + 86_400_000))
        .hasMessageContaining("is in the future");
  }

  @Test
  void everyRequestSucceedsAlthoughMostBootstrapServersAreSilent() throws Exception {
    fixture.kafka.createTopic(topic, 1);
    try (ServerSocket first = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        ServerSocket second = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String servers =
          "127.0.0.1:%d,127.0.0.1:%d,%s"
              .formatted(
                  first.getLocalPort(), second.getLocalPort(), fixture.kafka.getBootstrapServers());

      for (int attempt = 0; attempt < 10; attempt++) {
        assertThat(fixture.administrator.findTopicId(servers, topic)).isPresent();
      }
    }
  }

  @Test
  void anotherKafkaClusterIsAReplacementOnlyIfItHasAllBootstrapServers() throws Exception {
    fixture.kafka.createTopic(topic, 1);
    InputTopic stored =
        new InputTopic(Uuid.randomUuid().toString(), List.of(0L)).withClusterId("original");
    JobTopology job = fixture.createInputJob(topic).withInput(stored);

    assertThatThrownBy(
            () -> KafkaFixture.retryUntilResult(fixture.openPartition(job, 0)::requestOffsets))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("was replaced")
        .hasMessageContaining("is in cluster original");
    assertThatThrownBy(
            () -> fixture.administrator.bindToJob(job).captureTopics(job.plan().source(), Map.of()))
        .hasMessageContaining("the job uses cluster original");
    String servers = fixture.kafka.getBootstrapServers();
    String clusterId = fixture.admin.describeCluster().clusterId().get();
    assertThat(fixture.administrator.findReplacementClusterId(servers, topic, "original"))
        .contains(clusterId);
    assertThat(fixture.administrator.findReplacementClusterId(servers, topic, clusterId)).isEmpty();
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      assertThat(
              fixture.administrator.findReplacementClusterId(
                  servers + ",127.0.0.1:" + silent.getLocalPort(), topic, "original"))
          .isEmpty();
    }
  }

  @Test
  void sampleDoesNotDecompressALargeRecord() throws Exception {
    fixture.kafka.createTopic(topic, 1);
    try (KafkaProducer<String, String> producer =
        fixture.createProducer(
            Map.of("compression.type", "zstd", "max.request.size", "20000000"))) {
      KafkaFixture.sendValues(producer, topic, List.of("small", "x".repeat(10_000_000)));
    }
    JobTopology job = fixture.createInputJob(topic);
    List<Integer> valueLengths = new ArrayList<>();

    fixture.administrator.sampleInputTopic(
        job.plan().source(), job.input(), value -> valueLengths.add(value.length));

    assertThat(valueLengths).containsExactly(5);
  }

  @Test
  void refusesAMissingInput() {
    assertRefusal(
        fixture.createSourcePlan(topic), "Input topic '" + topic + "' does not exist", false);
  }

  @Test
  void refusesACompactedInput() throws Exception {
    fixture.kafka.createTopic(topic, 1, Map.of("cleanup.policy", "compact"));

    assertRefusal(fixture.createSourcePlan(topic), "cleanup.policy=compact", false);
  }

  @Test
  void refusesAMalformedAddressAfterAValidOne() {
    assertRefusal(
        new SourcePlan(
            "events", fixture.kafka.getBootstrapServers() + ",127.0.0.1", topic, List.of(), false),
        "expected HOST:PORT",
        false);
  }

  @Test
  void refusesAMalformedAddress() {
    assertRefusal(
        new SourcePlan("events", "127.0.0.1", topic, List.of(), false),
        "bootstrap_servers '127.0.0.1'",
        false);
  }

  @Test
  void reportsASilentBrokerAsTransient() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String address = silent.getInetAddress().getHostAddress() + ":" + silent.getLocalPort();

      assertRefusal(
          new SourcePlan("events", address, topic, List.of(), false),
          address + "' did not answer",
          true);
    }
  }

  @Test
  void refusesATopicThatPermitsUncleanElections() throws Exception {
    fixture.kafka.createTopic(topic, 1, Map.of("unclean.leader.election.enable", "true"));

    assertRefusal(fixture.createSourcePlan(topic), "unclean.leader.election.enable=true", false);
    assertThatThrownBy(() -> fixture.prepareResultTopic(topic, 1, 1))
        .hasMessageContaining("unclean.leader.election.enable=true");
  }

  @Test
  void createsACompactedResultTopicAndKeepsAnExistingOne() throws Exception {
    ResultTopic created = fixture.prepareResultTopic(topic, 3, 2);
    fixture.produceValues(topic, List.of("row"));
    ResultTopic existing = fixture.prepareResultTopic(topic, 8, 8);

    assertThat(created.startOffsets()).containsExactly(0L, 0L, 0L);
    assertThat(created.taskCount()).isEqualTo(2);
    assertThat(existing.topicId()).isEqualTo(created.topicId());
    assertThat(existing.startOffsets()).containsExactly(1L, 0L, 0L);
    assertThat(existing.taskCount()).isEqualTo(3);
    assertRefusal(fixture.createSourcePlan(topic), "cleanup.policy=compact", false);
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Config config = fixture.admin.describeConfigs(List.of(resource)).all().get().get(resource);
    assertThat(config.get("compression.type").value()).isEqualTo("lz4");
  }

  @Test
  void refusesASinkWithoutTransactionVersion2() throws Exception {
    setTransactionVersion(1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
    try {
      assertThatThrownBy(() -> fixture.prepareResultTopic(topic, 1, 1))
          .isInstanceOf(TopicException.class)
          .hasMessageContaining("transaction.version=1");
    } finally {
      setTransactionVersion(2, FeatureUpdate.UpgradeType.UPGRADE);
    }
  }

  private List<Long> resolveStart(long startMillis) throws TopicException {
    SourcePlan source =
        new SourcePlan(
            "events", fixture.kafka.getBootstrapServers(), topic, List.of(), false, startMillis);
    return fixture.administrator.describeInputTopic(source).startOffsets();
  }

  private static void setTransactionVersion(int version, FeatureUpdate.UpgradeType type)
      throws Exception {
    String feature = "transaction.version";
    fixture
        .admin
        .updateFeatures(
            Map.of(feature, new FeatureUpdate((short) version, type)), new UpdateFeaturesOptions())
        .all()
        .get();
    waitUntil(
        () ->
            fixture
                    .admin
                    .describeFeatures()
                    .featureMetadata()
                    .get()
                    .finalizedFeatures()
                    .get(feature)
                    .maxVersionLevel()
                == version);
  }

  private static void assertRefusal(SourcePlan source, String expectedText, boolean isTransient) {
    assertThatThrownBy(() -> fixture.administrator.describeInputTopic(source))
        .hasMessageContaining(expectedText)
        .isInstanceOfSatisfying(
            TopicException.class,
            failure -> assertThat(failure.isTransient()).isEqualTo(isTransient));
  }
}
