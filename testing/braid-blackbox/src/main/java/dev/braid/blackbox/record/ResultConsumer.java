package dev.braid.blackbox.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.blackbox.history.Observation;
import dev.braid.blackbox.history.Observation.Kind;
import dev.braid.blackbox.history.Observation.Outcome;
import dev.braid.blackbox.history.Row;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.utils.Utils;

/** A {@code read_committed} consumer of a result topic. Any thread may query its versions. */
final class ResultConsumer implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final int partitionCount;
  private final Map<String, Long> lastVersions = new ConcurrentHashMap<>();

  ResultConsumer(TrackedJob job, String topic) {
    consumer = KafkaClients.createConsumer(job, topic);
    partitionCount = consumer.assignment().size();
  }

  List<Observation> pollRows() {
    ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
    long endMicros = RecorderClock.getMicros();
    List<Observation> observations = new ArrayList<>();
    for (ConsumerRecord<byte[], byte[]> record : records) {
      String key = new String(record.key(), UTF_8);
      if (!key.startsWith(TrackedJob.BULK_KEY_PREFIX)) {
        observations.add(decodeRecord(key, record, endMicros));
      }
    }
    return observations;
  }

  boolean coversInput(InputScan input) {
    return input.validCountsByKey().entrySet().stream()
        .allMatch(count -> lastVersions.getOrDefault(count.getKey(), 0L) >= count.getValue());
  }

  long sumLastVersions() {
    return lastVersions.values().stream().mapToLong(Long::longValue).sum();
  }

  List<String> listKeys() {
    return List.copyOf(lastVersions.keySet());
  }

  @Override
  public void close() {
    consumer.close();
  }

  private Observation decodeRecord(
      String key, ConsumerRecord<byte[], byte[]> record, long endMicros) {
    String detail = record.partition() + "@" + record.offset();
    int expectedPartition = Utils.toPositive(Utils.murmur2(record.key())) % partitionCount;
    Row row = null;
    if (record.partition() != expectedPartition) {
      detail += ": the default partitioner chooses partition " + expectedPartition;
    } else {
      try {
        row = TrackedJob.decodeRow(key, NodeClient.JSON.readTree(record.value()));
        lastVersions.put(key, row.version());
      } catch (IOException | IllegalArgumentException invalidRow) {
        detail += ": " + invalidRow;
      }
    }
    Outcome outcome = row == null ? Outcome.INVALID : Outcome.ROW;
    return new Observation(
        Kind.TOPIC, Observation.TOPIC_READER, key, 0, endMicros, 0, outcome, row, detail);
  }
}
