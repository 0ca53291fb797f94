package dev.braid.blackbox.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.blackbox.record.KafkaClients;
import dev.braid.blackbox.record.TrackedJob;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * More events than a history can hold. Each has a random amount, so a key's sum is a checksum of
 * the events that it covers.
 */
record BulkEvents(AtomicLongArray eventCounts, AtomicLongArray amounts) {
  static final int KEY_COUNT = 500;

  static String formatKey(int keyIndex) {
    return TrackedJob.BULK_KEY_PREFIX + keyIndex;
  }

  /** Returns when Kafka has acknowledged all events. A quarter of them has the first key. */
  static BulkEvents writeEvents(TrackedJob job, int partitionCount, int eventsPerPartition) {
    BulkEvents events =
        new BulkEvents(new AtomicLongArray(KEY_COUNT), new AtomicLongArray(KEY_COUNT));
    IntStream.range(0, partitionCount)
        .parallel()
        .forEach(partition -> events.writePartition(job, partition, eventsPerPartition));
    return events;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback gets the outcome.
  private void writePartition(TrackedJob job, int partition, int eventCount) {
    SplittableRandom random = new SplittableRandom(partition);
    long[] partitionCounts = new long[KEY_COUNT];
    long[] partitionAmounts = new long[KEY_COUNT];
    AtomicReference<Exception> firstFailure = new AtomicReference<>();
    String topic = job.getInputTopic();
    try (KafkaProducer<byte[], byte[]> producer =
        KafkaClients.createProducer(
            job, Map.of("batch.size", 256 << 10, "compression.type", "lz4"))) {
      for (int index = 0; index < eventCount; index++) {
        int keyIndex = random.nextInt(4) == 0 ? 0 : random.nextInt(KEY_COUNT);
        int amount = random.nextInt();
        partitionCounts[keyIndex]++;
        partitionAmounts[keyIndex] += amount;
        byte[] value =
            ("{\"k\":\"" + formatKey(keyIndex) + "\",\"amount\":" + amount + "}").getBytes(UTF_8);
        producer.send(
            new ProducerRecord<>(topic, partition, null, value),
            (metadata, failure) -> {
              if (failure != null) {
                firstFailure.compareAndSet(null, failure);
              }
            });
      }
    }
    if (firstFailure.get() != null) {
      throw new IllegalStateException(
          "Kafka refused an event of partition " + partition, firstFailure.get());
    }
    for (int keyIndex = 0; keyIndex < KEY_COUNT; keyIndex++) {
      eventCounts.addAndGet(keyIndex, partitionCounts[keyIndex]);
      amounts.addAndGet(keyIndex, partitionAmounts[keyIndex]);
    }
  }
}
