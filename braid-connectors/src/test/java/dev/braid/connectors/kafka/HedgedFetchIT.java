package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.retryUntilResult;
import static dev.braid.connectors.kafka.KafkaFixture.sendValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.InputPartition;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.localkafka.BrokerAddress;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three brokers, each of which the worker reaches through a proxy of its own. */
class HedgedFetchIT {
  private static final int BROKER_COUNT = 3;

  @TempDir Path directory;
  final List<LinkProxy> proxies = new ArrayList<>();
  KafkaFixture fixture;

  @BeforeEach
  void startKafka() throws IOException {
    List<BrokerAddress> addresses = BrokerAddress.allocateLoopback(2 * BROKER_COUNT);
    List<KafkaBroker> brokers = new ArrayList<>();
    for (int index = 0; index < BROKER_COUNT; index++) {
      BrokerAddress proxied = addresses.get(BROKER_COUNT + index);
      proxies.add(new LinkProxy(proxied.port()));
      brokers.add(
          new KafkaBroker(
              directory.resolve("broker-" + index), addresses.subList(0, BROKER_COUNT), index));
      brokers
          .get(index)
          .start(
              ProxiedBrokerTestBase.createListenerSettings(
                  addresses.get(index), proxied, proxies.get(index)));
    }
    fixture = new KafkaFixture(new LocalKafka(brokers));
    for (KafkaBroker broker : brokers) {
      broker.waitUntilReady();
    }
  }

  @AfterEach
  void stopKafka() throws IOException {
    fixture.close();
    for (LinkProxy proxy : proxies) {
      proxy.close();
    }
  }

  /** The leader's link would take five minutes for these records. */
  @Test
  void readsOnlyCommittedRecordsFromFollowersWhileTheLeadersLinkIsSlow() throws Exception {
    String topic = fixture.createTopic(1);
    List<String> expected = new ArrayList<>(generateValues("first", 10));
    fixture.produceValues(topic, expected);
    LinkProxy leaderLink = findLeaderLink(topic);

    try (CheckedReader reader = new CheckedReader(openProxiedPartition(topic), 0);
        KafkaProducer<String, String> producer = fixture.createTransactionalProducer()) {
      reader.readThrough(expected.size());
      leaderLink.setBytesPerSecond(50_000);
      long directBytes = leaderLink.getTransferredBytes();
      for (int index = 0; index < 30; index++) {
        List<String> values = generateValues(index + "x".repeat(1000), 500);
        producer.beginTransaction();
        sendValues(producer, topic, values);
        if (index % 3 == 0) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
          expected.addAll(values);
        }
      }
      long endOffset =
          retryUntilResult(fixture.openPartition(topic, 0)::requestOffsets).endOffset();

      assertThat(reader.readThrough(endOffset)).isEqualTo(expected);
      assertThat(leaderLink.getTransferredBytes() - directBytes).isLessThan(7_500_000);
    }
  }

  LinkProxy findLeaderLink(String topic) throws Exception {
    try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of())) {
      return proxies.get(producer.partitionsFor(topic).get(0).leader().id());
    }
  }

  InputPartition openProxiedPartition(String topic) throws TopicException {
    String servers = proxies.stream().map(LinkProxy::getAddress).collect(Collectors.joining(","));
    SourcePlan source = new SourcePlan("events", servers, topic, List.of(), false);
    return fixture.openPartition(
        KafkaFixture.createJob(
            new JobPlan(source, List.of(), List.of()),
            fixture.createInputJob(topic).input(),
            List.of()),
        0);
  }
}
