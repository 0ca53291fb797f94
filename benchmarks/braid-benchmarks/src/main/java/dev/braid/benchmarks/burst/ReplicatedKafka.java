package dev.braid.benchmarks.burst;

import dev.braid.benchmarks.cluster.CpuAllocation;
import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.TemporaryDirectory;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Brokers whose followers get one response in each replication round, with Kafka's default of 1 MiB
 * for a partition. That imitates busy brokers without using their CPU time.
 */
final class ReplicatedKafka implements Closeable {
  private final TemporaryDirectory directory;
  private final LocalKafka kafka;

  ReplicatedKafka(Path parentDirectory, int brokerCount, PrintWriter output) throws IOException {
    directory = new TemporaryDirectory(parentDirectory, output);
    kafka = LocalKafka.openCluster(directory.getPath(), brokerCount);
  }

  void startBrokers(Duration replicationRound) throws IOException {
    for (KafkaBroker broker : kafka.getBrokers()) {
      broker.start(
          Map.of(
              "replica.fetch.min.bytes", Integer.toString(10 << 20),
              "replica.fetch.wait.max.ms", Long.toString(replicationRound.toMillis())));
    }
    for (KafkaBroker broker : kafka.getBrokers()) {
      broker.waitUntilReady();
    }
  }

  String getAddress() {
    return kafka.getBootstrapServers();
  }

  /**
   * The topic has one replica, so that the replication rounds do not limit the load. It has none on
   * the last broker, so {@link #killLastBroker} affects only the sinks.
   */
  void createInputTopic(String topic, int partitionCount) throws InterruptedException {
    try (Admin admin =
        Admin.create(Map.of(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, getAddress()))) {
      Map<Integer, List<Integer>> replicas = new HashMap<>();
      for (int partition = 0; partition < partitionCount; partition++) {
        replicas.put(partition, List.of(partition % (kafka.getBrokers().size() - 1)));
      }
      NewTopic input = new NewTopic(topic, replicas).configs(Map.of("min.insync.replicas", "1"));
      admin.createTopics(List.of(input)).all().get();
    } catch (ExecutionException failure) {
      throw new CommandException("cannot create topic " + topic + ": " + failure, failure);
    }
  }

  void createResultTopic(String topic, int partitionCount, String compressionType)
      throws IOException {
    kafka.createTopic(
        topic,
        partitionCount,
        Map.of("cleanup.policy", "compact", "compression.type", compressionType));
  }

  void killLastBroker() throws IOException {
    kafka.getBrokers().get(kafka.getBrokers().size() - 1).kill();
  }

  Duration readCpuTime() throws IOException {
    Duration cpuTime = Duration.ZERO;
    for (KafkaBroker broker : kafka.getBrokers()) {
      cpuTime = cpuTime.plus(CpuAllocation.readCpuTime(broker.findPid().orElseThrow(), "a broker"));
    }
    return cpuTime;
  }

  void discardLogs() {
    directory.discardLogs();
  }

  @Override
  public void close() throws IOException {
    // An interrupt would end the wait for the brokers, which outlive this JVM.
    var unused = Thread.interrupted();
    for (KafkaBroker broker : kafka.getBrokers()) {
      broker.kill();
    }
    directory.close();
  }
}
