package dev.braid.localkafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalKafkaIT {
  private static final short KAFKA_4_2_METADATA_VERSION = 29;

  @TempDir Path directory;

  @Test
  void adoptsARunningBrokerAndResumesAStoppedOneWithItsTopics() throws Exception {
    try (LocalKafka first = LocalKafka.startCluster(directory, 1)) {
      first.createTopic("events", 3);
      OptionalLong pid = first.getBrokers().get(0).findPid();

      LocalKafka second = LocalKafka.startCluster(directory, 1);
      assertThat(second.getBrokers().get(0).findPid()).isPresent().isEqualTo(pid);
      second.close();
      assertThat(first.getBrokers().get(0).findPid()).isEmpty();

      LocalKafka.startCluster(directory, 1);
      try (Admin admin = Admin.create(Map.of("bootstrap.servers", first.getBootstrapServers()))) {
        assertThat(admin.listTopics().names().get()).containsExactly("events");
      }
      first.createTopic("events", 3);
    }
  }

  @Test
  void dataDirectoryKeepsTheReleaseThatHasFormattedIt() throws Exception {
    List<BrokerAddress> addresses = BrokerAddress.allocateLoopback(1);
    for (BrokerRelease initialRelease : List.of(BrokerRelease.BUNDLED, BrokerRelease.CLASS_PATH)) {
      KafkaBroker broker = new KafkaBroker(directory, addresses, 0, initialRelease);
      try (LocalKafka kafka = new LocalKafka(List.of(broker))) {
        broker.start();
        broker.waitUntilReady();
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", kafka.getBootstrapServers()))) {
          var features = admin.describeFeatures().featureMetadata().get().supportedFeatures();
          assertThat(features.get("metadata.version").maxVersion())
              .isEqualTo(KAFKA_4_2_METADATA_VERSION);
        }
      }
    }
  }

  @Test
  void namesTheLogOfABrokerThatCannotBindItsPort() throws Exception {
    BrokerAddress address = LocalKafka.openCluster(directory, 1).getBrokers().get(0).getAddress();
    try (ServerSocket occupant =
        new ServerSocket(address.controllerPort(), 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(() -> LocalKafka.startCluster(directory, 1))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("has exited")
          .hasMessageContaining("broker.log");
    }
  }

  @Test
  void ignoresAStoredPidThatBelongsToAnotherProcess() throws Exception {
    KafkaBroker broker = LocalKafka.openCluster(directory, 1).getBrokers().get(0);
    Files.createDirectories(broker.getDirectory());
    Files.writeString(
        broker.getDirectory().resolve("broker.pid"), Long.toString(ProcessHandle.current().pid()));

    assertThat(broker.findPid()).isEmpty();
  }

  @Test
  void refusesAnotherBrokerCountOnAnExistingDirectory() throws Exception {
    LocalKafka.openCluster(directory, 1);

    assertThatThrownBy(() -> LocalKafka.openCluster(directory, 3))
        .hasMessageContaining("brokerCount is 3");
  }
}
