package dev.braid.benchmarks.cluster;

import dev.braid.cli.CommandException;
import dev.braid.cli.cluster.TemporaryDirectory;
import dev.braid.cli.pollenfeed.JobInstance;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.localkafka.BrokerAddress;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import java.io.Closeable;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.TopicConfig;

/** A fresh broker with the input topic, on the cores that no engine uses. */
public final class BenchmarkBroker implements Closeable {
  /** These help Kafka Streams, and do not affect the other engines. */
  private static final Map<String, String> SETTINGS =
      Map.of(
          // All instances join the first generation of their group.
          "group.initial.rebalance.delay.ms", "1500",
          "group.min.session.timeout.ms", "500",
          // The open transaction of a failed instance blocks readers until it is aborted.
          "transaction.abort.timed.out.transaction.cleanup.interval.ms", "250");

  private static final int COMPRESSION_RATIO = 6;

  private final TemporaryDirectory directory;
  private final KafkaBroker broker;
  private final LocalKafka kafka;
  private long pid;

  private BenchmarkBroker(TemporaryDirectory directory) throws IOException {
    this.directory = directory;
    broker = new KafkaBroker(directory.getPath(), BrokerAddress.allocateLoopback(1), 0);
    kafka = new LocalKafka(List.of(broker));
  }

  /** Starts a broker, unless the disk is smaller than {@code neededBytes}. */
  public static BenchmarkBroker startBroker(
      ClusterOptions options, long neededBytes, PrintWriter output)
      throws IOException, InterruptedException {
    return startBroker(options, neededBytes, SETTINGS, output);
  }

  /** Starts a broker that stores every topic with zstd, which its readers then decompress. */
  public static BenchmarkBroker startCompressingBroker(
      ClusterOptions options, long uncompressedBytes, PrintWriter output)
      throws IOException, InterruptedException {
    Map<String, String> settings = new HashMap<>(SETTINGS);
    settings.put("compression.type", "zstd");
    return startBroker(options, uncompressedBytes / COMPRESSION_RATIO, settings, output);
  }

  private static BenchmarkBroker startBroker(
      ClusterOptions options, long neededBytes, Map<String, String> settings, PrintWriter output)
      throws IOException, InterruptedException {
    options.checkFreeSpace(neededBytes);
    options.cores().pinProcessToOtherCores(ProcessHandle.current().pid());
    BenchmarkBroker started =
        new BenchmarkBroker(new TemporaryDirectory(options.parentDirectory(), output));
    try {
      started.broker.start(settings);
      started.broker.waitUntilReady();
      started.pid = started.broker.findPid().orElseThrow();
      started.kafka.createTopic(PollenfeedJob.INPUT_TOPIC, options.settings().partitionCount());
      return started;
    } catch (IOException | RuntimeException e) {
      started.close();
      throw e;
    }
  }

  public String getAddress() {
    return kafka.getBootstrapServers();
  }

  public Duration readCpuTime() {
    return CpuAllocation.readCpuTime(pid, "the broker");
  }

  /** Creates a topic as Braid creates its result topics. */
  public void createResultTopic(String topic, int partitionCount) throws IOException {
    kafka.createTopic(
        topic,
        partitionCount,
        Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT));
  }

  /** Deletes the result topics of a stopped job, and the internal ones of Kafka Streams. */
  public void deleteTopics(JobInstance job) throws InterruptedException {
    try (Admin admin =
        Admin.create(Map.of(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, getAddress()))) {
      List<String> topics =
          admin.listTopics().names().get().stream()
              .filter(topic -> topic.startsWith(job.topicPrefix()))
              .toList();
      admin.deleteTopics(topics).all().get();
    } catch (ExecutionException e) {
      throw new CommandException("cannot delete the topics of " + job.name() + ": " + e, e);
    }
  }

  public void discardLogs() {
    directory.discardLogs();
  }

  @Override
  public void close() throws IOException {
    // An interrupt would end the wait for the broker, which outlives this JVM.
    var unused = Thread.interrupted();
    broker.kill();
    directory.close();
  }
}
