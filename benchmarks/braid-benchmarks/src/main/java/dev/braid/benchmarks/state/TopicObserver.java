package dev.braid.benchmarks.state;

import dev.braid.cli.Deadline;
import dev.braid.cli.Json;
import dev.braid.cli.pollenfeed.ResultConsumers;
import dev.braid.cli.pollenfeed.Violations;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the result topic with {@code read_committed}, one thread for each partition. It checks
 * every row, and records when each event first appears.
 */
final class TopicObserver implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_POLL_RECORDS = 10_000;

  private final String kafka;
  private final Violations violations;
  private final TopicChecker checker;
  private final List<Thread> readers = new ArrayList<>();
  private volatile boolean isClosed;

  TopicObserver(String kafka, AccountJob job, EventSchedule schedule, Violations violations) {
    this.kafka = kafka;
    this.violations = violations;
    checker = new TopicChecker(job, schedule, violations);
  }

  void startReading() {
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      for (int index = consumer.partitionsFor(AccountJob.RESULT_TOPIC).size() - 1;
          index >= 0;
          index--) {
        TopicPartition partition = new TopicPartition(AccountJob.RESULT_TOPIC, index);
        readers.add(new Thread(() -> readPartition(partition), "reader-" + index));
      }
    }
    readers.forEach(Thread::start);
  }

  int getPartitionCount() {
    return readers.size();
  }

  /** Reads until the rows cover {@code eventCount} events. Any other number is a violation. */
  void finishReading(int eventCount, Duration timeout) throws InterruptedException {
    new Deadline(timeout)
        .waitUntil(() -> checker.getPublishedCount() >= eventCount || violations.getCount() > 0);
    close();
    for (Thread reader : readers) {
      reader.join();
    }
    checker.checkEventCount(eventCount);
  }

  /** Valid after {@link #finishReading}. */
  long getPublishedNanos(int index) {
    return checker.getPublishedNanos(index);
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void readPartition(TopicPartition partition) {
    Int2IntOpenHashMap unpublishedEvents = new Int2IntOpenHashMap();
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      consumer.assign(List.of(partition));
      while (!isClosed) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
        long arrivalNanos = System.nanoTime();
        for (ConsumerRecord<byte[], byte[]> record : records) {
          checker.acceptRow(
              record.key(),
              Totals.parseRow(Json.MAPPER.readTree(record.value())),
              arrivalNanos,
              unpublishedEvents);
        }
      }
    } catch (IOException | RuntimeException e) {
      violations.addViolation("cannot read " + partition + ": " + e);
    }
  }

  private KafkaConsumer<byte[], byte[]> createConsumer() {
    return ResultConsumers.createConsumer(kafka, "earliest", MAX_POLL_RECORDS);
  }
}
