package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.job.InputTopic;
import dev.braid.core.plan.SourcePlan;
import dev.braid.localkafka.LocalKafka;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopicAdministratorIT {
  @TempDir static Path directory;
  private static KafkaFixture fixture;

  @BeforeAll
  static void startKafka() throws IOException {
    fixture = new KafkaFixture(LocalKafka.startCluster(directory, 1));
  }

  @AfterAll
  static void stopKafka() throws IOException {
    fixture.close();
  }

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
        .isEqualTo(new InputTopic(topicId, List.of(3L, 0L)));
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
  void createsACompactedResultTopicAndKeepsAnExistingOne() throws Exception {
    PreparedResultTopic created =
        fixture.administrator.prepareResultTopic(fixture.createSinkPlan(topic), 3, 2);
    fixture.produceValues(topic, List.of("row"));
    PreparedResultTopic existing =
        fixture.administrator.prepareResultTopic(fixture.createSinkPlan(topic), 8, 8);

    assertThat(created.holdsRecords()).isFalse();
    assertThat(created.topic().startOffsets()).containsExactly(0L, 0L, 0L);
    assertThat(created.topic().taskCount()).isEqualTo(2);
    assertThat(existing.holdsRecords()).isTrue();
    assertThat(existing.topic().topicId()).isEqualTo(created.topic().topicId());
    assertThat(existing.topic().startOffsets()).containsExactly(1L, 0L, 0L);
    assertThat(existing.topic().taskCount()).isEqualTo(3);
    assertRefusal(fixture.createSourcePlan(topic), "cleanup.policy=compact", false);
  }

  @Test
  void refusesASinkWithoutTransactionVersion2() throws Exception {
    setTransactionVersion(1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
    try {
      assertThatThrownBy(
              () -> fixture.administrator.prepareResultTopic(fixture.createSinkPlan(topic), 1, 1))
          .isInstanceOf(TopicException.class)
          .hasMessageContaining("transaction.version=1");
    } finally {
      setTransactionVersion(2, FeatureUpdate.UpgradeType.UPGRADE);
    }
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
