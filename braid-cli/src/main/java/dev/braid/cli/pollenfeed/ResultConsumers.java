package dev.braid.cli.pollenfeed;

import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * The {@code read_committed} consumers with which the demo and the benchmarks check result topics.
 */
public final class ResultConsumers {
  private static final int SYSTEM_BUFFER_SIZE = -1;

  private ResultConsumers() {}

  /** {@code offsetReset} is the value of {@code auto.offset.reset}. */
  public static KafkaConsumer<byte[], byte[]> createConsumer(
      String kafka, String offsetReset, int maxPollRecords) {
    Map<String, Object> configuration =
        Map.of(
            ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, kafka,
            ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
            ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, offsetReset,
            ConsumerConfig.MAX_POLL_RECORDS_CONFIG, maxPollRecords,
            ConsumerConfig.RECEIVE_BUFFER_CONFIG, SYSTEM_BUFFER_SIZE,
            ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    return new KafkaConsumer<>(
        configuration, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }
}
