package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThatNoException;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Writes and reads text records with Kafka's stock clients. */
record Topics(String kafka) {
  void createTopic(String topic, int partitionCount)
      throws ExecutionException, InterruptedException {
    createTopic(topic, partitionCount, Map.of());
  }

  void createTopic(String topic, int partitionCount, Map<String, String> settings)
      throws ExecutionException, InterruptedException {
    NewTopic newTopic = new NewTopic(topic, partitionCount, (short) 1).configs(settings);
    runRequest(admin -> admin.createTopics(List.of(newTopic)).all());
    // A producer never recovers if a new leader refuses its first batch and accepts the second.
    Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
    for (int index = 0; index < partitionCount; index++) {
      partitions.put(new TopicPartition(topic, index), OffsetSpec.latest());
    }
    Polling.waitUntilAsserted(
        () ->
            assertThatNoException()
                .isThrownBy(() -> runRequest(admin -> admin.listOffsets(partitions).all())));
  }

  void deleteTopic(String topic) throws ExecutionException, InterruptedException {
    runRequest(admin -> admin.deleteTopics(List.of(topic)).all());
  }

  void setPartitionCount(String topic, int partitionCount)
      throws ExecutionException, InterruptedException {
    runRequest(
        admin ->
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitionCount))).all());
  }

  String readTopicSetting(String topic, String name)
      throws ExecutionException, InterruptedException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka))) {
      return admin.describeConfigs(List.of(resource)).all().get().get(resource).get(name).value();
    }
  }

  void setTopicSetting(String topic, String name, String value)
      throws ExecutionException, InterruptedException {
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    runRequest(
        admin ->
            admin
                .incrementalAlterConfigs(
                    Map.of(new ConfigResource(ConfigResource.Type.TOPIC, topic), List.of(change)))
                .all());
  }

  /** Sends one value of any size that compresses to less than the topic's limit. */
  void sendCompressedValue(String topic, String value)
      throws ExecutionException, InterruptedException {
    sendCompressedValues(topic, 1, 1, index -> value);
  }

  /** Sends each value to the partition after the previous one's, and waits for all. */
  void sendBinaryValues(String topic, int partitionCount, List<byte[]> values)
      throws ExecutionException, InterruptedException {
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka),
            new ByteArraySerializer(),
            new ByteArraySerializer())) {
      List<Future<RecordMetadata>> results = new ArrayList<>();
      for (byte[] value : values) {
        results.add(
            producer.send(
                new ProducerRecord<>(topic, results.size() % partitionCount, null, value)));
      }
      for (Future<RecordMetadata> result : results) {
        result.get();
      }
    }
  }

  /** Returns the offsets of {@code values} once they are acknowledged. */
  long[] sendValues(String topic, int partition, List<String> values)
      throws ExecutionException, InterruptedException {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka), new StringSerializer(), new StringSerializer())) {
      List<Future<RecordMetadata>> results =
          values.stream()
              .map(value -> producer.send(new ProducerRecord<>(topic, partition, null, value)))
              .toList();
      long[] offsets = new long[values.size()];
      for (int index = 0; index < offsets.length; index++) {
        offsets[index] = results.get(index).get().offset();
      }
      return offsets;
    }
  }

  /** Sends one record for each key, and returns once all are acknowledged. */
  void sendRecords(String topic, List<String> keys, Function<String, String> values)
      throws ExecutionException, InterruptedException {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka), new StringSerializer(), new StringSerializer())) {
      for (Future<RecordMetadata> result :
          keys.stream()
              .map(key -> producer.send(new ProducerRecord<>(topic, key, values.apply(key))))
              .toList()) {
        result.get();
      }
    }
  }

  /** Returns the end offset of the topic's first partition. */
  long readEndOffset(String topic) {
    TopicPartition partition = new TopicPartition(topic, 0);
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", kafka),
            new StringDeserializer(),
            new StringDeserializer())) {
      return consumer.endOffsets(List.of(partition)).get(partition);
    }
  }

  /** Sends the values to the partitions in turn, without holding all of them in memory. */
  void sendCompressedValues(
      String topic, int partitionCount, int valueCount, IntFunction<String> values)
      throws ExecutionException, InterruptedException {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                kafka,
                "compression.type",
                "zstd",
                "batch.size",
                500_000,
                "max.request.size",
                64 << 20,
                "buffer.memory",
                64 << 20),
            new StringSerializer(),
            new StringSerializer())) {
      List<Future<RecordMetadata>> results = new ArrayList<>();
      for (int index = 0; index < valueCount; index++) {
        results.add(
            producer.send(
                new ProducerRecord<>(topic, index % partitionCount, null, values.apply(index))));
      }
      for (Future<RecordMetadata> result : results) {
        result.get();
      }
    }
  }

  void commitGroupOffset(String group, TopicPartition partition, long offset)
      throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka))) {
      admin
          .alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(offset)))
          .all()
          .get();
    }
  }

  /** Returns a consumer group's committed offsets by partition. */
  Map<Integer, Long> readGroupOffsets(String group)
      throws ExecutionException, InterruptedException {
    Map<Integer, Long> offsets = new HashMap<>();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka))) {
      admin
          .listConsumerGroupOffsets(group)
          .partitionsToOffsetAndMetadata()
          .get()
          .forEach(
              (partition, committed) -> offsets.put(partition.partition(), committed.offset()));
    }
    return offsets;
  }

  /**
   * Deletes each partition's records below its offset in {@code endOffsets}, as retention would.
   */
  void deleteRecords(String topic, Map<Integer, Long> endOffsets)
      throws ExecutionException, InterruptedException {
    Map<TopicPartition, RecordsToDelete> ranges = new HashMap<>();
    endOffsets.forEach(
        (partition, offset) ->
            ranges.put(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(offset)));
    runRequest(admin -> admin.deleteRecords(ranges).all());
  }

  /** Returns each key's last committed value. */
  Map<String, String> readLastValues(String topic) {
    Map<String, String> values = new HashMap<>();
    readRecords(topic).forEach(record -> values.put(record.key(), record.value()));
    return values;
  }

  /** Returns all committed records, in offset order within each partition. */
  List<ConsumerRecord<String, String>> readRecords(String topic) {
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    visitRecords(topic, records::add);
    return records;
  }

  void visitRecords(String topic, Consumer<ConsumerRecord<String, String>> visitor) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            kafka,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList();
      consumer.assign(partitions);
      for (Map.Entry<TopicPartition, Long> end : consumer.endOffsets(partitions).entrySet()) {
        while (consumer.position(end.getKey()) < end.getValue()) {
          consumer.poll(Duration.ofMillis(100)).forEach(visitor);
        }
      }
    }
  }

  private void runRequest(Function<Admin, Future<?>> request)
      throws ExecutionException, InterruptedException {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka))) {
      request.apply(admin).get();
    }
  }
}
