package dev.braid.blackbox.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.blackbox.history.Event;
import dev.braid.blackbox.history.InputRecord;
import org.apache.kafka.clients.producer.ProducerRecord;

/** An event before it is sent. The Kafka record's key identifies it, even if it is invalid. */
record PlannedEvent(
    String key, int index, long amount, boolean isValid, int partition, long timeMillis) {
  static final String INVALID_HEADER = "invalid";
  static final String TIMED_HEADER = "timed";

  ProducerRecord<byte[], byte[]> createRecord(String topic) {
    ProducerRecord<byte[], byte[]> record =
        new ProducerRecord<>(
            topic, partition, (index + ":" + key).getBytes(UTF_8), TrackedJob.encodeEvent(this));
    if (!isValid) {
      record.headers().add(INVALID_HEADER, new byte[0]);
    } else if (timeMillis != Event.NO_TIME) {
      record.headers().add(TIMED_HEADER, new byte[0]);
    }
    return record;
  }

  static InputRecord parseRecordKey(byte[] recordKey, long offset) {
    String[] parts = new String(recordKey, UTF_8).split(":", 2);
    return new InputRecord(parts[1], Integer.parseInt(parts[0]), offset);
  }

  /** Returns the history entry, for an outcome that the producer has learned just now. */
  Event createEntry(long offset, Event.Outcome outcome, long releasedMicros) {
    long acknowledgedMicros =
        outcome == Event.Outcome.ACKNOWLEDGED ? RecorderClock.getMicros() : Event.NEVER;
    return new Event(
        key,
        index,
        amount,
        isValid,
        partition,
        offset,
        outcome,
        releasedMicros,
        acknowledgedMicros,
        timeMillis);
  }
}
