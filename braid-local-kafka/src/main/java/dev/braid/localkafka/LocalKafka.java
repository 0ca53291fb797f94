package dev.braid.localkafka;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;

/** A Kafka cluster on this machine's loopback interface. Its brokers run until it is closed. */
public final class LocalKafka implements AutoCloseable {
  private static final Duration TOPIC_TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern ADDRESS_LINE = Pattern.compile("(\\S+) ([0-9]{1,5}) ([0-9]{1,5})");

  private final List<KafkaBroker> brokers;

  /** Describes a cluster whose directories and addresses the caller has chosen. */
  public LocalKafka(List<KafkaBroker> brokers) {
    this.brokers = List.copyOf(brokers);
  }

  /** Opens the cluster in {@code directory}, starts its stopped brokers and waits for them. */
  public static LocalKafka startCluster(Path directory, int brokerCount) throws IOException {
    LocalKafka kafka = openCluster(directory, brokerCount);
    try {
      for (KafkaBroker broker : kafka.brokers) {
        broker.start();
      }
      for (KafkaBroker broker : kafka.brokers) {
        broker.waitUntilReady();
      }
    } catch (IOException failure) {
      kafka.close();
      throw failure;
    }
    return kafka;
  }

  /**
   * Opens the cluster in {@code directory} without starting it. The first use chooses its ports.
   */
  public static LocalKafka openCluster(Path directory, int brokerCount) throws IOException {
    if (brokerCount < 1) {
      throw new IllegalArgumentException(
          "brokerCount is " + brokerCount + ", but must be positive");
    }
    Path addressFile = Files.createDirectories(directory).resolve("addresses.txt");
    if (!Files.exists(addressFile)) {
      writeAddresses(addressFile, BrokerAddress.allocateLoopback(brokerCount));
    }
    List<BrokerAddress> addresses = readAddresses(addressFile);
    if (addresses.size() != brokerCount) {
      throw new IOException(
          "brokerCount is %d, but %s lists %d"
              .formatted(brokerCount, addressFile, addresses.size()));
    }
    return new LocalKafka(
        IntStream.range(0, brokerCount)
            .mapToObj(id -> new KafkaBroker(directory.resolve("broker-" + id), addresses, id))
            .toList());
  }

  /** Returns the brokers in the order of their node ids. */
  public List<KafkaBroker> getBrokers() {
    return brokers;
  }

  public String getBootstrapServers() {
    return brokers.stream()
        .map(broker -> broker.getAddress().formatHostAndPort())
        .collect(joining(","));
  }

  public void createTopic(String topic, int partitionCount) throws IOException {
    createTopic(topic, partitionCount, Map.of());
  }

  /** Creates {@code topic} unless it exists, and waits until its partitions have leaders. */
  public void createTopic(String topic, int partitionCount, Map<String, String> topicSettings)
      throws IOException {
    NewTopic newTopic =
        new NewTopic(topic, Optional.of(partitionCount), Optional.empty()).configs(topicSettings);
    Map<String, Object> adminSettings =
        Map.of(
            AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG,
            getBootstrapServers(),
            AdminClientConfig.RETRY_BACKOFF_MS_CONFIG,
            10);
    try (Admin admin = Admin.create(adminSettings)) {
      boolean created =
          waitForSuccess(admin.createTopics(List.of(newTopic)).all(), TopicExistsException.class);
      Map<TopicPartition, OffsetSpec> partitions =
          IntStream.range(0, created ? partitionCount : 1)
              .boxed()
              .collect(
                  toMap(index -> new TopicPartition(topic, index), index -> OffsetSpec.latest()));
      if (!Polling.waitUntil(
          () -> waitForSuccess(admin.listOffsets(partitions).all(), RetriableException.class),
          TOPIC_TIMEOUT)) {
        throw new IOException(
            "Topic '%s' had no leaders within %d s".formatted(topic, TOPIC_TIMEOUT.toSeconds()));
      }
    } catch (CompletionException failure) {
      throw new IOException(
          "Cannot create topic '" + topic + "': " + failure.getMessage(), failure);
    }
  }

  /** Stops the brokers. */
  @Override
  public void close() throws IOException {
    int runningCount = 0;
    for (KafkaBroker broker : brokers) {
      runningCount += broker.findPid().isPresent() ? 1 : 0;
    }
    for (KafkaBroker broker : brokers) {
      boolean isRunning = broker.findPid().isPresent();
      // An orderly shutdown needs the controller, and so a majority of the brokers.
      if (runningCount > brokers.size() / 2) {
        broker.stop();
      } else {
        broker.kill();
      }
      runningCount -= isRunning ? 1 : 0;
    }
  }

  /** Returns false if {@code future} failed with {@code toleratedFailure}. */
  private static boolean waitForSuccess(
      KafkaFuture<?> future, Class<? extends Exception> toleratedFailure) {
    try {
      future.toCompletionStage().toCompletableFuture().join();
      return true;
    } catch (CompletionException failure) {
      if (toleratedFailure.isInstance(failure.getCause())) {
        return false;
      }
      throw failure;
    }
  }

  private static void writeAddresses(Path file, List<BrokerAddress> addresses) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(
        temporaryFile,
        addresses.stream()
            .map(address -> address.host() + " " + address.port() + " " + address.controllerPort())
            .toList());
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private static List<BrokerAddress> readAddresses(Path file) throws IOException {
    List<BrokerAddress> addresses = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      Matcher fields = ADDRESS_LINE.matcher(line);
      if (!fields.matches()) {
        throw new IOException(
            "%s has the line '%s', expected 'HOST PORT CONTROLLER_PORT'".formatted(file, line));
      }
      addresses.add(
          new BrokerAddress(
              fields.group(1),
              Integer.parseInt(fields.group(2)),
              Integer.parseInt(fields.group(3))));
    }
    return addresses;
  }
}
