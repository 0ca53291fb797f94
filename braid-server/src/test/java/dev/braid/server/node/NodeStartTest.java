package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.control.StopOutcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NodeStartTest {
  private static final ListenAddress FREE_PORT = ListenAddress.ofLoopback(0);

  @TempDir Path directory;

  @Test
  void workerWithoutCoordinatorsAnswersUnavailableAndNeverNotFound() throws IOException {
    try (Node worker = startWorker("a", FREE_PORT)) {
      TestClient client = new TestClient(worker);
      assertThat(client.get("/healthz").status()).isEqualTo(200);
      assertThat(client.get("/").text()).contains("<title>Braid</title>");
      assertThat(client.get("/metrics").text())
          .contains("braid_ready 0.0", "jvm_memory_used_bytes");
      for (String path :
          List.of("/readyz", "/v1/jobs/j/views/v/rows/k?timeout_ms=100", "/v1/jobs/j")) {
        assertThat(client.get(path).status()).as(path).isEqualTo(503);
        assertThat(client.get(path).headers().firstValue("Retry-After")).contains("1");
      }
    }
  }

  @Test
  void coordinatorThatHasNeverReadTheStoreReportsAnIncompleteStop() throws IOException {
    Path storageDirectory = Files.createDirectory(directory.resolve("storage"));
    Files.writeString(storageDirectory.resolve("cluster"), "A file fails every request below it.");
    List<String> addresses = TestCluster.allocateAddresses(1);
    NodeOptions options =
        createOptions(
            "c", ListenAddress.parse(addresses.get(0), null), addresses, storageDirectory);

    try (Node coordinator = CoordinatorNode.start(options, CoordinatorSettings.DEFAULT)) {
      assertThat(coordinator.prepareExit(Duration.ofSeconds(30)))
          .contains(StopOutcome.INCOMPLETE_CHECKPOINTS);
    }
  }

  @Test
  void coordinatorDoesNotCountOnPeersThatBeganToExitBeforeTheyWereReady() throws IOException {
    Path storageDirectory = Files.createDirectory(directory.resolve("storage"));
    Path blockingFile = Files.createFile(storageDirectory.resolve("cluster"));
    List<String> addresses = TestCluster.allocateAddresses(3);
    List<Node> nodes = new ArrayList<>();
    try {
      for (String address : addresses) {
        NodeOptions options =
            createOptions(
                "c" + nodes.size(),
                ListenAddress.parse(address, null),
                addresses,
                storageDirectory);
        nodes.add(CoordinatorNode.start(options, CoordinatorSettings.DEFAULT));
      }
      nodes.subList(1, 3).forEach(node -> node.prepareExit(Duration.ofSeconds(30)));
      Files.delete(blockingFile);
      // Its lease shows that exiting coordinators have begun to grant.
      nodes.add(
          WorkerNode.start(
              new WorkerOptions(
                  createOptions("w", FREE_PORT, addresses, storageDirectory), "rack", 1)));
      TestCluster.waitUntilAsserted(
          () -> {
            assertThat(nodes.get(3).isReady()).isTrue();
            assertThat(new TestClient(nodes.get(0)).get("/v1/cluster").text())
                .contains("\"c0\"", "\"c1\"", "\"c2\"");
          });

      assertThat(nodes.get(0).prepareExit(Duration.ofSeconds(30))).isPresent();
    } finally {
      nodes.forEach(Node::close);
    }
  }

  @Test
  void dataDirectoryIsLockedUntilTheNodeCloses() throws IOException {
    try (Node worker = startWorker("a", FREE_PORT)) {
      assertThatIOException()
          .isThrownBy(() -> startWorker("a", FREE_PORT))
          .withMessageContaining("in use by another node");
    }
    startWorker("a", FREE_PORT).close();
  }

  @Test
  void busyPortIsNamedAndTheFailedStartReleasesItsDirectory() throws IOException {
    try (Node worker = startWorker("a", FREE_PORT)) {
      assertThatIOException()
          .isThrownBy(() -> startWorker("b", ListenAddress.parse(worker.getNodeAddress(), null)))
          .withMessageContaining("cannot listen on " + worker.getNodeAddress());
      startWorker("b", FREE_PORT).close();
    }
  }

  @Test
  void wildcardNeedsAnAdvertisedAddress() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> startWorker("a", new ListenAddress("0.0.0.0", 0, null)))
        .withMessageContaining("advertised address is required");
  }

  @Test
  void listenerBeyondLoopbackNeedsAClusterSecret() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> startWorker("a", new ListenAddress("0.0.0.0", 0, "127.0.0.1:1")))
        .withMessageContaining("'0.0.0.0' is not loopback, so the node needs a cluster secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "host", "host:", ":1", "host:70000", "http://host:1", "host:1/path"})
  void malformedAddressIsRefused(String address) {
    assertThatIllegalArgumentException().isThrownBy(() -> ListenAddress.parse(address, null));
  }

  @ParameterizedTest
  @CsvSource({"fd00::5:7401, [fd00::5]:7401", "[::1]:7401, [::1]:7401", "10.0.0.5:1, 10.0.0.5:1"})
  void advertisedIpv6AddressNeedsNoBrackets(String advertised, String expected) throws IOException {
    try (Node worker = startWorker("a", ListenAddress.parse("127.0.0.1:0", advertised))) {
      assertThat(worker.getNodeAddress()).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"::1", "fd00::5", "fd00::5:", "[::1]"})
  void advertisedIpv6AddressNeedsAPort(String advertised) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ListenAddress.parse("127.0.0.1:0", advertised))
        .withMessageContaining("HOST:PORT");
  }

  @Test
  void diskCacheShrinksToItsConfiguredLimit() throws IOException {
    NodeOptions options =
        createOptions("a", FREE_PORT, TestCluster.allocateAddresses(1), directory);
    Path cacheDirectory = Files.createDirectories(options.dataDirectory().resolve("cache"));
    for (int index = 0; index < 8; index++) {
      Files.write(cacheDirectory.resolve("%032x.segment".formatted(index)), new byte[64 << 10]);
    }

    WorkerNode.start(new WorkerOptions(options, "rack", 1, 200L << 10)).close();

    assertThat(cacheDirectory.toFile().list()).hasSize(3);
  }

  private Node startWorker(String id, ListenAddress nodeAddress) throws IOException {
    NodeOptions options =
        createOptions(id, nodeAddress, TestCluster.allocateAddresses(1), directory);
    return WorkerNode.start(new WorkerOptions(options, "rack", 1));
  }

  private NodeOptions createOptions(
      String id, ListenAddress nodeAddress, List<String> coordinators, Path storageDirectory) {
    return new NodeOptions(
        id,
        nodeAddress,
        FREE_PORT,
        coordinators,
        storageDirectory.toUri(),
        directory.resolve(id),
        null,
        null,
        List.of());
  }
}
