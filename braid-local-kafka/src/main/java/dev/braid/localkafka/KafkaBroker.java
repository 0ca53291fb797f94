package dev.braid.localkafka;

import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One Kafka process and its directory. The process outlives this JVM, and another instance on the
 * same directory finds it again.
 */
public final class KafkaBroker {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  /** This file marks a data directory that {@link BrokerRelease#BUNDLED} has formatted. */
  private static final String BUNDLED_RELEASE_FILE = "braid-bundled-release";

  private static final List<String> LOG_ARGUMENTS =
      List.of(
          "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
          "-Dorg.slf4j.simpleLogger.showDateTime=true",
          "-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX");

  private final Path directory;
  private final List<BrokerAddress> cluster;
  private final int nodeId;
  private final BrokerRelease initialRelease;
  private final DetachedJvm jvm;

  /**
   * Describes a broker without starting it.
   *
   * @param cluster the addresses of all brokers, equal on each of them
   * @param nodeId this broker's index in {@code cluster}
   * @param initialRelease formats a new data directory. An existing one keeps its release.
   */
  public KafkaBroker(
      Path directory, List<BrokerAddress> cluster, int nodeId, BrokerRelease initialRelease) {
    this.initialRelease = initialRelease;
    this.directory = directory.toAbsolutePath().normalize();
    this.cluster = List.copyOf(cluster);
    this.nodeId = nodeId;
    this.jvm =
        new DetachedJvm(this.directory.resolve("broker.pid"), this.directory.resolve("broker.log"));
  }

  public KafkaBroker(Path directory, List<BrokerAddress> cluster, int nodeId) {
    this(directory, cluster, nodeId, BrokerRelease.CLASS_PATH);
  }

  BrokerRelease getInitialRelease() {
    return initialRelease;
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  public Path getLogFile() {
    return jvm.logFile();
  }

  public BrokerAddress getAddress() {
    return cluster.get(nodeId);
  }

  /** Returns the process id, or nothing if the broker does not run. */
  public OptionalLong findPid() throws IOException {
    return jvm.findProcess().stream().mapToLong(ProcessHandle::pid).findAny();
  }

  /** Starts the process unless it runs, and formats the directory on first use. */
  public void start() throws IOException {
    start(Map.of());
  }

  /** Like {@link #start()}, with {@code overrides} of the broker's settings. */
  public void start(Map<String, String> overrides) throws IOException {
    if (jvm.findProcess().isPresent()) {
      return;
    }
    Path dataDirectory = Files.createDirectories(getDataDirectory());
    Path settingsFile = directory.resolve("server.properties");
    try (OutputStream output = Files.newOutputStream(settingsFile)) {
      Properties settings = BrokerSettings.createProperties(dataDirectory, cluster, nodeId);
      settings.putAll(overrides);
      settings.store(output, null);
    }
    boolean isFormatted = Files.exists(dataDirectory.resolve("meta.properties"));
    Path releaseFile = dataDirectory.resolve(BUNDLED_RELEASE_FILE);
    if (!isFormatted && initialRelease == BrokerRelease.BUNDLED) {
      Files.writeString(releaseFile, "");
    }
    BrokerRelease release =
        Files.exists(releaseFile) ? BrokerRelease.BUNDLED : BrokerRelease.CLASS_PATH;
    List<Path> classPath = release.prepareClassPath(directory.resolve("lib"));
    if (!isFormatted) {
      formatStorage(classPath, settingsFile);
    }
    String options =
        "-Xmx2g -XX:MaxGCPauseMillis=20 "
            + System.getenv().getOrDefault("LOCAL_KAFKA_JAVA_OPTIONS", "");
    startJava(
        jvm,
        classPath,
        Stream.concat(
                Stream.of(options.strip().split(" +", -1)),
                Stream.of("kafka.Kafka", settingsFile.toString()))
            .toArray(String[]::new));
  }

  /** Waits until the broker serves clients, for which a majority of the cluster must run. */
  public void waitUntilReady() throws IOException {
    if (!Polling.waitUntil(this::checkListening, START_TIMEOUT)) {
      throw createFailure("was not ready within " + START_TIMEOUT.toSeconds() + " s");
    }
  }

  /** Shuts the broker down, and kills it if that takes too long. */
  public void stop() throws IOException {
    if (!signalAndWait(ProcessHandle::destroy)) {
      kill();
    }
  }

  /** Ends the process at once, as a crash would. */
  public void kill() throws IOException {
    if (!signalAndWait(ProcessHandle::destroyForcibly)) {
      throw createFailure("did not exit within " + STOP_TIMEOUT.toSeconds() + " s of SIGKILL");
    }
  }

  /** Returns false if the process still runs after the timeout. */
  private boolean signalAndWait(Consumer<ProcessHandle> signal) throws IOException {
    Optional<ProcessHandle> process = jvm.findProcess();
    if (process.isEmpty()) {
      return true;
    }
    signal.accept(process.get());
    // A killed process loses its command line shortly before it releases its ports.
    return Polling.waitUntil(
        () -> jvm.findProcess().isEmpty() && !isAcceptingConnections(), STOP_TIMEOUT);
  }

  private void formatStorage(List<Path> classPath, Path settingsFile) throws IOException {
    Process process =
        startJava(
            new DetachedJvm(directory.resolve("format.pid"), getLogFile()),
            classPath,
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "kafka.tools.StorageTool",
            "format",
            "--cluster-id=" + BrokerSettings.deriveClusterId(cluster),
            "--feature=transaction.version=2",
            "--config=" + settingsFile);
    if (!Polling.waitUntil(() -> !process.isAlive(), START_TIMEOUT) || process.exitValue() != 0) {
      process.destroyForcibly();
      throw createFailure("could not format its directory");
    }
  }

  private static Process startJava(DetachedJvm jvm, List<Path> classPath, String... arguments)
      throws IOException {
    List<String> allArguments = new ArrayList<>(LOG_ARGUMENTS);
    allArguments.addAll(List.of(arguments));
    return jvm.startProcess(classPath, allArguments);
  }

  /** Kafka opens its client port only after it has registered and loaded the cluster's metadata. */
  private boolean checkListening() throws IOException {
    if (jvm.findProcess().isEmpty()) {
      throw createFailure("has exited");
    }
    return isAcceptingConnections();
  }

  private boolean isAcceptingConnections() {
    BrokerAddress address = getAddress();
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  private IOException createFailure(String cause) {
    return new IOException(
        "The Kafka broker at %s %s. Its log is %s"
            .formatted(getAddress().formatHostAndPort(), cause, getLogFile()));
  }
}
