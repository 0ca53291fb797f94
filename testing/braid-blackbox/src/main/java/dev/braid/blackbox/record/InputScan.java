package dev.braid.blackbox.record;

import dev.braid.blackbox.history.HistoryWriter;
import dev.braid.blackbox.history.InputRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/**
 * The committed content of the input topic. It decides the unknown outcomes, and tells a record
 * that Kafka lost from one that Braid lost.
 *
 * @param timedCount the valid events that have an event time
 */
record InputScan(Map<String, Long> validCountsByKey, long invalidCount, long timedCount) {
  private static final long TIMEOUT_MILLIS = 300_000;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** Reads the topic to its end, and appends its tracked records to {@code history}. */
  static InputScan scanTopic(TrackedJob job, HistoryWriter history) throws Exception {
    Map<String, Long> validCounts = new HashMap<>();
    long invalidCount = 0;
    long timedCount = 0;
    long deadlineMillis = RecorderClock.getMillis() + TIMEOUT_MILLIS;
    try (Admin admin = KafkaClients.createAdmin(job);
        KafkaConsumer<byte[], byte[]> consumer =
            KafkaClients.createConsumer(job, job.getInputTopic())) {
      // The consumer's own end offset would stop at a transaction whose marker is not yet written.
      var request =
          consumer.assignment().stream()
              .collect(Collectors.toMap(partition -> partition, unused -> OffsetSpec.latest()));
      var endOffsets = admin.listOffsets(request).all().get();
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> consumer.position(end.getKey()) < end.getValue().offset())) {
        if (RecorderClock.getMillis() > deadlineMillis) {
          throw new IOException(
              "Cannot read topic '" + job.getInputTopic() + "' in " + TIMEOUT_MILLIS + " ms");
        }
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
          if (record.key() == null) {
            continue;
          }
          InputRecord entry = PlannedEvent.parseRecordKey(record.key(), record.offset());
          history.appendEntry(entry);
          if (record.headers().lastHeader(PlannedEvent.INVALID_HEADER) == null) {
            validCounts.merge(entry.key(), 1L, Long::sum);
            timedCount += record.headers().lastHeader(PlannedEvent.TIMED_HEADER) == null ? 0 : 1;
          } else {
            invalidCount++;
          }
        }
      }
    }
    return new InputScan(validCounts, invalidCount, timedCount);
  }
}
