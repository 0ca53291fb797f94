package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.Deadline;
import dev.braid.cli.client.BraidClient;
import dev.braid.core.control.ControlSettings;
import dev.braid.localkafka.BrokerAddress;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Coordinators that keep their host names and return on other IP addresses, as pods do. */
class CoordinatorAddressIT {
  private static final int COORDINATOR_COUNT = 3;

  @TempDir Path directory;

  private final Map<String, String> ipsByHost = new TreeMap<>();
  private final Map<String, BraidScript.Execution> nodes = new HashMap<>();
  private List<BrokerAddress> ports;

  @AfterEach
  void killNodes() {
    nodes.keySet().forEach(this::killNode);
  }

  @Test
  void workerReachesEachCoordinatorOfARollingReplacement() throws Exception {
    ports = BrokerAddress.allocateLoopback(COORDINATOR_COUNT + 1);
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      startCoordinator(index, "127.0.1." + (index + 1));
    }
    startNode("worker", "worker-0", "127.0.0.1", COORDINATOR_COUNT);
    waitUntilReady("127.0.0.1", COORDINATOR_COUNT);

    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      killNode("coordinator-" + index);
      ipsByHost.remove("coordinator-" + index);
      writeHostsFile();
      // A new lease needs the coordinator that was replaced last. The timeout ends before the JVM's
      // default 10 s for a failed lookup.
      Thread.sleep(2 * TimeUnit.NANOSECONDS.toMillis(ControlSettings.DEFAULT.leaseNanos()));
      assertThat(
              new Deadline(Duration.ofSeconds(3))
                  .waitUntil(() -> isReady("127.0.0.1", COORDINATOR_COUNT)))
          .as("the worker has a lease without coordinator-%d", index)
          .isTrue();
      String ip = "127.0.2." + (index + 1);
      startCoordinator(index, ip);
      waitUntilReady(ip, index);
    }
  }

  private void startCoordinator(int index, String ip) throws IOException {
    String id = "coordinator-" + index;
    ipsByHost.put(id, ip);
    writeHostsFile();
    startNode("coordinator", id, ip, index, "--advertise=" + formatAddress(index));
  }

  private void startNode(String role, String id, String ip, int index, String... options)
      throws IOException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                role,
                "--id=" + id,
                "--listen=" + ip + ":" + ports.get(index).controllerPort(),
                "--http-listen=" + ip + ":" + ports.get(index).port(),
                "--coordinators="
                    + IntStream.range(0, COORDINATOR_COUNT)
                        .mapToObj(this::formatAddress)
                        .collect(Collectors.joining(",")),
                "--storage=" + Files.createDirectories(directory.resolve("storage")).toUri(),
                "--data-directory=" + directory.resolve(id)));
    arguments.addAll(List.of(options));
    nodes.put(
        id,
        new BraidScript(directory)
            .withVariable(
                "BRAID_JAVA_OPTIONS",
                "-Xmx256m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Djdk.net.hosts.file="
                    + directory.resolve("hosts"))
            .startCommand(arguments.toArray(String[]::new)));
  }

  private void killNode(String id) {
    nodes.get(id).process().destroyForcibly().onExit().join();
  }

  private void writeHostsFile() throws IOException {
    Path file =
        Files.write(
            directory.resolve("hosts.new"),
            ipsByHost.entrySet().stream()
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .toList());
    Files.move(file, directory.resolve("hosts"), StandardCopyOption.ATOMIC_MOVE);
  }

  private String formatAddress(int index) {
    return "coordinator-" + index + ":" + ports.get(index).controllerPort();
  }

  private void waitUntilReady(String ip, int index) {
    Polling.waitUntilAsserted(
        () -> assertThat(isReady(ip, index)).as("node %d is ready", index).isTrue());
  }

  private boolean isReady(String ip, int index) {
    return BraidClient.probeNode(
        URI.create("http://" + ip + ":" + ports.get(index).port()), "/readyz");
  }
}
