package dev.braid.blackbox.record;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Kafka's stock clients, with the settings that the promises assume. */
public final class KafkaClients {
  private KafkaClients() {}

  public static Admin createAdmin(TrackedJob job) {
    return Admin.create(createSettings(job));
  }

  /** Creates an idempotent producer, so that a retry never writes an event twice. */
  public static KafkaProducer<byte[], byte[]> createProducer(
      TrackedJob job, Map<String, Object> extraSettings) {
    Map<String, Object> settings = createSettings(job);
    settings.putAll(Map.of("acks", "all", "enable.idempotence", true));
    settings.putAll(extraSettings);
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** Creates a {@code read_committed} consumer at the start of all partitions of {@code topic}. */
  public static KafkaConsumer<byte[], byte[]> createConsumer(TrackedJob job, String topic) {
    Map<String, Object> settings = createSettings(job);
    settings.putAll(
        Map.of(
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "max.poll.records",
            10_000,
            "fetch.max.wait.ms",
            100));
    KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    List<TopicPartition> partitions =
        consumer.partitionsFor(topic).stream()
            .map(partition -> new TopicPartition(topic, partition.partition()))
            .toList();
    consumer.assign(partitions);
    return consumer;
  }

  private static Map<String, Object> createSettings(TrackedJob job) {
    return new HashMap<>(
        Map.of("bootstrap.servers", job.bootstrapServers(), "request.timeout.ms", 5000));
  }
}
