package dev.braid.cli.cluster;

import dev.braid.localkafka.BrokerAddress;
import dev.braid.localkafka.KafkaBroker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.errors.TopicExistsException;

/** The cluster's own Kafka broker. It is ready once it has the input topic. */
final class BrokerProcess implements NodeProcess {
  private static final String INPUT_TOPIC = "events";

  private final NodeLayout layout;
  private final KafkaBroker broker;
  private final int partitionCount;

  BrokerProcess(ClusterDirectory directory, NodeLayout layout, int partitionCount) {
    this.layout = layout;
    this.partitionCount = partitionCount;
    BrokerAddress address =
        new BrokerAddress(LoopbackPorts.HOST, layout.clientPort(), layout.peerPort());
    broker = new KafkaBroker(directory.getDataDirectory(layout.formatId()), List.of(address), 0);
  }

  @Override
  public NodeLayout getLayout() {
    return layout;
  }

  @Override
  public Path getDataDirectory() {
    return broker.getDirectory().resolve("data");
  }

  @Override
  public Path getLogFile() {
    return broker.getDirectory().resolve("broker.log");
  }

  @Override
  public Optional<ProcessHandle> findProcess() throws IOException {
    return broker.findPid().stream().boxed().findAny().flatMap(ProcessHandle::of);
  }

  @Override
  public void startProcess() throws IOException {
    broker.start();
  }

  @Override
  public void waitUntilReady() throws IOException {
    broker.waitUntilReady();
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", layout.formatClientAddress()))) {
      admin
          .createTopics(List.of(new NewTopic(INPUT_TOPIC, partitionCount, (short) 1)))
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof TopicExistsException)) {
        throw new IOException("cannot create the topic " + INPUT_TOPIC + ": " + e.getCause(), e);
      }
    }
  }
}
