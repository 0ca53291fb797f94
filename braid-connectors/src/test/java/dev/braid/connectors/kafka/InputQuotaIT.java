package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.Backlog.produceBacklog;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.sendValues;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Input under the broker's quotas for the client id {@code braid}. */
class InputQuotaIT extends ProxiedBrokerTestBase {
  private static final ClientQuotaEntity CLIENT =
      new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "braid"));

  @AfterEach
  void removeQuotas() throws Exception {
    setQuota("producer_byte_rate", null);
    setQuota("consumer_byte_rate", null);
  }

  /** The write earns a throttle of over ten minutes, which outlasts the test's timeout. */
  @Test
  void throttledWriteDelaysNeitherRecordsNorOffsets() throws Exception {
    String topic = fixture.createTopic(1);
    InputPartition input = fixture.openPartition(topic, 0);
    JobTopology resultJob = fixture.createResultJob(fixture.createTopic(1), 1, 1);
    InputPartition results = fixture.openPartition(resultJob, 0);
    ResultWriter writer = fixture.openWriter(resultJob, 0);
    long startOffset = KafkaFixture.<long[]>retryUntilResult(writer::initialize)[0];
    setQuota("producer_byte_rate", 100.0);
    List<String> rows = new Random(3).longs(10_000).mapToObj(Long::toString).toList();

    try (CheckedReader reader = new CheckedReader(input, 0);
        KafkaProducer<String, String> producer = fixture.createProducer(Map.of())) {
      Future<?> unused = threads.submit(() -> KafkaFixture.commitValues(writer, 0, rows));
      KafkaFixture.waitUntil(
          () -> waitForResult(results::requestOffsets).endOffset() > startOffset);

      for (int count = 1; count <= 20; count++) {
        sendValues(producer, topic, List.of("event"));
        assertThat(reader.readThrough(count)).hasSize(count);
        assertThat(waitForResult(input::requestOffsets).endOffset()).isEqualTo(count);
      }
    } finally {
      writer.close();
    }
  }

  @Test
  void throttledBacklogCompletesBesideALiveReader() throws Exception {
    Backlog backlog = produceBacklog(fixture, 16, 1200, Map.of());
    Backlog live = produceBacklog(fixture, 1, 0, Map.of());
    setQuota("consumer_byte_rate", 1_000_000.0);
    CheckedReader liveReader = openReaders(live).get(0);
    List<String> values = generateValues("x".repeat(1000), 2);

    try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of())) {
      List<Future<?>> results = startReading(backlog, openReaders(backlog));
      int sentCount = 0;
      while (!results.stream().allMatch(Future::isDone)) {
        sendValues(producer, live.topic(), values);
        sentCount += values.size();
        assertThat(liveReader.readThrough(sentCount)).hasSize(sentCount);
      }
      waitForAll(results);
    }
  }

  /** Removes the quota if {@code bytesPerSecond} is null. */
  private static void setQuota(String name, Double bytesPerSecond) throws Exception {
    ClientQuotaAlteration.Op change = new ClientQuotaAlteration.Op(name, bytesPerSecond);
    fixture
        .admin
        .alterClientQuotas(List.of(new ClientQuotaAlteration(CLIENT, List.of(change))))
        .all()
        .get();
    KafkaFixture.waitUntil(
        () -> {
          Map<String, Double> quotas =
              fixture
                  .admin
                  .describeClientQuotas(ClientQuotaFilter.all())
                  .entities()
                  .get()
                  .getOrDefault(CLIENT, Map.of());
          return Objects.equals(quotas.get(name), bytesPerSecond);
        });
  }
}
