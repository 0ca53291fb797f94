package dev.braid.benchmarks.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.pollenfeed.ResultConsumers;
import dev.braid.cli.pollenfeed.View;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Finds a key's result partition by reading the result topics up to its first row. */
final class ResultPartitions implements AutoCloseable {
  private static final Duration ROW_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_POLL_RECORDS = 2_000;

  private final KafkaConsumer<byte[], byte[]> consumer;

  /** The two views' keys have different prefixes. */
  private final Map<String, Integer> partitionsByKey = new HashMap<>();

  ResultPartitions(String kafka) {
    consumer = ResultConsumers.createConsumer(kafka, "earliest", MAX_POLL_RECORDS);
  }

  synchronized int findPartition(String key) {
    if (consumer.assignment().isEmpty()) {
      consumer.assign(
          Arrays.stream(View.values())
              .flatMap(view -> consumer.partitionsFor(view.getTopic()).stream())
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList());
    }
    Deadline deadline = new Deadline(ROW_TIMEOUT);
    do {
      Integer partition = partitionsByKey.get(key);
      if (partition != null) {
        return partition;
      }
      consumer
          .poll(POLL_TIMEOUT)
          .forEach(row -> partitionsByKey.put(new String(row.key(), UTF_8), row.partition()));
    } while (deadline.waitForRetry(Duration.ZERO));
    throw new CommandException(
        "the key %s had no committed row within %d s".formatted(key, ROW_TIMEOUT.toSeconds()));
  }

  @Override
  public void close() {
    consumer.close();
  }
}
