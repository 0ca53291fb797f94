package dev.braid.benchmarks.scale;

import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.load.EventEncoder;
import dev.braid.cli.load.KafkaEventWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TopicExistsException;
import picocli.CommandLine.Option;

/** The input topic. */
final class InputOptions {
  private static final Duration BROKER_TIMEOUT = Duration.ofMinutes(3);

  @Option(
      names = "--kafka",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The brokers.")
  String kafka = "";

  @Option(
      names = "--topic",
      required = true,
      description = "The input topic, which is created if it is missing.")
  String topic = "";

  @Option(names = "--partitions", required = true, description = "Its number of partitions.")
  int partitionCount;

  Admin createAdmin() {
    return Admin.create(Map.of(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, kafka));
  }

  /**
   * Waits for all brokers first, since a new topic gets partitions only on those that have joined.
   */
  void createMissingTopic() throws InterruptedException, ExecutionException {
    try (Admin admin = createAdmin()) {
      if (admin.listTopics().names().get().contains(topic)) {
        return;
      }
      Deadline deadline = new Deadline(BROKER_TIMEOUT);
      while (admin.describeCluster().nodes().get().size() < kafka.split(",", -1).length) {
        if (!deadline.waitForRetry()) {
          throw new CommandException(
              "not all brokers of --kafka have joined after " + BROKER_TIMEOUT);
        }
      }
      NewTopic input = new NewTopic(topic, Optional.of(partitionCount), Optional.empty());
      admin.createTopics(List.of(input)).all().get();
    } catch (ExecutionException failure) {
      if (!(failure.getCause() instanceof TopicExistsException)) {
        throw failure;
      }
    }
  }

  /** Returns a line of CSV with each partition's index and its leader's host. */
  List<String> listLeaders() throws InterruptedException, ExecutionException {
    try (Admin admin = createAdmin()) {
      return admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
          .flatMap(description -> description.partitions().stream())
          .map(
              info ->
                  info.partition()
                      + ","
                      + (info.leader() == null ? "" : info.leader().host())
                      + "\n")
          .toList();
    }
  }

  KafkaEventWriter openProbeWriter() {
    return KafkaEventWriter.openLowRateWriter(kafka, topic, EventEncoder.DEFAULT);
  }
}
