package dev.braid.blackbox.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.record.JobClient;
import dev.braid.blackbox.record.KafkaClients;
import dev.braid.blackbox.record.NodeClient.Reply;
import dev.braid.blackbox.record.RecorderClock;
import dev.braid.blackbox.record.TrackedJob;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * More events than a history can hold. Each has a random amount, so a key's sum is a checksum of
 * the events that it covers. Thread-safe.
 */
final class BulkEvents {
  /** The key of a quarter of the events. */
  static final String HOT_KEY = formatKey(0);

  private static final int KEY_COUNT = 500;
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofMinutes(2);

  private final LocalRun run;
  private final JobClient job;
  private final SplittableRandom seeds = new SplittableRandom(0);
  private final long[] eventCounts = new long[KEY_COUNT];
  private final long[] amounts = new long[KEY_COUNT];

  BulkEvents(LocalRun run) {
    this.run = run;
    job = run.recorder.getJobClient();
  }

  /** Writes to the first {@code partitionCount} partitions, and waits for the acknowledgements. */
  void writeEvents(int partitionCount, int eventsPerPartition) {
    IntStream.range(0, partitionCount)
        .parallel()
        .forEach(partition -> writePartition(partition, eventsPerPartition));
  }

  synchronized long getHotKeyEventCount() {
    return eventCounts[0];
  }

  /** Returns the hot key's version, or 0 without a row. */
  long readHotKeyVersion() throws InterruptedException {
    return readRow(HOT_KEY).map(row -> row.path("version").asLong()).orElse(0L);
  }

  /** Fails the run unless every key's count and checksum become exact. No write may be running. */
  synchronized void checkRows() throws Exception {
    long deadlineMillis = RecorderClock.getMillis() + CONVERGENCE_TIMEOUT.toMillis();
    for (int keyIndex : IntStream.range(0, KEY_COUNT).toArray()) {
      Duration timeout = Duration.ofMillis(deadlineMillis - RecorderClock.getMillis());
      if (!RecorderClock.waitUntil(timeout, () -> isRowExact(keyIndex))) {
        run.findings.addViolation(
            "a bulk key's row is not exact",
            job.readRow(formatKey(keyIndex)),
            "expected: version %d, total %d".formatted(eventCounts[keyIndex], amounts[keyIndex]));
        return;
      }
    }
    run.findings.addFigure(
        "the counts and checksums of "
            + Arrays.stream(eventCounts).sum()
            + " bulk events are exact");
  }

  private boolean isRowExact(int keyIndex) throws InterruptedException {
    return readRow(formatKey(keyIndex))
        .filter(row -> row.path("version").asLong() == eventCounts[keyIndex])
        .filter(row -> row.path("total").asLong() == amounts[keyIndex])
        .isPresent();
  }

  private Optional<JsonNode> readRow(String key) throws InterruptedException {
    return job.readRow(key).filter(reply -> reply.status() == 200).map(Reply::parseJson);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback gets the outcome.
  private void writePartition(int partition, int eventCount) {
    SplittableRandom random = splitRandom();
    long[] newCounts = new long[KEY_COUNT];
    long[] newAmounts = new long[KEY_COUNT];
    AtomicReference<Exception> firstFailure = new AtomicReference<>();
    String topic = run.recorder.getJob().getInputTopic();
    try (KafkaProducer<byte[], byte[]> producer =
        KafkaClients.createProducer(
            run.recorder.getJob(), Map.of("batch.size", 256 << 10, "compression.type", "lz4"))) {
      for (int index = 0; index < eventCount; index++) {
        int keyIndex = random.nextInt(4) == 0 ? 0 : random.nextInt(KEY_COUNT);
        int amount = random.nextInt();
        newCounts[keyIndex]++;
        newAmounts[keyIndex] += amount;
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
    addTotals(newCounts, newAmounts);
  }

  private synchronized SplittableRandom splitRandom() {
    return seeds.split();
  }

  private synchronized void addTotals(long[] newCounts, long[] newAmounts) {
    Arrays.setAll(eventCounts, keyIndex -> eventCounts[keyIndex] + newCounts[keyIndex]);
    Arrays.setAll(amounts, keyIndex -> amounts[keyIndex] + newAmounts[keyIndex]);
  }

  private static String formatKey(int keyIndex) {
    return TrackedJob.BULK_KEY_PREFIX + keyIndex;
  }
}
