package dev.braid.cli.cluster;

import dev.braid.localkafka.BrokerAddress;
import dev.braid.localkafka.BrokerRelease;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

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
    broker =
        new KafkaBroker(
            directory.getDataDirectory(layout.formatId()),
            List.of(address),
            0,
            BrokerRelease.BUNDLED);
  }

  @Override
  public NodeLayout getLayout() {
    return layout;
  }

  @Override
  public Path getDataDirectory() {
    return broker.getDataDirectory();
  }

  @Override
  public Path getLogFile() {
    return broker.getLogFile();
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
    new LocalKafka(List.of(broker)).createTopic(INPUT_TOPIC, partitionCount);
  }
}
