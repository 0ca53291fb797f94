package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.CommandException;
import dev.braid.cli.Json;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.pollenfeed.JobInstance;
import dev.braid.cli.pollenfeed.ResultConsumers;
import dev.braid.cli.pollenfeed.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Times the probes in a result topic. It parses no other rows than those of tracked keys, which
 * later reads over HTTP must cover. A run reads only a sample of the partitions, because a reader
 * that lags would count as staleness.
 */
final class TopicProbeReader implements Runnable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_POLL_RECORDS = 5000;

  private final UniqueProbes probes;
  private final Channel channel;
  private final RowChecker checker;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final BitSet pendingProbes = new BitSet();

  /** Prepares to read the first {@code partitionLimit} partitions. */
  TopicProbeReader(
      UniqueProbes probes,
      Channel channel,
      RowChecker checker,
      String kafka,
      String jobName,
      int partitionLimit) {
    this.probes = probes;
    this.channel = channel;
    this.checker = checker;
    String topic = JobInstance.ofName(jobName).getTopic(channel.view);
    consumer = ResultConsumers.createConsumer(kafka, "earliest", MAX_POLL_RECORDS);
    int partitionCount = consumer.partitionsFor(topic).size();
    if (partitionCount == 0) {
      consumer.close();
      throw new CommandException("the topic " + topic + " does not exist: submit the job first");
    }
    consumer.assign(
        IntStream.range(0, Math.min(partitionCount, partitionLimit))
            .mapToObj(partition -> new TopicPartition(topic, partition))
            .toList());
    IntStream.range(0, probes.size())
        .filter(probe -> probes.hashKey(probe, channel.view) % partitionCount < partitionLimit)
        .forEach(pendingProbes::set);
  }

  private static Row parseRow(byte[] json) {
    try {
      return Row.ofResult(new KeyResult(Json.MAPPER.nullNode(), "ok", Json.MAPPER.readTree(json)));
    } catch (IOException malformed) {
      throw new UncheckedIOException(malformed);
    }
  }

  /** Returns once all probes of its partitions have arrived. */
  @Override
  public void run() {
    try (consumer) {
      while (!pendingProbes.isEmpty()) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
        long nowMillis = System.currentTimeMillis();
        for (ConsumerRecord<byte[], byte[]> record : records) {
          String key = new String(record.key(), StandardCharsets.UTF_8);
          if (SeededRows.isSeededKey(key)) {
            continue;
          }
          int number = Integer.parseInt(key, key.indexOf('-') + 1, key.length(), 10);
          int probe = probes.findProbe(channel.view, number);
          if (probe >= 0) {
            probes.recordArrival(probe, channel, nowMillis);
            pendingProbes.clear(probe);
          } else if (checker.isTracked(number)) {
            checker.checkTopicRow(number, parseRow(record.value()));
          }
        }
      }
    }
  }
}
