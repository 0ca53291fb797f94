package dev.braid.benchmarks.stubs;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.benchmarks.scale.MetricsSample;
import dev.braid.benchmarks.stubs.ClusterProcess.Role;
import dev.braid.cli.Braid;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.Credentials;
import dev.braid.cli.cluster.LoopbackPorts;
import dev.braid.cli.cluster.NodeJvmOptions;
import dev.braid.localminio.LocalMinio;
import dev.braid.server.security.ClusterAuthority;
import dev.braid.server.security.Secret;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The processes of a cluster on loopback addresses. Closing it kills them. */
final class StubCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final int MAX_STUBS_PER_PROCESS = 1000;
  private static final int MAX_SOCKETS_PER_PROCESS = 16_000;

  private static final int LISTENERS_PER_STUB = 2;

  /** One connection for control traffic, and two for HTTP. */
  private static final int SOCKETS_PER_STUB_AND_COORDINATOR = 3;

  private final StubClusterOptions options;
  private final Path directory;
  private final String storage;
  private final List<String> nodeJvmOptions;
  private final Map<String, String> secrets;
  private final Credentials credentials;
  private final int firstPort;
  private final BraidClient client;
  private final List<ClusterProcess> processes = new CopyOnWriteArrayList<>();
  private final Map<String, URI> urlsById = new HashMap<>();

  /** Without {@code minio}, the object store is in {@code directory}. */
  StubCluster(StubClusterOptions options, Path directory, @Nullable LocalMinio minio)
      throws IOException, GeneralSecurityException {
    this.options = options;
    this.directory = directory;
    firstPort = LoopbackPorts.findFreeRange(2 * options.coordinatorCount, Set.of());
    nodeJvmOptions = new ArrayList<>(options.jvmOptions);
    if (minio == null) {
      storage = "file://" + Files.createDirectory(directory.resolve("store")).toRealPath();
    } else {
      storage = "s3://" + LocalMinio.BUCKET;
      nodeJvmOptions.addAll(minio.listJvmOptions(minio.getEndpoint()));
    }
    String secret = UUID.randomUUID().toString();
    String token = UUID.randomUUID().toString();
    secrets =
        options.usesTls
            ? Map.of("BRAID_CLUSTER_SECRET", secret, "BRAID_ADMIN_TOKEN", token)
            : Map.of();
    ClusterAuthority authority =
        new ClusterAuthority(Secret.parseList(secret, "the cluster secret").get(0));
    Path caFile = Files.writeString(directory.resolve("ca.pem"), authority.formatCertificate());
    credentials = new Credentials(null, caFile, Map.of("BRAID_TOKEN", token));
    client =
        new BraidClient(
            IntStream.range(options.coordinatorCount, 2 * options.coordinatorCount)
                .mapToObj(
                    index ->
                        URI.create(
                            (options.usesTls ? "https://" : "http://") + formatAddress(index)))
                .toList(),
            credentials);
    try (InputStream input = NodeJvmOptions.class.getResourceAsStream("node-jvm.options")) {
      Files.copy(input, directory.resolve("jvm.options"));
    }
  }

  /**
   * Returns once all workers are live. Placement gives the sources to those that register first.
   */
  void startNodes() throws IOException {
    for (int index = 0; index < options.coordinatorCount; index++) {
      startCoordinator(index);
    }
    startWorkers(Role.SOURCE_WORKER, options.sourceWorkerCount);
    waitForWorkers(options.sourceWorkerCount);
    startWorkers(Role.OWNER_WORKER, options.ownerWorkerCount);
    int socketsPerStub =
        LISTENERS_PER_STUB
            + SOCKETS_PER_STUB_AND_COORDINATOR * options.coordinatorCount
            + options.sourceWorkerCount
            + options.ownerWorkerCount;
    int stubsPerProcess = Math.min(MAX_STUBS_PER_PROCESS, MAX_SOCKETS_PER_PROCESS / socketsPerStub);
    for (int index = 0; index < options.countStubWorkers(); ) {
      // The first rack is lost, and the second goes on to measure the delay of grants.
      int maxCount =
          index < 2 * StubProcess.WORKERS_PER_RACK ? StubProcess.WORKERS_PER_RACK : stubsPerProcess;
      int count = Math.min(maxCount, options.countStubWorkers() - index);
      startStubs(index, count);
      index += count;
    }
    waitForWorkers(options.workerCount);
    for (JsonNode node : client.getCluster().findParents("url")) {
      urlsById.put(node.path("id").asText(), URI.create(node.path("url").asText()));
    }
  }

  /** Returns a client of the first coordinator that answers. */
  BraidClient getClient() {
    return client;
  }

  BraidClient createClient(ClusterProcess node) {
    return new BraidClient(List.of(getUrl(node)), credentials);
  }

  MetricsSample readMetrics(ClusterProcess node) {
    return MetricsSample.parseSample(client.getMetrics(getUrl(node)));
  }

  List<ClusterProcess> listProcesses() {
    return List.copyOf(processes);
  }

  List<ClusterProcess> listProcesses(Role role) {
    return processes.stream().filter(process -> process.role() == role).toList();
  }

  boolean hasRole(@Nullable String workerId, Role role) {
    return listProcesses(role).stream().anyMatch(process -> process.id().equals(workerId));
  }

  /** Kills the process of the first rack's stubs, and returns their ids. */
  Set<String> killRack() {
    ClusterProcess rack = listProcesses(Role.STUBS).get(0);
    processes.remove(rack);
    rack.process().destroyForcibly();
    return IntStream.range(0, StubProcess.WORKERS_PER_RACK)
        .mapToObj(StubProcess::formatId)
        .collect(Collectors.toSet());
  }

  /**
   * Kills the last source worker, and returns its id. The first may have been slowed and emptied.
   */
  String killSourceWorker() {
    List<ClusterProcess> workers = listProcesses(Role.SOURCE_WORKER);
    ClusterProcess worker = workers.get(workers.size() - 1);
    processes.remove(worker);
    worker.process().destroyForcibly();
    return worker.id();
  }

  /** Kills the coordinator that writes the state, and returns its index. */
  int killWritingCoordinator() {
    ClusterProcess writer = findCoordinator(0);
    processes.remove(writer);
    writer.process().destroyForcibly().onExit().join();
    return Integer.parseInt(writer.id().substring(Role.COORDINATOR.idPrefix.length()));
  }

  /** The coordinator in slot 0 writes the state. */
  ClusterProcess findCoordinator(int slot) {
    String id = client.getCluster().path("coordinators").path(slot).path("id").asText();
    return processes.stream().filter(process -> process.id().equals(id)).findAny().orElseThrow();
  }

  ClusterProcess startCoordinator(int index) throws IOException {
    startNode(
        Role.COORDINATOR,
        index,
        List.of(
            "coordinator",
            "--listen=" + formatAddress(index),
            "--http-listen=" + formatAddress(options.coordinatorCount + index)));
    return processes.get(processes.size() - 1);
  }

  /** Retries {@code condition} after a failed request, and throws as soon as a process exits. */
  void waitUntil(String description, BooleanSupplier condition) {
    Deadline deadline = new Deadline(TIMEOUT);
    String lastFailure = "";
    do {
      for (ClusterProcess process : processes) {
        if (!process.process().isAlive()) {
          throw new CommandException(process.id() + " has exited; its log is " + process.logFile());
        }
      }
      try {
        if (condition.getAsBoolean()) {
          return;
        }
      } catch (ApiException failure) {
        lastFailure = ": " + failure.getMessage();
      }
    } while (deadline.waitForRetry(POLL_INTERVAL));
    throw new CommandException(
        "timeout after " + TIMEOUT + " while waiting until " + description + lastFailure);
  }

  @Override
  public void close() {
    processes.forEach(process -> process.process().destroyForcibly());
    processes.forEach(process -> process.process().onExit().join());
  }

  private URI getUrl(ClusterProcess node) {
    return Objects.requireNonNull(urlsById.get(node.id()));
  }

  private void waitForWorkers(int count) {
    waitUntil(
        count + " workers are live",
        () ->
            Collections.frequency(
                    client.getCluster().path("workers").findValuesAsText("state"), "live")
                == count);
  }

  private String formatAddress(int portIndex) {
    return LoopbackPorts.HOST + ":" + (firstPort + portIndex);
  }

  private void startWorkers(Role role, int count) throws IOException {
    String address = LoopbackPorts.HOST + ":0";
    for (int index = 0; index < count; index++) {
      startNode(
          role,
          index,
          List.of(
              "worker",
              "--listen=" + address,
              "--http-listen=" + address,
              "--threads=" + (role == Role.SOURCE_WORKER ? options.sourceLoopCount : 1),
              "--rack=" + role.idPrefix + index));
    }
  }

  private void startNode(Role role, int index, List<String> command) throws IOException {
    String id = role.idPrefix + index;
    List<String> arguments = new ArrayList<>(nodeJvmOptions);
    arguments.add(Braid.class.getName());
    arguments.addAll(command);
    arguments.addAll(List.of("--id=" + id, "--data-directory=" + directory.resolve(id)));
    startJvm(id, role, /* keepsPriority= */ role == Role.COORDINATOR, arguments);
  }

  /** G1's write barriers and concurrent threads would take cores from the real nodes. */
  private void startStubs(int firstIndex, int count) throws IOException {
    startJvm(
        Role.STUBS.idPrefix + firstIndex,
        Role.STUBS,
        /* keepsPriority= */ count <= StubProcess.WORKERS_PER_RACK,
        List.of(
            "-XX:-UseG1GC",
            "-XX:+UseParallelGC",
            "-Xms1g",
            "-Xmn256m",
            StubProcess.class.getName(),
            "--first-index=" + firstIndex,
            "--count=" + count));
  }

  private void startJvm(String id, Role role, boolean keepsPriority, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    if (options.lowersWorkerPriority && !keepsPriority) {
      command.addAll(List.of("nice", "-n", "19"));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + directory.resolve("jvm.options"));
    command.add("-Xmx" + role.heapMebibytes + "m");
    command.add("-XX:ActiveProcessorCount=" + role.processorCount);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(arguments);
    command.add("--storage=" + storage);
    command.add(
        IntStream.range(0, options.coordinatorCount)
            .mapToObj(this::formatAddress)
            .collect(Collectors.joining(",", "--coordinators=", "")));
    Path logFile = directory.resolve(id + ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().keySet().removeIf(name -> name.startsWith("BRAID_"));
    builder.environment().putAll(secrets);
    processes.add(new ClusterProcess(id, role, builder.start(), logFile));
  }
}
