package dev.braid.blackbox.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.blackbox.record.KafkaClients;
import dev.braid.blackbox.record.NodeClient;
import dev.braid.blackbox.record.RecorderClock;
import dev.braid.blackbox.record.TrackedJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * More keys than the workers' memory holds, each with a few events. An event's amount is a hash of
 * its key and number, so a row's total shows whether it covers exactly the key's first events.
 */
final class ColdKeys {
  static final int KEY_COUNT = 1_200_000;

  private static final String PREFIX = TrackedJob.BULK_KEY_PREFIX + "cold-";
  private static final int KEYS_PER_WRITE = 2000;
  private static final long WRITE_INTERVAL_MILLIS = 100;
  private static final int RETURNING_KEY_COUNT = 2000;
  private static final int KEYS_PER_READ = 500;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final LocalRun run;
  private final SplittableRandom random = new SplittableRandom(0);
  private final byte[] eventCounts = new byte[KEY_COUNT];

  /** The highest version of each key that a reader has had. */
  private final byte[] publishedVersions = new byte[KEY_COUNT];

  private final byte[] topicVersions = new byte[KEY_COUNT];

  private ColdKeys(LocalRun run) {
    this.run = run;
  }

  /** Writes one event of every key, and returns when the result topic has them all. */
  static ColdKeys loadKeys(LocalRun run) throws Exception {
    ColdKeys keys = new ColdKeys(run);
    try (KafkaProducer<byte[], byte[]> producer = keys.createProducer()) {
      long startMillis = RecorderClock.getMillis();
      for (int first = 0; first < KEY_COUNT; first += KEYS_PER_WRITE) {
        long dueMillis = startMillis + first / KEYS_PER_WRITE * WRITE_INTERVAL_MILLIS;
        Thread.sleep(Math.max(0, dueMillis - RecorderClock.getMillis()));
        keys.writeEvents(producer, IntStream.range(first, first + KEYS_PER_WRITE).boxed().toList());
      }
    }
    keys.checkTopic();
    return keys;
  }

  /**
   * Gives some keys another event, and reads them and as many others until all are current. A read
   * may be unavailable meanwhile, but not absent, inexact or older than an earlier one.
   */
  void returnToKeys(String situation) throws Exception {
    List<Integer> keys = random.ints(2 * RETURNING_KEY_COUNT, 0, KEY_COUNT).boxed().toList();
    try (KafkaProducer<byte[], byte[]> producer = createProducer()) {
      writeEvents(producer, keys.subList(0, RETURNING_KEY_COUNT));
    }
    long startMillis = RecorderClock.getMillis();
    List<Integer> pendingKeys = new ArrayList<>(keys);
    run.checkFigure(
        RecorderClock.waitUntil(TIMEOUT, () -> removeCurrentKeys(pendingKeys)),
        "%s: %d of %d cold keys were current after %d ms"
            .formatted(
                situation,
                keys.size() - pendingKeys.size(),
                keys.size(),
                RecorderClock.getMillis() - startMillis));
  }

  /** Reads the result topic from its start, until it has every key's last version. */
  void checkTopic() throws Exception {
    TrackedJob job = run.recorder.getJob();
    Arrays.fill(topicVersions, (byte) 0);
    long deadlineMillis = RecorderClock.getMillis() + TIMEOUT.toMillis();
    int currentCount = 0;
    try (KafkaConsumer<byte[], byte[]> consumer =
        KafkaClients.createConsumer(job, job.getResultTopic())) {
      while (currentCount < KEY_COUNT && RecorderClock.getMillis() < deadlineMillis) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
          String keyName = new String(record.key(), UTF_8);
          if (keyName.startsWith(PREFIX)) {
            int key = Integer.parseInt(keyName.substring(PREFIX.length()));
            JsonNode row = NodeClient.JSON.readTree(record.value());
            topicVersions[key] = checkRow(key, row, topicVersions[key] + 1);
            currentCount += topicVersions[key] == eventCounts[key] ? 1 : 0;
          }
        }
      }
    }
    run.checkFigure(
        currentCount == KEY_COUNT,
        "the topic has the last version of " + currentCount + " of " + KEY_COUNT + " cold keys");
  }

  private boolean removeCurrentKeys(List<Integer> pendingKeys) throws InterruptedException {
    List<Integer> keys = List.copyOf(pendingKeys);
    pendingKeys.clear();
    for (int start = 0; start < keys.size(); start += KEYS_PER_READ) {
      List<Integer> batch = keys.subList(start, Math.min(keys.size(), start + KEYS_PER_READ));
      byte[] minVersions = new byte[batch.size()];
      for (int index = 0; index < batch.size(); index++) {
        minVersions[index] = publishedVersions[batch.get(index)];
      }
      Optional<JsonNode> results =
          run.recorder.getJobClient().readRows(batch.stream().map(key -> PREFIX + key).toList());
      for (int index = 0; index < batch.size(); index++) {
        int key = batch.get(index);
        if (results.isEmpty() || !checkResult(key, results.get().path(index), minVersions[index])) {
          pendingKeys.add(key);
        }
      }
    }
    return pendingKeys.isEmpty();
  }

  /** Returns whether the result covers all events of {@code key}. */
  private boolean checkResult(int key, JsonNode result, int minVersion) {
    String status = result.path("status").asText();
    if (status.equals("ok")) {
      return checkRow(key, result.path("row"), minVersion) == eventCounts[key];
    }
    if (!status.equals("unavailable")) {
      run.findings.addViolation("a cold key with a row is absent", result);
    }
    return false;
  }

  /** Returns the row's version. */
  private byte checkRow(int key, JsonNode row, int minVersion) {
    int version = row.path("version").asInt();
    long expectedTotal =
        IntStream.range(0, Math.min(version, eventCounts[key]))
            .mapToLong(number -> computeAmount(key, number))
            .sum();
    if (version > eventCounts[key] || row.path("total").asLong() != expectedTotal) {
      run.findings.addViolation("a cold key's row is not exact", eventCounts[key], row);
    } else if (version < minVersion) {
      run.findings.addViolation("a cold key's version went back or repeated", minVersion, row);
    }
    publishedVersions[key] = (byte) Math.max(publishedVersions[key], version);
    return (byte) version;
  }

  /** All events of a key go to one partition, so that a row covers its first ones. */
  private void writeEvents(KafkaProducer<byte[], byte[]> producer, List<Integer> keys)
      throws Exception {
    String topic = run.recorder.getJob().getInputTopic();
    int partitionCount = producer.partitionsFor(topic).size();
    List<Future<?>> acknowledgements = new ArrayList<>();
    for (int key : keys) {
      String value =
          "{\"k\":\""
              + PREFIX
              + key
              + "\",\"amount\":"
              + computeAmount(key, eventCounts[key]++)
              + "}";
      acknowledgements.add(
          producer.send(
              new ProducerRecord<>(topic, key % partitionCount, null, value.getBytes(UTF_8))));
    }
    for (Future<?> acknowledgement : acknowledgements) {
      acknowledgement.get();
    }
  }

  private KafkaProducer<byte[], byte[]> createProducer() {
    return KafkaClients.createProducer(run.recorder.getJob(), Map.of("batch.size", 256 << 10));
  }

  private static long computeAmount(int key, int number) {
    return new SplittableRandom((long) number * KEY_COUNT + key).nextInt();
  }
}
