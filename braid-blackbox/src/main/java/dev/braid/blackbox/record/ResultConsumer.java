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

/** A {@code read_committed} consumer of the result topic. */
final class ResultConsumer implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final int partitionCount;
  private final Map<String, Long> lastVersions = new ConcurrentHashMap<>();

  ResultConsumer(TrackedJob job) {
    consumer = KafkaClients.createConsumer(job, job.getResultTopic());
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

  /** May be called from any thread. */
  long getLastVersion(String key) {
    return lastVersions.getOrDefault(key, 0L);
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
