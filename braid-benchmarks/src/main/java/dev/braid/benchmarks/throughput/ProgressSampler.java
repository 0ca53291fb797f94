package dev.braid.benchmarks.throughput;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.cli.pollenfeed.View;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Follows the result topics by their end offsets alone. Reading the rows meanwhile would add to the
 * broker's CPU time, and a reader that lags would make the drain look longer.
 */
final class ProgressSampler {
  private static final Duration SAMPLE_PERIOD = Duration.ofMillis(50);

  private ProgressSampler() {}

  /** Samples until no result partition has advanced for {@code idleTimeout}. */
  static List<ProgressSample> sampleUntilIdle(BenchmarkCluster cluster, Duration idleTimeout)
      throws InterruptedException {
    Map<String, Object> configuration =
        Map.of(
            ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG,
            cluster.getKafka(),
            ConsumerConfig.ISOLATION_LEVEL_CONFIG,
            "read_committed");
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            configuration, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> partitions = new ArrayList<>();
      for (View view : View.values()) {
        consumer
            .partitionsFor(view.getTopic())
            .forEach(info -> partitions.add(new TopicPartition(info.topic(), info.partition())));
      }
      List<ProgressSample> samples = new ArrayList<>();
      ProgressSample latest = takeSample(cluster, consumer.endOffsets(partitions));
      samples.add(latest);
      while (System.nanoTime() - latest.timeNanos() < idleTimeout.toNanos()) {
        Thread.sleep(SAMPLE_PERIOD.toMillis());
        Map<TopicPartition, Long> offsets = consumer.endOffsets(partitions);
        if (!offsets.equals(latest.stableOffsets())) {
          latest = takeSample(cluster, offsets);
          samples.add(latest);
        }
      }
      return samples;
    }
  }

  static ProgressSample takeSample(BenchmarkCluster cluster, Map<TopicPartition, Long> offsets) {
    return new ProgressSample(
        offsets, System.nanoTime(), cluster.readEngineCpuTime(), cluster.readBrokerCpuTime());
  }
}
