package dev.braid.localkafka;

import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * One Kafka process and its directory. The process outlives this JVM, and another instance on the
 * same directory finds it again.
 */
public final class KafkaBroker {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private final Path directory;
  private final List<BrokerAddress> cluster;
  private final int nodeId;

  /**
   * Describes a broker without starting it.
   *
   * @param cluster the addresses of all brokers, equal on each of them
   * @param nodeId this broker's index in {@code cluster}
   */
  public KafkaBroker(Path directory, List<BrokerAddress> cluster, int nodeId) {
    this.directory = directory.toAbsolutePath().normalize();
    this.cluster = List.copyOf(cluster);
    this.nodeId = nodeId;
  }

  public Path getDirectory() {
    return directory;
  }

  public BrokerAddress getAddress() {
    return cluster.get(nodeId);
  }

  /** Returns the process id, or nothing if the broker does not run. */
  public OptionalLong findPid() throws IOException {
    return findProcess().stream().mapToLong(ProcessHandle::pid).findAny();
  }

  /** Starts the process unless it runs, and formats the directory on first use. */
  public void start() throws IOException {
    if (findProcess().isPresent()) {
      return;
    }
    Path dataDirectory = Files.createDirectories(directory.resolve("data"));
    Path settingsFile = directory.resolve("server.properties");
    try (OutputStream output = Files.newOutputStream(settingsFile)) {
      BrokerSettings.createProperties(dataDirectory, cluster, nodeId).store(output, null);
    }
    if (!Files.exists(dataDirectory.resolve("meta.properties"))) {
      formatStorage(settingsFile);
    }
    Process process =
        startJava("-Xmx2g", "-XX:MaxGCPauseMillis=20", "kafka.Kafka", settingsFile.toString());
    Files.writeString(getPidFile(), process.pid() + "\n");
    // The command line, which identifies the process, becomes visible shortly after the start.
    Polling.waitUntil(() -> !process.isAlive() || findProcess().isPresent(), START_TIMEOUT);
  }

  /** Waits until the broker serves clients, for which a majority of the cluster must run. */
  public void waitUntilReady() throws IOException {
    if (!Polling.waitUntil(this::checkListening, START_TIMEOUT)) {
      throw createFailure("was not ready within " + START_TIMEOUT.toSeconds() + " s");
    }
  }

  /** Shuts the broker down, and kills it if that takes too long. */
  public void stop() throws IOException {
    findProcess().ifPresent(ProcessHandle::destroy);
    if (!waitForExit()) {
      kill();
    }
  }

  /** Ends the process at once, as a crash would. */
  public void kill() throws IOException {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    if (!waitForExit()) {
      throw createFailure("did not exit within " + STOP_TIMEOUT.toSeconds() + " s of SIGKILL");
    }
  }

  private boolean waitForExit() throws IOException {
    Optional<ProcessHandle> process = findProcess();
    return Polling.waitUntil(() -> findProcess().isEmpty(), STOP_TIMEOUT)
        && (process.isEmpty() || Polling.waitUntil(() -> !isAcceptingConnections(), STOP_TIMEOUT));
  }

  private void formatStorage(Path settingsFile) throws IOException {
    Process process =
        startJava(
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

  private Process startJava(String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(getIdentifyingArgument());
    command.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
    command.add("-Dorg.slf4j.simpleLogger.showDateTime=true");
    command.add("-Dorg.slf4j.simpleLogger.dateTimeFormat=yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
    // As an argument, the class path would exceed the length that ProcessHandle.Info reports.
    builder.environment().put("CLASSPATH", getAbsoluteClassPath());
    Process process = builder.start();
    process.getOutputStream().close();
    return process;
  }

  private static String getAbsoluteClassPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator, -1))
        .map(entry -> new File(entry).getAbsolutePath())
        .collect(joining(File.pathSeparator));
  }

  /** Kafka opens its client port only after it has registered and loaded the cluster's metadata. */
  private boolean checkListening() throws IOException {
    if (findProcess().isEmpty()) {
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

  /** Checks the command line too, because the stored pid may belong to another process by now. */
  private Optional<ProcessHandle> findProcess() throws IOException {
    if (!Files.exists(getPidFile())) {
      return Optional.empty();
    }
    String pid = Files.readString(getPidFile()).strip();
    if (!pid.matches("[0-9]{1,18}")) {
      return Optional.empty();
    }
    String expectedArgument = getIdentifyingArgument() + " ";
    return ProcessHandle.of(Long.parseLong(pid))
        .filter(process -> process.info().commandLine().orElse("").contains(expectedArgument));
  }

  private String getIdentifyingArgument() throws IOException {
    return "-Dbraid.kafka.directory=" + directory.toRealPath();
  }

  private Path getPidFile() {
    return directory.resolve("broker.pid");
  }

  private Path getLogFile() {
    return directory.resolve("broker.log");
  }

  private IOException createFailure(String cause) {
    return new IOException(
        "The Kafka broker at %s %s. Its log is %s"
            .formatted(getAddress().formatHostAndPort(), cause, getLogFile()));
  }
}
