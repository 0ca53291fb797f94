package dev.braid.connectors.kafka;

import dev.braid.core.plan.SourcePlan;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Timer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a bounded sample of the newest committed records of an input topic. */
final class TopicSampler {
  private static final Logger LOG = LoggerFactory.getLogger(TopicSampler.class);
  private static final int MAX_OFFSET_COUNT = 1000;
  private static final int MAX_PARTITION_COUNT = 16;
  private static final int MAX_POLL_RECORD_COUNT = 10;
  private static final int PARTITION_FETCH_BYTES = 256 << 10;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(20);

  private TopicSampler() {}

  /** Passes each value to {@code onValue}. After a failure or a timeout, the sample is smaller. */
  static void readSample(
      List<KafkaSettings> candidates, SourcePlan source, Consumer<byte[]> onValue) {
    KafkaConsumer<byte[], byte[]> consumer = null;
    try {
      consumer = createConsumer(candidates, source.bootstrapServers());
      Timer timer = Time.SYSTEM.timer(TIMEOUT);
      readRecords(consumer, seekToSample(consumer, source.topic(), timer), timer, onValue);
    } catch (KafkaException failure) {
      LOG.warn("Cannot sample input topic {}: {}", source.topic(), failure.getMessage());
    } finally {
      if (consumer != null) {
        consumer.close(CloseOptions.timeout(POLL_TIMEOUT));
      }
    }
  }

  private static KafkaConsumer<byte[], byte[]> createConsumer(
      List<KafkaSettings> candidates, String bootstrapServers) {
    Map<String, Object> settings =
        new HashMap<>(KafkaSettings.select(candidates, bootstrapServers).getProperties());
    settings.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    settings.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    settings.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    settings.put(ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    settings.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, MAX_POLL_RECORD_COUNT);
    settings.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, PARTITION_FETCH_BYTES);
    settings.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, (int) POLL_TIMEOUT.toMillis());
    return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /** Assigns the largest partitions, and returns their end offsets. */
  private static Map<TopicPartition, Long> seekToSample(
      KafkaConsumer<byte[], byte[]> consumer, String topic, Timer timer) {
    List<TopicPartition> partitions =
        consumer.partitionsFor(topic, getRemainingTime(timer)).stream()
            .map(partition -> new TopicPartition(topic, partition.partition()))
            .toList();
    Map<TopicPartition, Long> startOffsets =
        consumer.beginningOffsets(partitions, getRemainingTime(timer));
    Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions, getRemainingTime(timer));
    record Range(TopicPartition partition, long startOffset, long endOffset) {}
    List<Range> ranges =
        partitions.stream()
            .map(
                key ->
                    new Range(
                        key, startOffsets.getOrDefault(key, 0L), endOffsets.getOrDefault(key, 0L)))
            .filter(range -> range.endOffset > range.startOffset)
            .sorted(Comparator.comparingLong(range -> range.startOffset - range.endOffset))
            .limit(MAX_PARTITION_COUNT)
            .toList();
    consumer.assign(ranges.stream().map(Range::partition).toList());
    Map<TopicPartition, Long> sampledEndOffsets = new HashMap<>();
    for (Range range : ranges) {
      consumer.seek(
          range.partition,
          Math.max(range.startOffset, range.endOffset - MAX_OFFSET_COUNT / ranges.size()));
      sampledEndOffsets.put(range.partition, range.endOffset);
    }
    return sampledEndOffsets;
  }

  private static void readRecords(
      KafkaConsumer<byte[], byte[]> consumer,
      Map<TopicPartition, Long> endOffsets,
      Timer timer,
      Consumer<byte[]> onValue) {
    while (consumer.paused().size() < endOffsets.size() && timer.notExpired()) {
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
        onValue.accept(Objects.requireNonNullElse(record.value(), new byte[0]));
      }
      endOffsets.forEach(
          (partition, endOffset) -> {
            if (consumer.position(partition, getRemainingTime(timer)) >= endOffset) {
              consumer.pause(List.of(partition));
            }
          });
    }
  }

  private static Duration getRemainingTime(Timer timer) {
    timer.update();
    return Duration.ofMillis(timer.remainingMs());
  }
}
