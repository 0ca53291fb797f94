package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import dev.braid.cli.cluster.ClusterManifest;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.cluster.NodeEntry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LocalClusterIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 256m --worker-threads 1");

  @Test
  void clusterJsonDescribesEveryProcess() throws IOException {
    JsonNode manifest =
        Json.MAPPER.readTree(CLUSTER.getDirectory().resolve("cluster.json").toFile());

    assertThat(manifest.get("kafka").asText()).matches("127\\.0\\.0\\.1:[0-9]+");
    assertThat(Path.of(URI.create(manifest.get("storage").asText())))
        .isDirectory()
        .hasFileName("storage");
    assertThat(manifest.get("nodes"))
        .extracting(node -> node.get("id").asText() + " " + node.get("role").asText())
        .containsExactly(
            "worker-0 worker", "worker-1 worker", "coordinator-0 coordinator", "kafka-0 kafka");
    for (JsonNode node : manifest.get("nodes")) {
      assertThat(node.get("rack").asText()).startsWith("rack-");
      assertThat(ProcessHandle.of(node.get("pid").asLong())).isPresent();
      assertThat(Path.of(node.get("data_directory").asText())).isAbsolute().isDirectory();
      assertThat(node.has("url")).isEqualTo(!node.get("role").asText().equals("kafka"));
    }
  }

  @Test
  void startNodeReplacesOnlyThatProcess() {
    ClusterManifest before = CLUSTER.readManifest();
    CLUSTER.openNodes().killNode("worker-1");

    CLUSTER.runClusterCommand("start-node", "worker-1").expectSuccess();

    ClusterManifest after = CLUSTER.readManifest();
    assertThat(after.nodes())
        .filteredOn(node -> !before.nodes().contains(node))
        .extracting(NodeEntry::id)
        .containsExactly("worker-1");
    assertThat(after.listUrls()).isEqualTo(before.listUrls());
  }

  @Test
  void commandsFailOverFromAPausedNode() throws IOException {
    CLUSTER.openNodes().pauseNode("worker-0");
    try {
      JsonNode status = CLUSTER.getScript().runCommand("status", "--json").expectJson();

      assertThat(status.get("workers").findValuesAsText("id")).contains("worker-1");
    } finally {
      CLUSTER.openNodes().resumeNode("worker-0");
    }
  }

  @Test
  void downEndsPausedNodesAndUpResumesOnTheSamePortsWithEmptyDisks() throws IOException {
    LocalCluster nodes = CLUSTER.openNodes();
    ClusterManifest before = nodes.readManifest();
    nodes.pauseNode("worker-0");
    nodes.pauseNode("kafka-0");

    CLUSTER.runClusterCommand("down").expectSuccess();

    for (NodeEntry node : before.nodes()) {
      assertThat(ProcessHandle.of(node.pid()).flatMap(process -> process.info().command()))
          .isEmpty();
      TestCluster.deleteDirectory(Path.of(node.dataDirectory()));
      assertThat(nodes.getLogFile(node.id())).exists();
    }
    assertThat(CLUSTER.getScript().runCommand("status").expectFailure()).contains("cannot reach");

    CLUSTER.runClusterCommand("up").expectSuccess();

    assertThat(nodes.readManifest().kafka()).isEqualTo(before.kafka());
    assertThat(nodes.readManifest().listUrls()).isEqualTo(before.listUrls());
    assertThat(CLUSTER.getScript().runCommand("status").expectSuccess())
        .contains("worker-0", "worker-1");
  }

  @Test
  void failedUpShowsTheLogAndStopsOnlyWhatItHasStarted() {
    LocalCluster nodes = CLUSTER.openNodes();
    nodes.killNode("worker-1");
    nodes.killNode("coordinator-0");

    String errors = CLUSTER.runClusterCommand("up", "--jvm-option=-Xms400m").expectFailure();

    assertThat(errors).contains("worker-1 did not start", "worker-1.log", "heap size");
    assertThat(List.of("worker-0", "worker-1", "coordinator-0", "kafka-0"))
        .filteredOn(id -> nodes.findProcess(id).isPresent())
        .containsExactly("worker-0", "kafka-0");
  }

  @Test
  void startNodeNamesAPortThatAnotherProcessUses() throws IOException {
    int port = URI.create(CLUSTER.readManifest().getNode("worker-1").url()).getPort();
    CLUSTER.openNodes().killNode("worker-1");

    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThat(CLUSTER.runClusterCommand("start-node", "worker-1").expectFailure())
          .contains("port " + port);
    }
  }

  @Test
  void changesThatTheExistingClusterCannotTakeAreRefused() {
    assertThat(CLUSTER.runClusterCommand("up", "--coordinators", "3").expectFailure())
        .contains("--coordinators is 3");
    assertThat(CLUSTER.runClusterCommand("start-node", "worker-7").expectFailure())
        .contains("worker-7", "worker-0");
  }
}
