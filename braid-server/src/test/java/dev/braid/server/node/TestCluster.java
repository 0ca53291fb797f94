package dev.braid.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import dev.braid.connectors.kafka.KafkaSettings;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.localkafka.LocalKafka;
import dev.braid.localkafka.PortRanges;
import dev.braid.server.security.SecuritySettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.awaitility.core.ThrowingRunnable;

/** Three coordinators and two workers in this JVM, on real sockets, with a Kafka broker. */
final class TestCluster implements AutoCloseable {
  final List<Node> coordinators = new ArrayList<>();
  final List<Node> workers = new ArrayList<>();
  final LocalKafka kafka;

  private final Path directory;

  /** The settings of the nodes that start from now on. */
  SecuritySettings security;

  List<KafkaSettings> kafkaSettings = List.of();

  TestCluster(Path directory) throws IOException {
    this(directory, LocalKafka.startCluster(directory.resolve("kafka"), 1));
  }

  TestCluster(Path directory, LocalKafka kafka) {
    this.directory = directory;
    this.kafka = kafka;
  }

  void startNodes() throws IOException {
    Files.createDirectory(directory.resolve("storage"));
    List<String> addresses = allocateAddresses(3);
    for (int index = 0; index < addresses.size(); index++) {
      coordinators.add(startCoordinator(index, addresses));
    }
    for (int index = 0; index < 2; index++) {
      workers.add(startWorker("worker-" + index, addresses));
    }
    waitUntilReady();
  }

  Node startWorker(String id, List<String> coordinatorAddresses) throws IOException {
    NodeOptions options = createOptions(id, ListenAddress.ofLoopback(0), coordinatorAddresses);
    return WorkerNode.start(new WorkerOptions(options, "rack-of-" + id, 2));
  }

  /** Restarts one node after another, and runs {@code check} when each is ready again. */
  void restartNodes(Runnable check) throws IOException {
    List<String> addresses = coordinators.stream().map(Node::getNodeAddress).toList();
    for (int index = 0; index < coordinators.size(); index++) {
      coordinators.get(index).close();
      coordinators.set(index, startCoordinator(index, addresses));
      waitUntilReady();
      check.run();
    }
    for (int index = 0; index < workers.size(); index++) {
      workers.get(index).close();
      workers.set(index, startWorker("worker-" + index, addresses));
      waitUntilReady();
      check.run();
    }
  }

  /** Stops all coordinators, and starts them again after {@code action}. */
  void restartCoordinators(Runnable action) throws IOException {
    List<String> addresses = coordinators.stream().map(Node::getNodeAddress).toList();
    coordinators.forEach(Node::close);
    action.run();
    for (int index = 0; index < coordinators.size(); index++) {
      coordinators.set(index, startCoordinator(index, addresses));
    }
    waitUntilReady();
  }

  List<Node> listNodes() {
    List<Node> nodes = new ArrayList<>(workers);
    nodes.addAll(coordinators);
    return nodes;
  }

  void produceRecords(String topic, int partition, List<String> values) {
    Map<String, Object> settings = Map.of("bootstrap.servers", kafka.getBootstrapServers());
    try (KafkaProducer<byte[], byte[]> producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (String value : values) {
        var unused =
            producer.send(new ProducerRecord<>(topic, partition, null, value.getBytes(UTF_8)));
      }
    }
  }

  static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(Duration.ofMinutes(1)).untilAsserted(assertion);
  }

  /** Returns distinct loopback addresses that were free during the call. */
  static List<String> allocateAddresses(int count) throws IOException {
    int firstPort = PortRanges.findFreeRange(count, Set.of());
    return IntStream.range(firstPort, firstPort + count)
        .mapToObj(port -> "127.0.0.1:" + port)
        .toList();
  }

  @Override
  public void close() throws IOException {
    listNodes().forEach(Node::close);
    kafka.close();
  }

  private Node startCoordinator(int index, List<String> addresses) throws IOException {
    ListenAddress address = ListenAddress.parse(addresses.get(index), null);
    return CoordinatorNode.start(
        createOptions("coordinator-" + index, address, addresses), CoordinatorSettings.DEFAULT);
  }

  private void waitUntilReady() {
    await().atMost(Duration.ofMinutes(1)).until(() -> listNodes().stream().allMatch(Node::isReady));
  }

  private NodeOptions createOptions(String id, ListenAddress address, List<String> coordinators) {
    return new NodeOptions(
        id,
        address,
        // Nodes treat a host name in an https:// URL differently from an IP address.
        security == null ? ListenAddress.ofLoopback(0) : new ListenAddress("localhost", 0, null),
        coordinators,
        directory.resolve("storage").toUri(),
        directory.resolve(id),
        null,
        security,
        kafkaSettings);
  }
}
