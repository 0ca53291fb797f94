package dev.braid.connectors.kafka;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.topic.TopicMetadata;
import dev.braid.connectors.kafka.topic.TopicReference;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.SinkPlan;
import dev.braid.localkafka.BrokerAddress;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Brokers that have left the cluster, and whose addresses no longer answer. */
class DepartedBrokerIT {
  @TempDir Path directory;
  private final ClientThread thread = ClientThread.startThread(Map.of());
  private final List<AutoCloseable> resources = new ArrayList<>(List.of(thread));

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void forgetsABrokerThatHasLeft() throws Exception {
    List<BrokerAddress> addresses = BrokerAddress.allocateLoopback(2);
    try (KafkaFixture fixture =
        new KafkaFixture(new LocalKafka(List.of(startBroker(addresses, 0))))) {
      TopicMetadata metadata = createTopic(fixture, fixture.kafka.getBootstrapServers());
      KafkaBroker departing = startBroker(addresses, 1);
      KafkaFixture.waitUntil(() -> listQueriedPorts(metadata).size() == 2);

      departing.stop();
      KafkaFixture.waitUntil(() -> fixture.admin.describeCluster().nodes().get().size() == 1);

      assertThat(listQueriedPorts(metadata)).containsExactly(addresses.get(0).port());
    }
  }

  @Test
  void everyQuerySucceedsAlthoughMostBootstrapServersAreSilent() throws Exception {
    try (KafkaFixture fixture = new KafkaFixture(LocalKafka.startCluster(directory, 1))) {
      List<String> servers = new ArrayList<>(List.of(fixture.kafka.getBootstrapServers()));
      for (int index = 0; index < 9; index++) {
        ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        resources.add(silent);
        servers.add(silent.getInetAddress().getHostAddress() + ":" + silent.getLocalPort());
      }

      for (int index = 0; index < 5; index++) {
        TopicMetadata metadata = createTopic(fixture, String.join(",", servers));

        assertThat(listQueriedPorts(metadata))
            .startsWith(fixture.kafka.getBrokers().get(0).getAddress().port());
      }
    }
  }

  @Test
  void reservationHoldsWhileItsTransactionLogPartitionHasNoLeader() throws Exception {
    List<BrokerAddress> addresses = BrokerAddress.allocateLoopback(2);
    try (KafkaFixture fixture =
        new KafkaFixture(new LocalKafka(List.of(startBroker(addresses, 0))))) {
      KafkaBroker departing = startBroker(addresses, 1);
      KafkaFixture.waitUntil(() -> fixture.admin.describeCluster().nodes().get().size() == 2);
      NewTopic log =
          new NewTopic("__transaction_state", Map.of(0, List.of(1), 1, List.of(1)))
              .configs(Map.of("min.insync.replicas", "1"));
      NewTopic results = new NewTopic("results", Map.of(0, List.of(0)));
      fixture.admin.createTopics(List.of(log, results)).all().get();
      SinkPlan sink = fixture.createSinkPlan("results");
      ResultTopic topic = fixture.prepareResultTopic("results", 1, 1);
      // A reservation of an earlier release has no marker.
      fixture.admin.fenceProducers(List.of("braid-reservation-" + topic.topicId())).all().get();

      departing.stop();
      KafkaFixture.waitUntil(() -> fixture.admin.describeCluster().nodes().get().size() == 1);

      assertThatThrownBy(() -> fixture.administrator.tryReserveResultTopic(sink, topic, 1))
          .isInstanceOfSatisfying(
              TopicException.class, failure -> assertThat(failure.isTransient()).isTrue());
    }
  }

  /** Only the first broker is a controller, so that the others can leave. */
  private KafkaBroker startBroker(List<BrokerAddress> addresses, int id) throws IOException {
    BrokerAddress controller = addresses.get(0);
    Map<String, String> settings = new HashMap<>();
    settings.put(
        "controller.quorum.voters", "0@" + controller.host() + ":" + controller.controllerPort());
    settings.put("default.replication.factor", "1");
    if (id > 0) {
      String listener = "PLAINTEXT://" + addresses.get(id).formatHostAndPort();
      settings.putAll(
          Map.of(
              "process.roles", "broker", "listeners", listener, "advertised.listeners", listener));
    }
    KafkaBroker broker = new KafkaBroker(directory.resolve("broker-" + id), addresses, id);
    resources.add(broker::kill);
    broker.start(settings);
    broker.waitUntilReady();
    return broker;
  }

  private TopicMetadata createTopic(KafkaFixture fixture, String bootstrapServers)
      throws Exception {
    String topic = fixture.createTopic(1);
    Uuid id = Uuid.fromString(fixture.createInputJob(topic).input().topicId());
    return new TopicMetadata(thread, new TopicReference(bootstrapServers, topic, id));
  }

  /** Refreshes the metadata in one attempt, and returns the ports that the next query goes to. */
  private List<Integer> listQueriedPorts(TopicMetadata metadata) throws Exception {
    thread.execute(metadata::invalidateLeaders);
    runOperation(metadata::refreshLeadersAndSettings);
    List<Integer> ports = new ArrayList<>();
    runOperation(
        () ->
            metadata.queryBrokers(
                broker -> CompletableFuture.completedFuture(ports.add(broker.port()))));
    return ports;
  }

  private <T> void runOperation(Supplier<CompletableFuture<T>> operation) throws Exception {
    thread.submitOperation(operation).get(KafkaFixture.TIMEOUT.toSeconds(), SECONDS);
  }
}
