package dev.braid.cli.pollenfeed;

import dev.braid.cli.CommandException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.LongAccumulator;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads a share of the partitions of one view's result topic from its start, with {@code
 * read_committed}, on its own thread.
 */
final class ResultTopicReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_POLL_RECORDS = 2_000;

  private final String kafka;
  private final View view;
  private final ViewVerifier verifier;
  private final RowListener listener;
  private final PartitionShare share;
  private final Map<TopicPartition, Long> lastRowOffsets = new HashMap<>();
  private final Map<TopicPartition, CommitTimes> commitTimes = new HashMap<>();
  private final FutureTask<Map<TopicPartition, Long>> task = new FutureTask<>(this::readTopic);
  private final LongAccumulator maxLagRows = new LongAccumulator(Math::max, 0);
  private volatile boolean isFinishing;

  ResultTopicReader(
      String kafka, View view, ViewVerifier verifier, RowListener listener, PartitionShare share) {
    this.share = share;
    this.kafka = kafka;
    this.view = view;
    this.verifier = verifier;
    this.listener = listener;
  }

  void startReading() {
    Thread thread = new Thread(task, "reader-" + share.index() + "-" + verifier.getTopic());
    thread.setDaemon(true);
    thread.start();
  }

  long takeMaxLagRows() {
    return maxLagRows.getThenReset();
  }

  /** Reads up to the current end, and returns the offset of each partition's last row. */
  Map<TopicPartition, Long> finishReading() throws InterruptedException {
    isFinishing = true;
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw new CommandException("cannot read " + verifier.getTopic() + ": " + e.getCause(), e);
    }
  }

  /** Ends the thread without an interrupt, which the consumer would log as an error. */
  void cancelReading() {
    isFinishing = true;
    task.cancel(false);
  }

  private Map<TopicPartition, Long> readTopic() throws IOException {
    try (KafkaConsumer<byte[], byte[]> consumer = createConsumer()) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(verifier.getTopic()).stream()
              .filter(info -> share.hasPartition(info.partition()))
              .map(info -> new TopicPartition(info.topic(), info.partition()))
              .toList();
      if (partitions.isEmpty()) {
        return lastRowOffsets;
      }
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      while (!isFinishing) {
        pollRecords(consumer);
        maxLagRows.accumulate(
            partitions.stream()
                .mapToLong(partition -> consumer.currentLag(partition).orElse(0))
                .sum());
      }
      for (Map.Entry<TopicPartition, Long> end : consumer.endOffsets(partitions).entrySet()) {
        while (!task.isCancelled() && consumer.position(end.getKey()) < end.getValue()) {
          pollRecords(consumer);
        }
      }
    }
    return lastRowOffsets;
  }

  private void pollRecords(KafkaConsumer<byte[], byte[]> consumer) throws IOException {
    ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
    boolean usesCommitTime = listener instanceof RowListener.AtCommit;
    long arrivalNanos = System.nanoTime();
    for (TopicPartition partition : records.partitions()) {
      List<ConsumerRecord<byte[], byte[]>> partitionRecords = records.records(partition);
      CommitTimes commits = commitTimes.computeIfAbsent(partition, unused -> new CommitTimes());
      if (usesCommitTime) {
        commits.recordStableOffset(
            consumer.position(partition) + Math.max(0, consumer.currentLag(partition).orElse(0)),
            arrivalNanos);
      }
      for (ConsumerRecord<byte[], byte[]> record : partitionRecords) {
        String keyText = new String(record.key(), StandardCharsets.UTF_8);
        int key = verifier.parseKey(keyText);
        Row row = Row.parseRow(record.value());
        if (key < 0 && listener.acceptUnnumberedRow(view, keyText, row)) {
          continue;
        }
        if (verifier.acceptTopicRow(key, row)) {
          listener.acceptRow(
              view,
              key,
              row,
              usesCommitTime ? commits.getCommitNanos(record.offset()) : arrivalNanos);
        }
      }
      lastRowOffsets.put(partition, partitionRecords.get(partitionRecords.size() - 1).offset());
    }
  }

  private KafkaConsumer<byte[], byte[]> createConsumer() {
    return ResultConsumers.createConsumer(kafka, "none", MAX_POLL_RECORDS);
  }
}
