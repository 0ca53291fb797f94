package dev.braid.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.control.CoordinatorSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterLayoutTest {
  private final ClusterLayout layout = ClusterLayout.createLayout(ClusterSettings.DEFAULT);

  @Test
  void addedWorkersGetNewPortsAndExistingNodesKeepTheirs() {
    ClusterLayout grown = layout.applySettings(ClusterSettings.DEFAULT.withWorkerCount(6));

    assertThat(grown.nodes()).hasSize(6 + 3 + 1).containsAll(layout.nodes());
    assertThat(
            grown.nodes().stream().flatMap(node -> Stream.of(node.clientPort(), node.peerPort())))
        .doesNotHaveDuplicates()
        .allMatch(port -> port < 32_768);
  }

  @Test
  void externalKafkaNeedsNoBroker() {
    ClusterLayout external =
        ClusterLayout.createLayout(
            new ClusterSettings(
                1,
                1,
                1,
                1,
                "broker:9092",
                null,
                null,
                null,
                List.of(),
                CoordinatorSettings.DEFAULT));

    assertThat(external.listNodes(NodeRole.KAFKA)).isEmpty();
    assertThat(external.formatKafkaAddress()).isEqualTo("broker:9092");
  }

  @Test
  void fewerWorkersOrOtherPartitionsAreRefused() {
    assertThatThrownBy(() -> layout.applySettings(ClusterSettings.DEFAULT.withWorkerCount(3)))
        .hasMessageContaining("--workers is 3");
    assertThatThrownBy(() -> layout.applySettings(ClusterSettings.DEFAULT.withPartitionCount(2)))
        .hasMessageContaining("--partitions is 2");
  }

  @Test
  void storedLayoutIsReadBackUnlessItsVersionIsUnknown(@TempDir Path root) throws IOException {
    ClusterDirectory directory = new ClusterDirectory(root);
    directory.writeLayout(layout);
    assertThat(directory.readLayout()).isEqualTo(layout);

    directory.writeLayout(new ClusterLayout(2, layout.settings(), layout.nodes(), false));
    assertThatThrownBy(directory::readLayout).hasMessageContaining("has version 2, expected 1");

    Files.writeString(root.resolve("layout.json"), "{");
    assertThatThrownBy(directory::readLayout).hasMessageContaining("layout.json is malformed");
  }
}
