package dev.braid.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A topic with {@code recordCount} values of 1 KB in each partition, which name their position. */
record Backlog(String topic, int partitionCount, int recordCount) {
  private static final String PADDING = "x".repeat(990);

  static Backlog produceBacklog(
      KafkaFixture fixture, int partitionCount, int recordCount, Map<String, String> settings)
      throws Exception {
    String topic = fixture.createTopic(partitionCount);
    try (KafkaProducer<String, String> producer = fixture.createProducer(settings)) {
      for (int partition = 0; partition < partitionCount; partition++) {
        for (int offset = 0; offset < recordCount; offset++) {
          var unused =
              producer.send(
                  new ProducerRecord<>(topic, partition, null, formatValue(partition, offset)));
        }
      }
    }
    return new Backlog(topic, partitionCount, recordCount);
  }

  /** Reads to the end and compares every value, without keeping them in memory. */
  void assertAllValues(CheckedReader reader, int partition) throws InterruptedException {
    int offset = 0;
    while (offset < recordCount) {
      List<String> values = reader.readThrough(offset + 1);
      for (String value : values) {
        assertThat(value).isEqualTo(formatValue(partition, offset++));
      }
      values.clear();
    }
  }

  private static String formatValue(int partition, int offset) {
    return partition + "/" + offset + PADDING;
  }
}
