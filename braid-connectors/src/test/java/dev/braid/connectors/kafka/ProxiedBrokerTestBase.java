package dev.braid.connectors.kafka;

import dev.braid.base.memory.MemoryPool;
import dev.braid.core.connector.Connectors;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.localkafka.BrokerAddress;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives all tests of a subclass one broker, and each test a new worker that reads through a {@link
 * LinkProxy}. The fixture's clients reach the broker directly.
 */
abstract class ProxiedBrokerTestBase {
  @TempDir static Path directory;
  static KafkaFixture fixture;
  static LinkProxy proxy;
  static Map<String, String> brokerSettings;

  final MemoryPool fetchMemory = new MemoryPool(KafkaFixture.FETCH_BUDGET_BYTES);
  final KafkaConnectors worker = new KafkaConnectors(List.of(), fetchMemory);
  private final ExecutorService loop = Executors.newSingleThreadExecutor();
  final Connectors connectors = worker.createConnectors(loop);
  final ExecutorService threads = Executors.newCachedThreadPool();

  @BeforeAll
  static void startKafka() throws IOException {
    List<BrokerAddress> addresses = BrokerAddress.allocateLoopback(2);
    BrokerAddress direct = addresses.get(0);
    proxy = new LinkProxy(addresses.get(1).port());
    KafkaBroker broker = new KafkaBroker(directory, List.of(direct), 0);
    brokerSettings = createListenerSettings(direct, addresses.get(1), proxy);
    brokerSettings.put("max.request.partition.size.limit", "50");
    broker.start(brokerSettings);
    broker.waitUntilReady();
    fixture = new KafkaFixture(new LocalKafka(List.of(broker)));
  }

  /** Returns the settings of a further listener at {@code proxied}, which advertises the proxy. */
  static Map<String, String> createListenerSettings(
      BrokerAddress direct, BrokerAddress proxied, LinkProxy proxy) {
    String listeners =
        "PLAINTEXT://%s,CONTROLLER://%s:%d,PROXIED://"
            .formatted(direct.formatHostAndPort(), direct.host(), direct.controllerPort());
    return new HashMap<>(
        Map.of(
            "listeners",
            listeners + proxied.formatHostAndPort(),
            "advertised.listeners",
            listeners + proxy.getAddress(),
            "listener.security.protocol.map",
            "PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,PROXIED:PLAINTEXT"));
  }

  @AfterEach
  void stopWorker() {
    threads.shutdownNow();
    worker.close();
    loop.shutdownNow();
    proxy.resetLink();
  }

  @AfterAll
  static void stopKafka() throws IOException {
    fixture.close();
    proxy.close();
  }

  static JobTopology createProxiedJob(String topic) throws TopicException {
    SourcePlan source = new SourcePlan("events", proxy.getAddress(), topic, List.of(), false);
    return KafkaFixture.createJob(
        new JobPlan(source, List.of(), List.of()),
        fixture.createInputJob(topic).input(),
        List.of());
  }

  List<CheckedReader> openReaders(Backlog backlog) throws TopicException {
    JobTopology job = createProxiedJob(backlog.topic());
    return IntStream.range(0, backlog.partitionCount())
        .mapToObj(partition -> new CheckedReader(connectors.openInputPartition(job, partition), 0))
        .toList();
  }

  /** Compares the values of all partitions at once. */
  List<Future<?>> startReading(Backlog backlog, List<CheckedReader> readers) {
    List<Future<?>> results = new ArrayList<>();
    for (CheckedReader reader : readers) {
      int partition = results.size();
      results.add(
          threads.submit(
              () -> {
                backlog.assertAllValues(reader, partition);
                return null;
              }));
    }
    return results;
  }

  static void waitForAll(List<Future<?>> results) throws Exception {
    for (Future<?> result : results) {
      result.get();
    }
  }
}
