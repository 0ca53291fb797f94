package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.waitUntil;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.plan.Expression;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.WindowPlan;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The cleanup settings of result topics. Each case begins with the view's retention, which is
 * missing for a view without windows, and 0 for windows that never expire. Windows last 1,000 ms.
 * Expected settings are {@code cleanup.policy}, {@code retention.ms} and {@code retention.bytes}.
 */
class ResultTopicSettingsIT extends SingleBrokerTestBase {
  private final String topic = generateTopicName();
  private final SinkPlan sink = fixture.createSinkPlan(topic);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
           | compact 604800000 -1
      0    | compact,delete -1 -1
      5000 | compact,delete 604806000 -1
      """)
  void newTopicKeepsRowsAtLeastAsLongAsItsView(Long retentionMillis, String expected)
      throws Exception {
    fixture.administrator.prepareResultTopic(
        fixture.createSourcePlan(fixture.createTopic(1)),
        createWindow(retentionMillis),
        sink,
        1,
        1);

    assertThat(readCleanupSettings()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
           | segment.ms=60000                         | compact 604800000 -1
           | cleanup.policy=compact retention.ms=1    | compact 1 -1
           | cleanup.policy=delete retention.ms=-1    | delete -1 -1
      0    | segment.ms=60000                         | compact,delete -1 -1
      5000 | segment.ms=60000                         | delete 604800000 -1
      5000 | cleanup.policy=compact                   | compact,delete -1 -1
      5000 | cleanup.policy=compact retention.ms=6000 | compact,delete 6000 -1
      5000 | cleanup.policy=compact retention.ms=5999 | compact 5999 -1
      """)
  void existingTopicIsAdjustedWithoutDeletingCurrentRows(
      Long retentionMillis, String settings, String expected) throws Exception {
    createTopic(settings);

    fixture.administrator.adjustCleanupSettings(sink, createWindow(retentionMillis), false);

    waitUntil(() -> readCleanupSettings().equals(expected));
    assertThat(fixture.administrator.findRowLoss(sink, createWindow(retentionMillis))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
           | cleanup.policy=delete
           | cleanup.policy=compact,delete
           | retention.ms=86400000
           | retention.ms=-1 retention.bytes=1000000
      0    | cleanup.policy=compact,delete
      5000 | cleanup.policy=compact,delete retention.ms=5999
      """)
  void topicThatIsSetToDeleteCurrentRowsIsRefused(Long retentionMillis, String settings)
      throws Exception {
    createTopic(settings);

    assertRefusal(createWindow(retentionMillis), false);
  }

  @Test
  void inputOfAnotherJobIsRefusedAndNotCompacted() throws Exception {
    fixture.kafka.createTopic(topic, 1);

    assertRefusal(null, true);
  }

  /** The topic has rows that are 3, 2 and 0 hours old, and the view may keep a row for an hour. */
  @ParameterizedTest
  @CsvSource({
    "3600000, 0, 1, false",
    "3600000, 0, 2, true",
    "3600000, 0, 3, true",
    "0, 0, 1, true",
    ", 0, 1, true",
    ", 1, 1, false"
  })
  void deletedRecordsAreFoundUnlessTheyHadExpiredOrWereChecked(
      Long retentionMillis, long checkedOffset, long logStartOffset, boolean isFound)
      throws Exception {
    String topicId = createTopicWithRows("retention.ms=-1");
    deleteRecordsBefore(logStartOffset);

    assertThat(
            fixture.administrator.findDeletedRows(
                sink,
                createWindow(retentionMillis),
                topicId,
                List.of(checkedOffset),
                millis -> false))
        .isEqualTo(isFound ? Optional.of(List.of(logStartOffset)) : Optional.empty());
    assertThat(
            fixture
                .administrator
                .findDeletedRows(
                    sink,
                    createWindow(retentionMillis),
                    topicId,
                    List.of(checkedOffset),
                    millis -> true)
                .isPresent())
        .as("found while a future window has an older row")
        .isEqualTo(checkedOffset < logStartOffset);
  }

  /** The topic has rows that are 3, 2 and 0 hours old, and the last one is live. */
  @ParameterizedTest
  @CsvSource({"-1, 2, false", "-1, 3, true", "86400000, 2, false", "86400000, 3, true"})
  void deletionIsPrematureIfItRemovesALiveRowWithinTheRetention(
      long topicRetentionMillis, long logStartOffset, boolean isPremature) throws Exception {
    String topicId = createTopicWithRows("retention.ms=" + topicRetentionMillis);
    long liveFromMillis = System.currentTimeMillis() - TimeUnit.HOURS.toMillis(1);
    LiveRowOffsets earlier =
        fixture.administrator.findLiveRowOffsets(sink, topicId, liveFromMillis).orElseThrow();

    deleteRecordsBefore(logStartOffset);

    LiveRowOffsets later =
        fixture
            .administrator
            .findLiveRowOffsets(sink, topicId, System.currentTimeMillis())
            .orElseThrow();
    assertThat(later.listPrematureDeletions(earlier, List.of(0L)))
        .isEqualTo(isPremature ? List.of(0) : List.of());
    assertThat(later.listPrematureDeletions(earlier, List.of(logStartOffset)))
        .as("once the job has stored the deletion")
        .isEmpty();
    assertThat(
            later
                .listPrematureDeletions(LiveRowOffsets.ofUnknownAge(List.of(0L)), List.of(0L))
                .isEmpty())
        .as("whether the retention explains the deletion of rows of unknown age")
        .isEqualTo(topicRetentionMillis >= 0);
  }

  static String readSettings(KafkaFixture kafka, String topic, String... names) throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    Config config = kafka.admin.describeConfigs(List.of(resource)).all().get().get(resource);
    return Arrays.stream(names).map(name -> config.get(name).value()).collect(joining(" "));
  }

  private String createTopicWithRows(String settings) throws Exception {
    createTopic(settings);
    try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of())) {
      for (int ageHours : List.of(3, 2, 0)) {
        long timestampMillis = System.currentTimeMillis() - TimeUnit.HOURS.toMillis(ageHours);
        producer.send(new ProducerRecord<>(topic, 0, timestampMillis, "key", "row")).get();
      }
    }
    return fixture.administrator.findTopicId(sink.bootstrapServers(), topic).orElseThrow();
  }

  private void deleteRecordsBefore(long logStartOffset) throws Exception {
    fixture
        .admin
        .deleteRecords(
            Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(logStartOffset)))
        .all()
        .get();
  }

  private void assertRefusal(WindowPlan window, boolean isJobInput) throws Exception {
    String expectedSettings = readCleanupSettings();
    assertThatThrownBy(() -> fixture.administrator.adjustCleanupSettings(sink, window, isJobInput))
        .isInstanceOf(TopicException.class)
        .hasMessageContaining("needs cleanup.policy=compact");
    assertThat(readCleanupSettings()).isEqualTo(expectedSettings);
  }

  private String readCleanupSettings() throws Exception {
    return readSettings(fixture, topic, "cleanup.policy", "retention.ms", "retention.bytes");
  }

  private void createTopic(String settings) throws Exception {
    fixture.kafka.createTopic(
        topic,
        1,
        Arrays.stream(settings.split(" "))
            .map(setting -> setting.split("="))
            .collect(toMap(parts -> parts[0], parts -> parts[1])));
  }

  private static WindowPlan createWindow(Long retentionMillis) {
    return retentionMillis == null
        ? null
        : new WindowPlan(Expression.TRUE, 1000, 1000, 0, retentionMillis);
  }
}
