package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.plan.SourcePlan;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class StartOffsetsIT extends SingleBrokerTestBase {
  private final long baseMillis = System.currentTimeMillis() - 60_000;

  @Test
  void startTimeExcludesTheEarlierRecordsOfAnOpenTransaction() throws Exception {
    String topic = fixture.createTopic(1);
    try (KafkaProducer<String, String> producer = fixture.createTransactionalProducer()) {
      producer.beginTransaction();
      for (int index = 0; index < 4; index++) {
        producer.send(new ProducerRecord<>(topic, 0, baseMillis + index, null, "v")).get();
      }

      assertThat(resolveStart(topic, baseMillis + 3)).containsExactly(3L);
      assertThat(resolveStart(topic, baseMillis + 10)).containsExactly(4L);
      producer.abortTransaction();
    }
  }

  @Test
  void startTimeIsRefusedIfAllRecordsOfAPartitionWereDeleted() throws Exception {
    String topic = fixture.createTopic(1);
    fixture.produceValues(topic, generateValues("v", 5));
    fixture
        .admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(5)))
        .all()
        .get();

    assertThatThrownBy(() -> resolveStart(topic, baseMillis))
        .hasMessageContaining("offsets before 5 were deleted; use 'latest' or 'earliest'");
  }

  private static List<Long> resolveStart(String topic, long startMillis) throws TopicException {
    SourcePlan source =
        new SourcePlan(
            "events", fixture.kafka.getBootstrapServers(), topic, List.of(), false, startMillis);
    return fixture.administrator.describeInputTopic(source).startOffsets();
  }
}
