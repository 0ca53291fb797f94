package dev.braid.cli.load;

import dev.braid.cli.CommandException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Writes events to a topic with an idempotent producer and {@code acks=all}. */
public final class KafkaEventWriter implements EventWriter {
  /** How events are assigned to partitions. */
  public enum Partitioning {
    /** No record key. Event {@code index} goes to partition {@code index % partitionCount}. */
    ROUND_ROBIN,
    /** The record key is {@code seller_id}, and Kafka's default partitioner applies. */
    SELLER,
    /** No record key. Every event goes to partition 0. */
    FIRST_PARTITION,
    /**
     * No record key. The events of one call share a partition and a batch, which LZ4 compresses.
     * That keeps the brokers' work low with many partitions and producers.
     */
    COMPRESSED_RANGES
  }

  private static final int BATCH_BYTES = 256 << 10;
  private static final int LOW_RATE_BATCH_BYTES = 4 << 10;
  private static final int LINGER_MILLIS = 5;
  private static final int SYSTEM_BUFFER_SIZE = -1;
  private static final int MAX_BLOCK_MILLIS = 30_000;

  private final KafkaProducer<byte[], byte[]> producer;
  private final String topic;
  private final Partitioning partitioning;
  private final int partitionCount;
  private final EventEncoder encoder;
  private final Callback failureRecorder = (metadata, exception) -> recordFailure(exception);
  private volatile @Nullable Exception failure;

  public KafkaEventWriter(
      String bootstrapServers, String topic, Partitioning partitioning, EventEncoder encoder) {
    this(bootstrapServers, topic, partitioning, encoder, BATCH_BYTES);
  }

  private KafkaEventWriter(
      String bootstrapServers,
      String topic,
      Partitioning partitioning,
      EventEncoder encoder,
      int batchBytes) {
    this.encoder = encoder;
    this.topic = topic;
    this.partitioning = partitioning;
    producer =
        createProducer(
            bootstrapServers, partitioning == Partitioning.COMPRESSED_RANGES, batchBytes);
    try {
      partitionCount = producer.partitionsFor(topic).size();
    } catch (KafkaException exception) {
      producer.close(Duration.ZERO);
      throw new CommandException(
          "Cannot find the topic %s at %s: %s"
              .formatted(topic, bootstrapServers, exception.getMessage()),
          exception);
    }
  }

  /**
   * Opens a round-robin writer for a few events a second in each of many partitions. Each open
   * batch reserves its full size, so with large ones a slow broker would block all partitions.
   */
  public static KafkaEventWriter openLowRateWriter(
      String bootstrapServers, String topic, EventEncoder encoder) {
    return new KafkaEventWriter(
        bootstrapServers, topic, Partitioning.ROUND_ROBIN, encoder, LOW_RATE_BATCH_BYTES);
  }

  /** Returns one writer for every four cores, from 1 to 4. Each keeps up to two cores busy. */
  public static int getDefaultWriterCount() {
    return Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 4));
  }

  public static List<KafkaEventWriter> openWriters(
      String bootstrapServers, String topic, Partitioning partitioning, int writerCount) {
    return Stream.generate(
            () -> new KafkaEventWriter(bootstrapServers, topic, partitioning, EventEncoder.DEFAULT))
        .limit(writerCount)
        .toList();
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  @Override
  public void writeEvents(long firstIndex, List<Event> events) throws IOException {
    throwIfFailed();
    long index = firstIndex;
    for (Event event : events) {
      byte[] value = encoder.encodeEvent(event);
      ProducerRecord<byte[], byte[]> record =
          switch (partitioning) {
            case ROUND_ROBIN ->
                new ProducerRecord<>(topic, (int) (index % partitionCount), null, value);
            case SELLER -> new ProducerRecord<>(topic, encodeSellerKey(event), value);
            case COMPRESSED_RANGES ->
                new ProducerRecord<>(
                    topic, Math.floorMod(events.get(0).id(), partitionCount), null, value);
            case FIRST_PARTITION -> new ProducerRecord<>(topic, 0, null, value);
          };
      var unused = producer.send(record, failureRecorder);
      index++;
    }
  }

  /** Writes one event to {@code partition}, and runs {@code onAcknowledged} on another thread. */
  public void writeEvent(Event event, int partition, Runnable onAcknowledged) throws IOException {
    throwIfFailed();
    var unused =
        producer.send(
            new ProducerRecord<>(topic, partition, null, encoder.encodeEvent(event)),
            (metadata, exception) -> {
              recordFailure(exception);
              if (exception == null) {
                onAcknowledged.run();
              }
            });
  }

  @Override
  public void close() throws IOException {
    producer.close();
    throwIfFailed();
  }

  private void recordFailure(@Nullable Exception exception) {
    if (exception != null && failure == null) {
      failure = exception;
    }
  }

  private void throwIfFailed() throws IOException {
    Exception cause = failure;
    if (cause != null) {
      throw new IOException(
          "Kafka did not acknowledge an event for the topic " + topic + ": " + cause.getMessage(),
          cause);
    }
  }

  private static byte[] encodeSellerKey(Event event) {
    return (Event.SELLER_PREFIX + event.seller()).getBytes(StandardCharsets.UTF_8);
  }

  private static KafkaProducer<byte[], byte[]> createProducer(
      String bootstrapServers, boolean isCompressed, int batchBytes) {
    Map<String, Object> configuration =
        Map.of(
            ProducerConfig.BOOTSTRAP_SERVERS_CONFIG,
            bootstrapServers,
            ProducerConfig.ACKS_CONFIG,
            "all",
            ProducerConfig.COMPRESSION_TYPE_CONFIG,
            isCompressed ? "lz4" : "none",
            ProducerConfig.SEND_BUFFER_CONFIG,
            SYSTEM_BUFFER_SIZE,
            ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG,
            true,
            ProducerConfig.BATCH_SIZE_CONFIG,
            batchBytes,
            ProducerConfig.LINGER_MS_CONFIG,
            LINGER_MILLIS,
            ProducerConfig.MAX_BLOCK_MS_CONFIG,
            MAX_BLOCK_MILLIS,
            ProducerConfig.ENABLE_METRICS_PUSH_CONFIG,
            false);
    return new KafkaProducer<>(configuration, new ByteArraySerializer(), new ByteArraySerializer());
  }
}
