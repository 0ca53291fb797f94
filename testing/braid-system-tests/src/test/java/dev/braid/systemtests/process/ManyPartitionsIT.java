package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An uncompressed backlog in so many partitions that 2 MB of each exceed the worker's heap. */
class ManyPartitionsIT {
  private static final int PARTITION_COUNT = 150;
  private static final int EVENTS_PER_PARTITION = 2500;
  private static final String PADDING = "x".repeat(1000);

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 1 --coordinators 1 --worker-memory 256m --worker-threads 2 --partitions "
              + PARTITION_COUNT);

  @Test
  void everyEventIsCountedAndNoWorkerExits() {
    String kafka = CLUSTER.readManifest().kafka();
    produceBacklog(kafka);

    new MainJob(CLUSTER).submitJob();

    Polling.waitUntilAsserted(
        () ->
            assertThat(new Topics(kafka).readLastValues("seller-counters").values())
                .hasSize(PARTITION_COUNT)
                .allMatch(row -> row.contains("\"clicks\":" + EVENTS_PER_PARTITION + ",")));
    assertThat(CLUSTER.openWorkerClients()).hasSize(1);
  }

  /** Writes batches of 1 MB, which a fetch cannot split. Each partition has its own seller. */
  private static void produceBacklog(String kafka) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", kafka, "batch.size", 1_000_000, "linger.ms", 100);
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        String event =
            "{\"type\":\"click\",\"seller_id\":\"s%d\",\"item_id\":\"i\",\"note\":\"%s\"}"
                .formatted(partition, PADDING);
        for (int index = 0; index < EVENTS_PER_PARTITION; index++) {
          var unused = producer.send(new ProducerRecord<>("events", partition, null, event));
        }
      }
    }
  }
}
