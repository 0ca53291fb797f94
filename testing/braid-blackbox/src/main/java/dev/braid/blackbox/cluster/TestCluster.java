package dev.braid.blackbox.cluster;

import static dev.braid.localkafka.PortRanges.findFreePort;

import dev.braid.blackbox.record.ClientThreads.Step;
import dev.braid.localkafka.DetachedJvm;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import dev.braid.localminio.LocalMinio;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Kafka, coordinators and workers as local processes. Closing it or ending this JVM kills them. */
public final class TestCluster implements AutoCloseable {
  /** The nodes inherit the environment, and with it a cluster secret. */
  private static final String URL_PREFIX =
      System.getenv().getOrDefault("BRAID_CLUSTER_SECRET", "").isEmpty() ? "http://" : "https://";

  private static final int COORDINATOR_COUNT = 3;

  // Below the ephemeral range, so that no outgoing connection takes the port of a stopped node.
  /** The listeners of a node, and the proxies that it advertises. */
  private record Ports(int node, int nodeProxy, int http, int httpProxy) {}

  private final Path directory;
  private final ClusterSettings settings;
  private final LocalKafka kafka;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final Map<KafkaBroker, Integer> brokerProxyPorts = new LinkedHashMap<>();
  private final Network network = new Network(nodes);
  private final Thread shutdownHook = new Thread(this::killProcesses);
  // A node refuses to start without its storage directory, so starts and outages exclude each
  // other.
  private final Object storageLock = new Object();
  private @Nullable LocalMinio minio;
  private String coordinatorsOption = "";

  public TestCluster(Path directory, ClusterSettings settings) throws IOException {
    this.settings = settings;
    this.directory = directory.toAbsolutePath();
    kafka = LocalKafka.openCluster(this.directory.resolve("data/kafka"), settings.brokerCount());
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public void startCluster() throws Exception {
    Files.createDirectories(getStorageDirectory());
    if (settings.usesS3()) {
      minio = LocalMinio.startServer(getStorageDirectory());
    }
    List<Ports> coordinatorPorts = new ArrayList<>();
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      coordinatorPorts.add(findFreePorts());
    }
    coordinatorsOption =
        coordinatorPorts.stream()
            .map(ports -> formatAddress(ports.nodeProxy()))
            .collect(Collectors.joining(",", "--coordinators=", ""));
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      addNode(
          "coordinator",
          index,
          coordinatorPorts.get(index),
          ClusterSettings.DEFAULT_HEAP_MEBIBYTES,
          settings.coordinatorOptions());
    }
    for (int index = 0; index < settings.workerCount(); index++) {
      addWorker();
    }
    for (Node node : nodes) {
      node.startProcess();
    }
    for (KafkaBroker broker : kafka.getBrokers()) {
      if (settings.hasKafkaProxies()) {
        int proxyPort = findFreePort();
        brokerProxyPorts.put(broker, proxyPort);
        network.startProxy(proxyPort, null, broker.getAddress().port());
      }
      startBroker(broker);
    }
    for (KafkaBroker broker : kafka.getBrokers()) {
      broker.waitUntilReady();
    }
    waitUntilReady();
  }

  /** Starts {@code broker}, behind a proxy if the settings ask for that. */
  public void startBroker(KafkaBroker broker) throws IOException {
    Integer proxyPort = brokerProxyPorts.get(broker);
    broker.start(
        proxyPort == null
            ? Map.of()
            : Map.of("advertised.listeners", "PLAINTEXT://" + formatAddress(proxyPort)));
  }

  public String getBootstrapServers() {
    return brokerProxyPorts.isEmpty()
        ? kafka.getBootstrapServers()
        : brokerProxyPorts.values().stream()
            .map(TestCluster::formatAddress)
            .collect(Collectors.joining(","));
  }

  /** Returns a new worker in the next rack, which has not been started. */
  public Node addWorker() throws IOException {
    int index = nodes.size() - COORDINATOR_COUNT;
    return addNode(
        "worker",
        index,
        findFreePorts(),
        settings.workerHeapMebibytes(),
        List.of("--threads=2", "--rack=rack-" + index % settings.rackCount()));
  }

  /** Starts those of {@code stoppedNodes} that do not run, and waits until they serve HTTP. */
  public void startNodes(List<Node> stoppedNodes) throws Exception {
    synchronized (storageLock) {
      for (Node node : stoppedNodes) {
        node.startProcess();
      }
      for (Node node : stoppedNodes) {
        node.waitForProbe("/healthz");
      }
    }
  }

  /** Waits until every worker holds a lease and every coordinator grants leases. */
  public void waitUntilReady() throws Exception {
    for (Node node : nodes) {
      node.waitForProbe("/readyz");
    }
  }

  /**
   * Pauses MinIO or renames the storage directory while {@code action} runs. Fails if a node has
   * recreated the directory.
   */
  public void runWithoutStorage(Step action) throws Exception {
    synchronized (storageLock) {
      setStorageAvailable(false);
      try {
        action.run();
      } finally {
        setStorageAvailable(true);
      }
    }
  }

  public List<Node> getNodes() {
    return List.copyOf(nodes);
  }

  public List<Node> getCoordinators() {
    return getNodes().subList(0, COORDINATOR_COUNT);
  }

  public List<Node> getWorkers() {
    return getNodes().subList(COORDINATOR_COUNT, nodes.size());
  }

  public List<Node> getRack(int rack) {
    List<Node> workers = getWorkers();
    return IntStream.range(0, workers.size())
        .filter(index -> index % settings.rackCount() == rack)
        .mapToObj(workers::get)
        .toList();
  }

  public Map<String, URI> getWorkerUrls() {
    Map<String, URI> urls = new LinkedHashMap<>();
    getWorkers().forEach(worker -> urls.put(worker.getId(), worker.getUrl()));
    return urls;
  }

  public LocalKafka getKafka() {
    return kafka;
  }

  public Network getNetwork() {
    return network;
  }

  public Path getStorageDirectory() {
    return directory.resolve("data/storage");
  }

  @Override
  public void close() throws IOException {
    killProcesses();
    network.close();
    if (minio != null) {
      minio.close();
    }
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void setStorageAvailable(boolean isAvailable) throws IOException, InterruptedException {
    Path hiddenDirectory = directory.resolve("data/storage-unavailable");
    if (minio != null) {
      (isAvailable ? Signal.CONT : Signal.STOP).sendToProcess(minio.getPid());
    } else if (isAvailable) {
      Files.move(hiddenDirectory, getStorageDirectory());
    } else {
      Files.move(getStorageDirectory(), hiddenDirectory);
    }
  }

  private Node addNode(String role, int index, Ports ports, int heapMebibytes, List<String> options)
      throws IOException {
    String id = role + "-" + index;
    Path dataDirectory = directory.resolve("data").resolve(id);
    String home = Objects.requireNonNull(System.getProperty("braid.home"), "braid.home is not set");
    List<String> arguments =
        new ArrayList<>(minio == null ? List.of() : minio.listJvmOptions(minio.getEndpoint()));
    arguments.addAll(
        List.of(
            "@" + Path.of(home, "bin/lib/node-jvm.options").toAbsolutePath(),
            "-Xmx" + heapMebibytes + "m",
            // As in a local cluster. Otherwise each node sizes its threads for the whole machine.
            "-XX:ActiveProcessorCount=2",
            "dev.braid.cli.Braid",
            role,
            "--id=" + id,
            coordinatorsOption,
            "--storage="
                + (minio == null
                    ? getStorageDirectory().toUri()
                    : "s3://" + LocalMinio.BUCKET + "/cluster"),
            "--data-directory=" + dataDirectory,
            "--listen=" + formatAddress(ports.node()),
            "--advertise=" + formatAddress(ports.nodeProxy()),
            "--http-listen=" + formatAddress(ports.http()),
            "--http-advertise=" + formatAddress(ports.httpProxy())));
    arguments.addAll(options);
    DetachedJvm jvm =
        new DetachedJvm(
            directory.resolve("data/" + id + ".pid"), directory.resolve("logs/" + id + ".log"));
    Node node =
        new Node(
            id,
            URI.create(URL_PREFIX + formatAddress(ports.http())),
            dataDirectory,
            jvm,
            arguments);
    nodes.add(node);
    network.startProxy(ports.nodeProxy(), node, ports.node());
    network.startProxy(ports.httpProxy(), node, ports.http());
    return node;
  }

  private void killProcesses() {
    nodes.forEach(Node::destroyProcess);
    try {
      for (KafkaBroker broker : kafka.getBrokers()) {
        broker.kill();
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Ports findFreePorts() throws IOException {
    return new Ports(findFreePort(), findFreePort(), findFreePort(), findFreePort());
  }

  private static String formatAddress(int port) {
    return "127.0.0.1:" + port;
  }
}
